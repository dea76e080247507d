#include "storage/history_tracker.h"

#include <algorithm>

#include "storage/record_store.h"
#include "storage/shard_calls.h"

namespace firn {
namespace {

constexpr char kHistoryPrefix = 'h';
constexpr Duration kSyncInterval = 1s;
constexpr Duration kConfirmTimeout = 2s;
// The newest files usually have the highest log indexes, and a scan of all items could take hours.
constexpr uint64_t kSampledFidCount = 1024;
constexpr size_t kMaxSampledItemCount = 4096;

std::string MakeHistoryKey(ShardId shard) { return MakeRecordKey(kHistoryPrefix, uint32_t{shard}); }

// Visits the integer that follows the FID in the keys of the shard's items from the FID sequence `first` on.
void ScanItems(const KeyValueReader& store, char prefix, ShardId shard, uint64_t first,
               FunctionRef<bool(uint64_t number)> visitor) {
  store.Scan(MakeRecordKey(prefix, MakeFid(shard, first)), MakeRecordKey(prefix, MakeFid(shard + 1, 0)),
             [&](std::string_view key, std::string_view /*value*/) {
               key.remove_prefix(1 + sizeof(Fid));
               return visitor(ConsumeBigEndian<uint64_t>(key));
             });
}

// At least `sequence`. A search with growing and then shrinking steps, because the store cannot scan backward.
uint64_t FindHighestFidSequence(const KeyValueReader& store, char prefix, ShardId shard, uint64_t sequence) {
  const auto has_item_from = [&](uint64_t first) {
    bool has_item = false;
    if (first >> kFidSequenceBits != 0) return false;
    ScanItems(store, prefix, shard, first, [&](uint64_t /*number*/) {
      has_item = true;
      return false;
    });
    return has_item;
  };
  uint64_t step = 1;
  for (; has_item_from(sequence + step); step *= 2) sequence += step;
  while ((step /= 2) != 0) {
    if (has_item_from(sequence + step)) sequence += step;
  }
  return sequence;
}

}  // namespace

HistoryTracker::HistoryTracker(KeyValueStore& store, ItemKeyFormat item_key_format, Network& network,
                               const ClusterConfig& config, Function<void(bool)> set_retention)
    : store_(store),
      item_key_format_(item_key_format),
      set_retention_(std::move(set_retention)),
      router_(network, config) {
  tasks_.Spawn(RunSyncs());
}

HistoryTracker::ShardState& HistoryTracker::GetState(ShardId shard) {
  const auto [entry, is_new] = shards_.try_emplace(shard);
  if (is_new) {
    entry->second.record = FindRecord<pb::HistoryRecord>(store_, MakeHistoryKey(shard)).value_or(pb::HistoryRecord());
    tasks_.Spawn(FollowShard(shard));
  }
  return entry->second;
}

void HistoryTracker::UpdateRecord(ShardId shard, FunctionRef<void(pb::HistoryRecord&)> update) {
  pb::HistoryRecord& record = GetState(shard).record;
  const uint32_t generation = record.position().generation();
  const uint32_t confirmed_generation = record.position().confirmed_generation();
  update(record);
  if (record.position().generation() > generation) set_retention_(true);
  const auto is_confirmed = [](const auto& entry) {
    const pb::HistoryPosition& position = entry.second.record.position();
    return position.confirmed_generation() == position.generation();
  };
  if (record.position().confirmed_generation() > confirmed_generation && std::ranges::all_of(shards_, is_confirmed))
    set_retention_(false);
  WriteBatch batch;
  batch.Put(MakeHistoryKey(shard), record.SerializeAsString());
  store_.Write(batch);
  needs_sync_ = true;
}

// Requires a `position` on the record's branch.
void HistoryTracker::AdvancePosition(ShardId shard, const pb::HistoryPosition& position) {
  if (position.change_count() <= GetRecord(shard).position().change_count()) return;
  UpdateRecord(shard, [&](pb::HistoryRecord& record) { *record.mutable_position() = position; });
}

Task<bool> HistoryTracker::Confirm(ShardId shard, pb::HistoryPosition position) {
  ShardState& state = GetState(shard);
  const TimePoint deadline = GetNow() + kConfirmTimeout;
  while (!state.record.has_position() || state.record.position().branch() != position.branch()) {
    if (!co_await state.branch_changed.Wait(deadline)) co_return false;
  }
  AdvancePosition(shard, position);
  co_return true;
}

Task<> HistoryTracker::WaitForRestart(ShardId shard, uint64_t known_count, TimePoint deadline) {
  ShardState& state = GetState(shard);
  while (state.restart_count == known_count && GetNow() < deadline) co_await state.branch_changed.Wait(deadline);
}

pb::HistoryClaim HistoryTracker::MakeClaim(ShardId shard, uint64_t min_fid_sequence) {
  pb::HistoryClaim claim;
  const uint64_t sequence = FindHighestFidSequence(store_, item_key_format_.prefix, shard, min_fid_sequence);
  claim.set_highest_fid_sequence(sequence);
  if (GetRecord(shard).position().change_count() > 0) return claim;
  size_t item_count = 0;
  ScanItems(store_, item_key_format_.prefix, shard, sequence - std::min(sequence, kSampledFidCount),
            [&](uint64_t number) {
              claim.set_log_index(std::max(claim.log_index(), number / item_key_format_.index_multiplier));
              return ++item_count < kMaxSampledItemCount;
            });
  return claim;
}

Task<> HistoryTracker::FollowShard(ShardId shard) {
  ShardState& state = GetState(shard);
  pb::HistoryClaim claim;
  bool is_serving = false;
  // Any attempt can reach a shard that has restarted. While it serves, one seek tells whether the claim has changed.
  const auto update_claim = [&] {
    claim = MakeClaim(shard, std::exchange(is_serving, false) ? claim.highest_fid_sequence() : 0);
    claim.set_synced_change_count(state.synced_change_count);
    if (state.record.has_position()) *claim.mutable_position() = state.record.position();
  };
  for (std::string logged_conflict;;) {
    const Result<pb::FollowHistoryResponse> response = co_await router_.Call(
        shard, methods::kFollowHistory, claim, GetNow() + kRequestTimeout, kBackgroundAttemptTimeout, update_claim);
    if (!response.ok()) {
      co_await Sleep(kForegroundRetryDelay);
      continue;
    }
    if (std::exchange(logged_conflict, response->conflict()) != response->conflict() && !logged_conflict.empty()) {
      spdlog::error("{}", logged_conflict);
    }
    is_serving = response->has_position();
    if (!is_serving) continue;
    const pb::HistoryPosition& position = response->position();
    if (state.record.has_position() && position.branch() == state.record.position().branch()) {
      AdvancePosition(shard, position);
      continue;
    }
    // The shard has judged the claim, and not what Confirm has added since.
    if (state.record.position().change_count() != claim.position().change_count()) continue;
    const bool has_restarted = !response->is_continuous() || position.cold_branch() != claim.position().cold_branch();
    if (!response->is_continuous()) state.synced_change_count = 0;
    UpdateRecord(shard, [&](pb::HistoryRecord& record) {
      if (!response->is_continuous()) record.Clear();
      *record.mutable_position() = position;
    });
    if (has_restarted) ++state.restart_count;
    state.branch_changed.NotifyAll();
  }
}

Task<> HistoryTracker::RunSyncs() {
  while (true) {
    co_await Sleep(kSyncInterval);
    // A restart count tells whether a change count still belongs to the record's history after the sync.
    std::map<ShardId, std::pair<uint64_t, uint64_t>> counts;
    for (const auto& [shard, state] : shards_)
      counts[shard] = {state.restart_count, state.record.position().change_count()};
    if (std::exchange(needs_sync_, false) && !(co_await store_.Sync()).ok()) {
      needs_sync_ = true;
      continue;
    }
    for (const auto& [shard, count] : counts) {
      if (ShardState& state = shards_.at(shard); state.restart_count == count.first)
        state.synced_change_count = count.second;
    }
  }
}

}  // namespace firn
