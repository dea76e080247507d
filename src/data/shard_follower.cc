#include "data/shard_follower.h"

#include "storage/shard_calls.h"

namespace firn {
namespace {

// A writer has this long to commit a chunk before its epoch may be fenced.
constexpr Duration kFenceDelay = 15s;
// A writer commits once two replicas have a chunk, so the third write can arrive after the chunk's event.
constexpr Duration kLateWriteDelay = 2s;
// These pauses turn a stream of single changes into batches.
constexpr Duration kCollectionInterval = 1s;
constexpr Duration kEventPollInterval = 50ms;
constexpr Duration kReconciliationInterval = 6h;
constexpr int kFullPageSize = 256;
// Each chunk of a page may cost a file operation.
constexpr size_t kInventoryPageSize = 1024;

}  // namespace

ShardFollower::ShardFollower(ShardId shard, ShardRouter& router, ChunkStore& store, ChunkRepairer& repairer)
    : shard_(shard), router_(router), store_(store), repairer_(repairer) {
  tasks_.Spawn(FollowEvents());
  tasks_.Spawn(RunCollection());
}

void ShardFollower::TrackChunk(const ChunkId& id) { unconfirmed_.Schedule(id, GetNow() + kFenceDelay); }

void ShardFollower::RequestReconciliation() {
  is_reconciling_ = has_skipped_repairs_ = true;
  repairs_skipped_.NotifyAll();
}

// The position in the event log is not stored, because the disk that held it may have been rolled back or damaged.
Task<> ShardFollower::FollowEvents() {
  while (true) {
    is_reconciling_ = true;
    const pb::ListChunksResponse start = co_await CallUntilAnswered(router_, shard_, methods::kListChunks, {});
    pb::ReadChunkEventsRequest request;
    request.set_sequence(start.next_event_sequence());
    TaskScope reconciliation;
    reconciliation.Spawn(RunReconciliation());
    while (true) {
      const pb::ReadChunkEventsResponse response =
          co_await CallUntilAnswered(router_, shard_, methods::kReadChunkEvents, request);
      if (response.is_trimmed()) break;
      ApplyEvents(response);
      request.set_sequence(response.next_sequence());
      if (response.events_size() < kFullPageSize) co_await Sleep(kEventPollInterval);
    }
    spdlog::warn("shard {} has trimmed chunk event {}; comparing inventories", shard_, request.sequence());
    co_await Sleep(kBackgroundRetryDelay);
  }
}

void ShardFollower::ApplyEvents(const pb::ReadChunkEventsResponse& response) {
  std::vector<ChunkId> removed_chunks;
  for (const pb::ChunkEvent& event : response.events()) {
    const ChunkId id = ChunkId::FromProto(event.chunk());
    unconfirmed_.Cancel(id);
    if (event.is_removed()) {
      repairer_.Cancel(id);
      removed_chunks.push_back(id);
    } else if (!repairer_.IsFull()) {
      repairer_.Schedule(id, kLateWriteDelay);
    } else {
      // Events are never held up for repairs: on a full disk it is the removals that make repairs possible.
      has_skipped_repairs_ = true;
      repairs_skipped_.NotifyAll();
    }
  }
  store_.Remove(removed_chunks);
}

Task<> ShardFollower::RunCollection() {
  while (true) {
    const std::vector<ChunkId> ids = co_await unconfirmed_.TakeDue(kMaxBatchSize);
    co_await CheckChunks(ids, /*fence=*/true);
    if (ids.size() < kMaxBatchSize) co_await Sleep(kCollectionInterval);
  }
}

Task<> ShardFollower::CheckChunks(const std::vector<ChunkId>& ids, bool fence) {
  pb::CheckChunksRequest request;
  request.set_fence(fence);
  for (const ChunkId& id : ids) *request.add_chunks() = id.ToProto();
  const pb::CheckChunksResponse response = co_await CallUntilAnswered(router_, shard_, methods::kCheckChunks, request);
  std::vector<ChunkId> garbage;
  for (size_t index = 0; index < ids.size(); ++index) {
    const pb::Verdict verdict = GetVerdict(response, index);
    if (verdict == pb::VERDICT_GARBAGE) {
      repairer_.Cancel(ids[index]);
      garbage.push_back(ids[index]);
    } else if (verdict != pb::VERDICT_LIVE && !unconfirmed_.Contains(ids[index])) {
      TrackChunk(ids[index]);
    }
  }
  store_.Remove(garbage);
}

Task<> ShardFollower::RunReconciliation() {
  while (true) {
    is_reconciling_ = true;
    has_skipped_repairs_ = false;
    co_await CheckStoredChunks();
    co_await FindMissingChunks();
    is_reconciling_ = has_skipped_repairs_;
    if (!has_skipped_repairs_) co_await repairs_skipped_.Wait(GetNow() + kReconciliationInterval);
    co_await repairer_.WaitForCapacity();
  }
}

Task<> ShardFollower::FindMissingChunks() {
  pb::ListChunksRequest request;
  while (true) {
    co_await repairer_.WaitForCapacity();
    const pb::ListChunksResponse page = co_await CallUntilAnswered(router_, shard_, methods::kListChunks, request);
    for (const pb::ChunkId& id : page.chunks()) repairer_.Schedule(ChunkId::FromProto(id), 0s);
    co_await pacer_.PayForRecords(page.chunks_size());
    if (page.is_last_page() || page.chunks().empty()) co_return;
    *request.mutable_after() = *page.chunks().rbegin();
  }
}

// Listing also finds the chunks whose files are missing or truncated.
Task<> ShardFollower::CheckStoredChunks() {
  ChunkId cursor{.fid = MakeFid(shard_, 0)};
  while (true) {
    const Result<pb::ListStoredChunksResponse> page = co_await store_.List(cursor, kInventoryPageSize, false);
    if (!page.ok()) {
      spdlog::error("cannot list the stored chunks of shard {}: {}", shard_, page.status().ToString());
      co_await Sleep(kBackgroundRetryDelay);
      continue;
    }
    std::vector<ChunkId> ids;
    for (const pb::ListStoredChunksResponse::Chunk& chunk : page->chunks()) {
      if (GetShard(chunk.id().fid()) == shard_) ids.push_back(ChunkId::FromProto(chunk.id()));
    }
    if (ids.empty()) co_return;
    co_await CheckChunks(ids, /*fence=*/false);
    co_await pacer_.PayForRecords(std::ssize(ids));
    if (page->is_last_page() || std::cmp_less(ids.size(), page->chunks_size())) co_return;
    cursor = ids.back();
  }
}

}  // namespace firn
