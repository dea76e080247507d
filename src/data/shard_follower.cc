#include "data/shard_follower.h"

#include <algorithm>

#include "cluster/chunk_placement.h"
#include "cluster/inventory_methods.h"
#include "data/data_methods.h"
#include "storage/shard_calls.h"

namespace firn {
namespace {

// A writer commits once two replicas have a chunk, so the third write can arrive after the chunk's event.
constexpr Duration kLateWriteDelay = 2s;
// These pauses turn a stream of single changes into batches.
constexpr Duration kCollectionInterval = 1s;
constexpr Duration kEventPollInterval = 50ms;
constexpr Duration kReconciliationInterval = 6h;
constexpr Duration kMaxEventLag = kLongPollDuration + 4s;
constexpr int kFullPageSize = 256;
// Each chunk of a page may cost a file operation.
constexpr size_t kInventoryPageSize = 1024;

}  // namespace

ShardFollower::ShardFollower(ShardId shard, ShardRouter& router, ChunkStore& store, ChunkRepairer& repairer,
                             HistoryTracker& history, Quarantine<ChunkId>& quarantine)
    : shard_(shard), router_(router), store_(store), repairer_(repairer), history_(history), quarantine_(quarantine) {
  tasks_.Spawn(FollowRestarts());
}

void ShardFollower::TrackChunk(const ChunkId& id, ChunkOrigin origin) {
  unconfirmed_.Schedule(id, GetNow() + kFenceDelay);
  if (origin == ChunkOrigin::kWriter) unreferenced_.insert(id);
}

bool ShardFollower::IsReconciling() const { return is_reconciling_ || GetNow() > caught_up_time_ + kMaxEventLag; }

void ShardFollower::RequestReconciliation() {
  if (repairer_.HasLosses()) QueueAllGroups();  // A node may have returned with one of them.
  const std::vector<uint32_t> previous_epochs = std::exchange(group_epochs_, repairer_.GetGroupEpochs());
  for (uint32_t group = 0; group < kPlacementGroupCount; ++group) {
    if (group_epochs_[group] != previous_epochs[group]) QueueGroup(group);
  }
}

void ShardFollower::QueueAllGroups() {
  for (uint32_t group = 0; group < kPlacementGroupCount; ++group) QueueGroup(group);
}

void ShardFollower::QueueGroup(uint32_t group) {
  if (repairer_.GetGroupEpochs()[group] == 0) return;
  queued_groups_.resize(kPlacementGroupCount);
  queued_groups_[group] = is_reconciling_ = true;
  group_queued_.NotifyAll();
}

// A cold start may hide a rollback that lost only changes which this node had not seen yet. So everything starts again,
// and no earlier chunk is deleted on a verdict before it has been in quarantine.
Task<> ShardFollower::FollowRestarts() {
  while (true) {
    const uint64_t restart_count = history_.GetRestartCount(shard_);
    TaskScope tasks;
    if (history_.GetRecord(shard_).has_position()) {
      tasks.Spawn(FollowEvents());
      tasks.Spawn(RunCollection());
      tasks.Spawn(FencePlacements());
    }
    co_await history_.WaitForRestart(shard_, restart_count);
    fenced_placement_version_ = 0;
    unconfirmed_.Clear();
    unreferenced_.clear();
  }
}

// Before any repair. A chunk that outlasted this position in a crash would miss its removal, and go into quarantine.
Task<> ShardFollower::StoreFirstEventSequence() {
  const pb::CheckChunksResponse response =
      co_await CallUntilConfirmed(router_, history_, shard_, methods::kCheckChunks, {});
  history_.UpdateRecord(shard_, [&](auto& record) { record.set_next_chunk_event(response.next_event_sequence()); });
  std::ignore = co_await store_.GetIndexStore().Sync();  // HistoryTracker repeats it.
}

Task<> ShardFollower::FollowEvents() {
  while (true) {
    is_reconciling_ = true;
    if (!history_.GetRecord(shard_).has_next_chunk_event()) co_await StoreFirstEventSequence();
    const pb::ListGroupChunksResponse start =
        co_await CallUntilAnswered(router_, shard_, methods::kListGroupChunks, {});
    caught_up_time_ = GetNow();
    const pb::HistoryRecord& record = history_.GetRecord(shard_);
    pb::ReadChunkEventsRequest request;
    request.set_sequence(record.next_chunk_event());
    TaskScope reconciliation;
    std::optional<TaskScope> quarantine_check;
    uint64_t branch = record.position().branch();
    bool lacks_removals = false;
    while (true) {
      // The events that this node has missed come first, because they explain most of what the inventory would find.
      if (reconciliation.GetTaskCount() == 0 && request.sequence() >= start.next_event_sequence()) {
        reconciliation.Spawn(RunReconciliation());
      }
      const pb::ReadChunkEventsResponse response =
          co_await CallUntilConfirmed(router_, history_, shard_, methods::kReadChunkEvents, request);
      ApplyEvents(response);
      if (!record.has_next_chunk_event() || record.next_chunk_event() != response.next_sequence()) {
        history_.UpdateRecord(shard_, [&](auto& updated) { updated.set_next_chunk_event(response.next_sequence()); });
      }
      if (response.is_trimmed()) unreferenced_.clear();
      events_applied_.NotifyAll();
      if (response.is_trimmed()) break;
      // Another replica may name what the last leader did not.
      const bool has_new_leader = std::exchange(branch, response.position().branch()) != branch;
      if (has_new_leader) quarantine_check.emplace().Spawn(CheckQuarantinedChunks());
      // A disputed leader withholds removals. Once the dispute may have ended, a new inventory finds those chunks.
      if (lacks_removals && (has_new_leader || std::ranges::any_of(response.events(), &pb::ChunkEvent::is_removed))) {
        lacks_removals = false;
        reconciliation.CancelAll();
      }
      lacks_removals |= response.next_sequence() > request.sequence() + response.events_size();
      request.set_sequence(response.next_sequence());
      if (response.events_size() < kMaxBatchSize) caught_up_time_ = GetNow();
      if (response.events_size() < kFullPageSize) co_await Sleep(kEventPollInterval);
    }
    spdlog::warn("shard {} has trimmed chunk event {}; comparing inventories", shard_, request.sequence());
    co_await Sleep(kBackgroundRetryDelay);
  }
}

void ShardFollower::ApplyEvents(const pb::ReadChunkEventsResponse& response) {
  std::set<ChunkId> removed_chunks;
  for (const pb::ChunkEvent& event : response.events()) {
    const ChunkId id = ChunkId::FromProto(event.chunk());
    unconfirmed_.Cancel(id);
    unreferenced_.erase(id);
    if (event.is_removed()) {
      // The repair may store the chunk after this.
      if (repairer_.IsRepairing(id)) TrackChunk(id, ChunkOrigin::kWriter);
      repairer_.Cancel(id);
      removed_chunks.insert(id);
      continue;
    }
    quarantine_.Release({id});
    if (!repairer_.IsFull()) {
      repairer_.Schedule(id, kLateWriteDelay);
    } else {
      // Events are never held up for repairs: on a full disk it is the removals that make repairs possible.
      QueueGroup(GetPlacementGroup(id));
    }
  }
  RemoveChunks({removed_chunks.begin(), removed_chunks.end()});
}

void ShardFollower::RemoveChunks(std::vector<ChunkId> ids) {
  store_.Remove(quarantine_.SelectDeletable(std::move(ids), history_.GetRecord(shard_).position().generation(),
                                            [this](const ChunkId& id) { return store_.HasChunk(id); }));
}

Task<> ShardFollower::RunCollection() {
  while (true) {
    const std::vector<ChunkId> ids = co_await unconfirmed_.TakeDue(kMaxBatchSize);
    co_await CheckChunks(ids, CheckKind::kUnconfirmed);
    if (ids.size() < kMaxBatchSize) co_await Sleep(kCollectionInterval);
  }
}

Task<> ShardFollower::FencePlacements() {
  const uint64_t restart_count = history_.GetRestartCount(shard_);
  while (true) {
    while (router_.GetMap().fenced_placement_version() <= fenced_placement_version_)
      co_await router_.GetMapClient().WaitForNewerMap(router_.GetMap().version());
    pb::CheckChunksRequest request;
    request.set_fenced_placement_version(router_.GetMap().fenced_placement_version());
    const pb::CheckChunksResponse response =
        co_await CallUntilConfirmed(router_, history_, shard_, methods::kCheckChunks, request);
    if (!co_await WaitForEvents(response, restart_count)) co_return;
    fenced_placement_version_ = request.fenced_placement_version();
  }
}

Task<bool> ShardFollower::WaitForEvents(const pb::CheckChunksResponse& response, uint64_t restart_count) {
  while (restart_count == history_.GetRestartCount(shard_) &&
         history_.GetRecord(shard_).next_chunk_event() < response.next_event_sequence()) {
    co_await events_applied_.Wait(GetNow() + kLongPollDuration);
  }
  co_return restart_count == history_.GetRestartCount(shard_);
}

Task<> ShardFollower::CheckChunks(std::vector<ChunkId> ids, CheckKind kind) {
  const uint64_t restart_count = history_.GetRestartCount(shard_);
  pb::CheckChunksRequest request;
  request.set_fence(kind == CheckKind::kUnconfirmed || kind == CheckKind::kExpired);
  for (const ChunkId& id : ids) *request.add_chunks() = id.ToProto();
  const pb::CheckChunksResponse response =
      co_await CallUntilConfirmed(router_, history_, shard_, methods::kCheckChunks, request);
  // The events before the verdicts may add or remove these chunks.
  if (!co_await WaitForEvents(response, restart_count)) co_return;  // The next inventory finds these chunks.
  const pb::HistoryRecord& record = history_.GetRecord(shard_);
  const bool follows_cold_start =
      kind == CheckKind::kInventory && record.inventoried_cold_branch() != record.position().cold_branch();
  std::vector<ChunkId> live_ids;
  std::vector<ChunkId> unexplained_ids;
  std::vector<ChunkId> garbage_ids;
  for (size_t index = 0; index < ids.size(); ++index) {
    const ChunkId& id = ids[index];
    const pb::Verdict verdict = GetVerdict(response, index);
    if (verdict == pb::VERDICT_LIVE) {
      unreferenced_.erase(id);
      live_ids.push_back(id);
    } else if (kind == CheckKind::kExpired) {
      if (verdict == pb::VERDICT_GARBAGE) garbage_ids.push_back(id);
    } else if (quarantine_.Contains(id)) {
      unreferenced_.erase(id);
    } else if (!unreferenced_.contains(id)) {
      if (!store_.HasChunk(id)) continue;
      // The writer of a pending chunk may still commit it, unless that commit is lost in a rollback.
      if (verdict == pb::VERDICT_GARBAGE || (follows_cold_start && !unconfirmed_.Contains(id))) {
        unexplained_ids.push_back(id);
      } else if (!unconfirmed_.Contains(id)) {
        TrackChunk(id, ChunkOrigin::kCopy);
      }
    } else if (verdict == pb::VERDICT_GARBAGE) {
      garbage_ids.push_back(id);
    } else if (!unconfirmed_.Contains(id)) {
      TrackChunk(id, ChunkOrigin::kWriter);
    }
  }
  for (const ChunkId& id : garbage_ids) {
    repairer_.Cancel(id);
    unreferenced_.erase(id);
  }
  quarantine_.Add(unexplained_ids);
  quarantine_.Release(live_ids);
  RemoveChunks(garbage_ids);
  if (kind == CheckKind::kExpired && !garbage_ids.empty()) {
    spdlog::warn("deleted {} chunks of shard {} whose quarantine has ended", garbage_ids.size(), shard_);
  }
}

Task<> ShardFollower::CheckQuarantinedChunks() {
  for (ChunkId cursor{.fid = MakeFid(shard_, 0)};;) {
    const std::vector<ChunkId> ids = quarantine_.ListItems(cursor, kInventoryPageSize);
    if (ids.empty()) co_return;
    co_await CheckChunks(ids, CheckKind::kQuarantined);
    co_await ThrottleScan(std::ssize(ids));
    cursor = ids.back();
  }
}

Task<> ShardFollower::RunReconciliation() {
  while (true) {
    is_reconciling_ = true;
    const uint64_t cold_branch = history_.GetRecord(shard_).position().cold_branch();
    co_await CheckStoredChunks();
    history_.UpdateRecord(shard_, [&](pb::HistoryRecord& record) { record.set_inventoried_cold_branch(cold_branch); });
    QueueAllGroups();
    co_await FindMissingChunks();
    for (const TimePoint deadline = GetNow() + kReconciliationInterval; GetNow() < deadline;) {
      is_reconciling_ = !queued_groups_.empty();
      if (is_reconciling_) {
        co_await FindMissingChunks();
      } else {
        co_await group_queued_.Wait(deadline);
      }
    }
  }
}

Task<> ShardFollower::FindMissingChunks() {
  co_await repairer_.WaitForCapacity();
  pb::ListGroupChunksRequest request;
  for (uint32_t group = 0; group < queued_groups_.size(); ++group) {
    if (queued_groups_[group]) request.add_groups(group);
  }
  queued_groups_.clear();
  while (true) {
    const pb::ListGroupChunksResponse page =
        co_await CallUntilAnswered(router_, shard_, methods::kListGroupChunks, request);
    for (const pb::ChunkId& id : page.chunks()) repairer_.Schedule(ChunkId::FromProto(id), 0s);
    co_await ThrottleScan(page.scanned_count());
    if (page.cursor().empty()) co_return;
    request.set_cursor(page.cursor());
    co_await repairer_.WaitForCapacity();
  }
}

Task<> ShardFollower::ThrottleScan(int64_t record_count) {
  record_count_ += record_count;
  return pacer_.ThrottleScan(record_count);
}

// Listing also finds the chunks whose files are missing or truncated.
Task<> ShardFollower::CheckStoredChunks() {
  ChunkId cursor{.fid = MakeFid(shard_, 0)};
  while (true) {
    const pb::ListStoredChunksResponse page = co_await store_.List(cursor, kInventoryPageSize, false);
    std::vector<ChunkId> ids;
    for (const pb::ListStoredChunksResponse::Chunk& chunk : page.chunks()) {
      if (GetShard(chunk.id().fid()) == shard_) ids.push_back(ChunkId::FromProto(chunk.id()));
    }
    if (ids.empty()) co_return;
    co_await CheckChunks(ids, CheckKind::kInventory);
    co_await ThrottleScan(std::ssize(ids));
    if (page.is_last_page() || std::cmp_less(ids.size(), page.chunks_size())) co_return;
    cursor = ids.back();
  }
}

}  // namespace firn
