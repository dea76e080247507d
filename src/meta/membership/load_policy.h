#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace firn::meta {

// The requests to one shard that this node leads, during one interval.
struct ShardLoad {
  ShardId shard = 0;
  uint64_t request_count = 0;
  Duration queue_time{};           // The sum over those requests.
  std::vector<NodeId> successors;  // The voters to which it could be transferred now.
  bool is_inherited = false;       // This node is not the preferred leader.
};

// Decides when an overloaded node passes a leadership to a peer, and which peers succeed a failed node. Does no I/O.
// See journal/membership.md.
class LoadPolicy {
 public:
  static constexpr Duration kInterval = 1s;

  struct Transfer {
    ShardId shard;
    NodeId target;

    bool operator==(const Transfer&) const = default;
  };

  // Call once in each kInterval. `peer_rates` has the request rate of each peer that can take a shard.
  std::optional<Transfer> AddInterval(const std::vector<ShardLoad>& loads, const std::map<NodeId, double>& peer_rates);

  // Chooses a next leader for each busy shard of the last AddInterval, so that this node's failure would leave the
  // peers' rates as even as possible. Keeps the previous plan while that is nearly as good, because peers that have
  // different plans at the failure pass a shard back and forth.
  std::map<ShardId, NodeId> PlanSuccessors(std::vector<ShardLoad> loads, const std::map<NodeId, double>& peer_rates);

  // Requests per second, smoothed.
  double GetRequestRate() const;
  // True from an overload until the load has halved. A busy node is given no leadership that its peers can keep.
  bool IsBusy() const { return busy_rate_.has_value(); }

 private:
  std::optional<Transfer> ChooseTransfer(const std::vector<ShardLoad>& loads,
                                         const std::map<NodeId, double>& peer_rates) const;
  // The highest rate of a peer after this node's failure.
  double GetPeakRate(const std::map<ShardId, NodeId>& successors, std::map<NodeId, double> peer_rates) const;

  std::map<ShardId, double> rates_;
  std::map<ShardId, NodeId> successors_;
  int overloaded_interval_count_ = 0;
  int intervals_after_gain_ = 0;     // Counts down from when this node inherited a leadership.
  std::optional<double> busy_rate_;  // The rate that remained after the last overload.
};

}  // namespace firn::meta
