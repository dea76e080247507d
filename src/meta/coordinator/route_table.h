#pragma once

#include <map>
#include <vector>

#include "cluster/slowness.h"
#include "proto/hsm.pb.h"

namespace firn::meta::hsm {

// Decides which routes are slow. A route leads from an archive node through a mover to the data nodes, and is slow if
// its delay is much higher than that of the best one. So a slow archive node, a slow mover and a cut link are one case.
// Does no I/O. See journal/slow-storage.md.
class RouteTable {
 public:
  struct Route {
    NodeId mover;
    NodeId archive_node;
  };

  void SetDelays(NodeId mover, const pb::PollAssignmentsRequest& request);
  void RemoveMover(NodeId mover) { routes_.erase(mover); }

  // Call several times a second. Returns the routes that have just become slow.
  std::vector<Route> UpdateVerdicts(TimePoint now);

  bool IsSlow(Route route) const;
  // While this is false, UpdateVerdicts would change nothing.
  bool HasDelays() const;
  // Whether all routes of a mover or of an archive node are slow. That is never true of all movers.
  bool IsNodeSlow(NodeId node) const;

 private:
  struct State {
    bool IsSlow() const { return filter.GetVerdict() != pb::IMPAIRMENT_NONE; }

    Duration delay{};
    SlownessFilter filter;
  };

  std::map<NodeId /*mover*/, std::map<NodeId /*archive node*/, State>> routes_;
  bool has_fast_route_ = false;  // Without one, no route counts as slow.
};

}  // namespace firn::meta::hsm
