#pragma once

#include <map>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "io/task_scope.h"
#include "meta/coordinator/action_index.h"
#include "meta/leader_context.h"

namespace firn::meta::hsm {

// Recalls the volumes of a shard's queued restores from the back ends, and tells which are online. The scheduler hears
// only of those, so a recall holds no drive, mover or claim. It does nothing in a cluster without a back end.
class RecallTracker {
 public:
  // A shard looks this far into the demands of each user, priority and pair of nodes.
  static constexpr size_t kMaxDemandCount = 4096;

  // `index_changed` wakes the tracker, which in turn notifies it when GetVersion has grown.
  RecallTracker(LeaderContext& context, const ActionIndex& index, Notifier& index_changed);

  bool IsEnabled() const { return is_enabled_; }
  bool IsOnline(NodeId node, uint64_t volume) const;
  bool IsOnline(const pb::Demand& demand) const;
  uint64_t GetVersion() const { return version_; }

  // Goes on recalling for `demand` after its restores have left the queues. Returns false if there are too many.
  bool AddSuspendedDemand(const pb::Demand& demand);
  bool IsSuspendedDemandOnline() const;
  void ClearSuspendedDemands() { suspended_demands_.clear(); }

 private:
  struct Node {
    bool is_silent = false;
    uint64_t recall_latency_ms = 0;
    absl::flat_hash_map<uint64_t, pb::RecallState> states;
  };

  Task<> FollowMap();
  Task<> PollNode(NodeId node);
  pb::RecallVolumesRequest BuildRequest(NodeId node) const;
  bool ShouldRecall(const pb::Demand& demand, const pb::Volume& volume) const;
  std::optional<pb::RecallState> FindState(NodeId node, uint64_t volume) const;

  LeaderContext& context_;
  const ActionIndex& index_;
  Notifier& index_changed_;
  const bool is_enabled_;
  std::map<NodeId, Node> nodes_;
  std::vector<pb::Demand> suspended_demands_;
  uint64_t version_ = 0;
  TaskScope tasks_;
};

}  // namespace firn::meta::hsm
