#pragma once

#include <map>
#include <vector>

#include "cluster/map_client.h"
#include "cluster/slowness.h"
#include "io/task_scope.h"
#include "proto/hsm.pb.h"

namespace firn::mover {

// Measures the delays of the links that a mover's transfers use: to each archive node, and to a majority of a chunk's
// replicas. The scheduler compares them between movers. See journal/slow-storage.md.
class LinkMonitor {
 public:
  LinkMonitor(Network& network, MapClient& maps);

  // Without jobs, a link that shows no delay is probed less often.
  void SetHasJobs(bool has_jobs) { has_jobs_ = has_jobs; }
  void ReportDelays(pb::PollAssignmentsRequest& request) const;

 private:
  Task<> FollowMap();
  Task<> MonitorArchiveNode(NodeId node);
  Task<> MonitorDataNodes();
  // Adds the delay of a majority of `nodes` to `window`, and waits until the next sample is due.
  Task<> TakeSample(std::vector<NodeId> nodes, DelayWindow& window);
  Task<Duration> ProbeNode(NodeId node);

  Network& network_;
  MapClient& maps_;
  bool has_jobs_ = false;
  std::map<NodeId, DelayWindow> archive_delays_;
  DelayWindow data_delays_;
  TaskScope tasks_;
};

}  // namespace firn::mover
