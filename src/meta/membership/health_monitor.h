#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/reactor_runner.h"
#include "cluster/slowness.h"
#include "meta/membership/archive_probe.h"
#include "meta/membership/health_view.h"
#include "raft/replica.h"
#include "rpc/server.h"

namespace firn::meta {

// Measures this node's network, disk and CPU delays and its free space, and exchanges them with the nodes with which it
// shares a group. Each node judges only itself. Runs on the first reactor.
class HealthMonitor {
 public:
  // `publish_view` gets each change of the view.
  HealthMonitor(Environment& environment, raft::Host& host, Function<void(const HealthView&)> publish_view);

  const pb::NodeHealth& GetHealth() const { return health_; }
  // Sets what the peers are told about this node's load.
  void SetLoad(double request_rate, bool is_busy, const std::map<ShardId, NodeId>& successors);
  std::map<NodeId, double> GetAvailablePeerRates() const;

  // Includes the reactor in the measurements from now on. Call it once for each reactor that has work.
  void WatchReactor(size_t reactor_index) { tasks_.Spawn(SampleLoopDelay(reactor_index)); }

 private:
  struct Peer {
    DelayWindow round_trips;
    LossWindow losses;
    Duration inbound_loss_delay{};  // Only the sender of a segment learns of its loss.
    pb::NodeHealth health;
    TimePoint report_time = TimePoint::min();
    int unanswered_count = 0;  // The probes that were sent since its last report.
  };

  Task<> RunProbes();
  Task<> WatchDiskSpace();
  Task<> ProbePeer(NodeId node);
  Task<> SampleLoopDelay(size_t reactor_index);
  Task<Result<pb::NodeHealth>> AnswerProbe(const CallContext& context, const pb::NodeHealth& report);
  void StoreReport(NodeId node, const pb::NodeHealth& report);
  void UpdatePeerSet();
  void SampleDiskDelay();
  // Returns the delays that are not part of health_.
  LoopDelays UpdateDelays();
  void UpdateImpairment(LoopDelays loop_delays);
  void UpdateView();

  const Environment& environment_;
  Network& network_;
  raft::Host& host_;
  Function<void(const HealthView&)> publish_view_;
  SharedMap map_;  // The map from which peers_ was computed.
  std::map<NodeId, Peer> peers_;
  std::vector<DelayWindow> loop_delays_;  // By reactor.
  DelayWindow write_delays_;
  TimePoint last_slow_write_time_;  // Of the last write that took at least the median.
  TimePoint last_write_time_;
  bool is_disk_nearly_full_ = false;
  bool is_reserve_exhausted_ = false;
  ArchiveProbe archive_probe_{network_};
  SlownessFilter filter_;
  pb::NodeHealth load_;  // Only the fields that SetLoad sets.
  pb::NodeHealth health_;
  HealthView view_;
  ReactorRunner runner_;
  TaskScope tasks_;
  RpcServer server_;
};

}  // namespace firn::meta
