#include "mover/link_monitor.h"

#include <algorithm>

#include "cluster/chunk_placement.h"
#include "cluster/reachability.h"

namespace firn::mover {
namespace {

constexpr Duration kSampleInterval = 100ms;
constexpr Duration kIdleSampleInterval = 500ms;
// A probe without an answer counts as this delay, so a link that is cut or full is slow too.
constexpr Duration kProbeTimeout = 250ms;
// A shorter round trip counts as no delay. Transfers queue that long on a healthy link, and their windows cover it.
constexpr Duration kMinDelay = 40ms;

}  // namespace

LinkMonitor::LinkMonitor(Network& network, MapClient& maps) : network_(network), maps_(maps) {
  tasks_.Spawn(FollowMap());
  tasks_.Spawn(MonitorDataNodes());
}

void LinkMonitor::ReportDelays(pb::PollAssignmentsRequest& request) const {
  request.set_data_delay_us(data_delays_.GetMean().value_or(0s) / 1us);
  request.clear_archive_delays_us();
  for (const auto& [node, window] : archive_delays_) {
    (*request.mutable_archive_delays_us())[node] = window.GetMean().value_or(0s) / 1us;
  }
}

Task<> LinkMonitor::FollowMap() {
  while (true) {
    const SharedMap map = maps_.GetSharedMap();
    for (const pb::MapNode& node : map->nodes()) {
      if (node.role() != kArchiveRole || node.state() == pb::NODE_REMOVED) continue;
      if (archive_delays_.try_emplace(node.id()).second) tasks_.Spawn(MonitorArchiveNode(node.id()));
    }
    co_await maps_.WaitForNewerMap(map->version());
  }
}

Task<> LinkMonitor::MonitorArchiveNode(NodeId node) {
  while (FindNode(maps_.GetMap(), node)->state() != pb::NODE_REMOVED) {
    co_await TakeSample(std::vector(1, node), archive_delays_.at(node));
  }
  archive_delays_.erase(node);
}

Task<> LinkMonitor::MonitorDataNodes() {
  while (true) {
    const ChunkId chunk{GetRandom(), 0, GetRandom()};
    co_await TakeSample(GetChunkReplicas(maps_.GetMap(), chunk), data_delays_);
  }
}

Task<> LinkMonitor::TakeSample(std::vector<NodeId> nodes, DelayWindow& window) {
  std::vector<Task<Duration>> probes;
  probes.reserve(nodes.size());
  for (const NodeId node : nodes) probes.push_back(ProbeNode(node));
  std::vector<Duration> delays = co_await WhenAll(std::move(probes));
  std::ranges::sort(delays);
  if (!delays.empty()) window.AddSample(delays[delays.size() / 2]);
  co_await Sleep(has_jobs_ || window.GetMean() != 0s ? kSampleInterval : kIdleSampleInterval);
}

Task<Duration> LinkMonitor::ProbeNode(NodeId node) {
  const TimePoint start_time = GetNow();
  if (!co_await SendProbe(network_, node, kProbeTimeout)) co_return kProbeTimeout;
  const Duration round_trip = GetNow() - start_time;
  co_return round_trip < kMinDelay ? 0s : round_trip;
}

}  // namespace firn::mover
