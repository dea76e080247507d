#pragma once

#include <map>

#include "cluster/shard_router.h"
#include "io/key_value_store.h"
#include "io/task_scope.h"
#include "proto/history.pb.h"

namespace firn {

// Keeps the latest position that a data or archive node has seen in each shard's history, and reports it to the shard,
// which halts if it lacks that position. The records share the store of the node's index, so no deletion is durable
// before the position that allowed it. See journal/metadata-history.md.
class HistoryTracker {
 public:
  // The keys of the node's chunks or copies are `prefix`, a FID, and a log index times `index_multiplier`.
  struct ItemKeyFormat {
    char prefix;
    uint64_t index_multiplier;
  };

  // `set_retention` gets true before a position of a higher generation is stored or confirmed, and false once an
  // operator has confirmed the generations of all shards.
  HistoryTracker(KeyValueStore& store, ItemKeyFormat item_key_format, Network& network, const ClusterConfig& config,
                 Function<void(bool is_retaining)> set_retention);

  // Starts to report to `shard`, unless an earlier call of any method has done so.
  void Follow(ShardId shard) { GetState(shard); }

  // Whether `position`, which a message of `shard` has carried, continues the history that this node has seen. Nothing
  // may be deleted on that message otherwise. Waits briefly if the branch is new.
  Task<bool> Confirm(ShardId shard, pb::HistoryPosition position);

  // Empty but for the position after a gap in the history. The position is absent until the shard has answered.
  const pb::HistoryRecord& GetRecord(ShardId shard) { return GetState(shard).record; }
  void UpdateRecord(ShardId shard, FunctionRef<void(pb::HistoryRecord&)> update);

  // How often this process has seen the shard's cold_branch change, or a gap in its history.
  uint64_t GetRestartCount(ShardId shard) { return GetState(shard).restart_count; }
  // Waits until that count differs from `known_count`, or until `deadline`.
  Task<> WaitForRestart(ShardId shard, uint64_t known_count, TimePoint deadline = kNoDeadline);

 private:
  struct ShardState {
    pb::HistoryRecord record;
    Notifier branch_changed;
    uint64_t restart_count = 0;
    uint64_t synced_change_count = 0;  // Of the history that `record` continues.
  };

  ShardState& GetState(ShardId shard);
  pb::HistoryClaim MakeClaim(ShardId shard, uint64_t min_fid_sequence);
  void AdvancePosition(ShardId shard, const pb::HistoryPosition& position);
  Task<> FollowShard(ShardId shard);
  Task<> RunSyncs();

  KeyValueStore& store_;
  const ItemKeyFormat item_key_format_;
  Function<void(bool)> set_retention_;
  ShardRouter
      router_;  // Its own, because the calls that an unverified shard refuses would steer it away from the leader.
  std::map<ShardId, ShardState> shards_;
  bool needs_sync_ = true;  // An earlier process may have left records unsynced.
  TaskScope tasks_;
};

}  // namespace firn
