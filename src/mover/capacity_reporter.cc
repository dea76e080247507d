#include "mover/capacity_reporter.h"

#include <algorithm>

#include "cluster/cluster_map.h"
#include "cluster/hsm_methods.h"
#include "cluster/placement.h"
#include "data/data_methods.h"
#include "io/task_scope.h"
#include "storage/space_guard.h"

namespace firn::mover {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kCallTimeout = 2s;

// Placement spreads chunks evenly, so the smallest disk fills first. Returns 0 if no node answers.
Task<uint64_t> MeasureCapacity(Network& network, std::vector<NodeId> nodes) {
  const pb::Empty request;
  std::vector<Task<Result<pb::DataNodeStatus>>> calls;
  calls.reserve(nodes.size());
  for (NodeId node : nodes)
    calls.push_back(CallNode(network, {node}, methods::kGetDataNodeStatus, request, kCallTimeout));
  uint64_t smallest_size = 0;
  for (const Result<pb::DataNodeStatus>& status : co_await WhenAll(std::move(calls))) {
    if (!status.ok() || status->total_bytes() == 0) continue;
    if (smallest_size == 0 || status->total_bytes() < smallest_size) smallest_size = status->total_bytes();
  }
  const uint64_t usable_size = smallest_size - ComputeDiskReserve(smallest_size);
  co_return usable_size* std::max(nodes.size(), kReplicaCount) / kReplicaCount;
}

}  // namespace

Task<> ReportCapacity(Network& network, ShardRouter& router, const ClusterConfig& config) {
  while (config.fast_tier_capacity == 0) {
    pb::CapacityReport report;
    report.set_capacity(co_await MeasureCapacity(network, GetNodesWithRole(router.GetMap(), kDataRole)));
    bool is_delivered = false;
    if (report.capacity() != 0) {
      is_delivered =
          (co_await router.Call(kSchedulerShard, methods::kReportCapacity, report, GetNow() + kCallTimeout)).ok();
    }
    co_await Sleep(is_delivered ? kCapacityReportInterval : kRetryInterval);
  }
}

}  // namespace firn::mover
