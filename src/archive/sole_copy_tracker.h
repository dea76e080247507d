#pragma once

#include <map>

#include "common/ids.h"
#include "io/task_scope.h"
#include "proto/common.pb.h"

namespace firn {

// Tells whether an object has its only copy on this node.
class SoleCopyTracker {
 public:
  explicit SoleCopyTracker(NodeId node) : node_(node) {}

  void CheckObject(const pb::ArchiveObject& object) {
    if (object.locations_size() == 1 && object.locations(0).node() == node_) AddCopy(object.id().fid());
  }
  void AddCopy(Fid fid) { last_copies_[GetShard(fid)] = {fid, GetNow()}; }

  // Since `start_time`, CheckObject has been given a sole copy of `shard` if there is one.
  void FinishScan(ShardId shard, TimePoint start_time) {
    if (!HasAnySince(shard, start_time)) last_copies_.erase(shard);
  }

  bool HasAnySince(ShardId shard, TimePoint time) const {
    return HasAny(shard) && last_copies_.at(shard).check_time >= time;
  }
  bool HasAny(ShardId shard) const { return last_copies_.contains(shard); }
  Fid GetAnyFid() const { return last_copies_.empty() ? 0 : last_copies_.begin()->second.fid; }

 private:
  struct Copy {
    Fid fid;
    TimePoint check_time;
  };

  const NodeId node_;
  std::map<ShardId, Copy> last_copies_;
};

}  // namespace firn
