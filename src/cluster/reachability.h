#pragma once

#include <map>

#include "cluster/congestion_detector.h"
#include "io/task_scope.h"
#include "rpc/network.h"

namespace firn {

// Whether `node`, which may have any role, answers a request without content within `timeout`.
Task<bool> SendProbe(Network& network, NodeId node, Duration timeout);

// The servers that one endpoint has failed to reach, until they answer a probe. An unused entry causes no traffic.
class ReachabilityTable {
 public:
  ReachabilityTable(Network& network, CongestionDetector& congestion) : network_(network), congestion_(congestion) {}

  // Probes `node` at once, so that a node that was only busy is reachable again after one round trip.
  void MarkUnreachable(NodeId node);

  // Returns false while `node` is marked, and then probes it at a bounded rate.
  bool CheckReachable(NodeId node) { return entries_.empty() || CheckEntry(node); }

 private:
  struct Entry {
    TimePoint failure_time;
    bool is_probing = false;
  };

  bool CheckEntry(NodeId node);
  Task<> ProbeNode(NodeId node);

  Network& network_;
  CongestionDetector& congestion_;
  std::map<NodeId, Entry> entries_;
  TaskScope probes_;
};

}  // namespace firn
