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
constexpr Duration kShortInterval = 1s;
constexpr Duration kCallTimeout = 2s;

// Placement spreads chunks evenly, so the smallest disk fills first. The capacity is 0 if no node answers.
Task<pb::CapacityReport> MeasureCapacity(Network& network, std::vector<NodeId> nodes) {
  const pb::Empty request;
  std::vector<Task<Result<pb::DataNodeStatus>>> calls;
  calls.reserve(nodes.size());
  for (NodeId node : nodes)
    calls.push_back(CallNode(network, {node}, methods::kGetDataNodeStatus, request, kCallTimeout));
  uint64_t smallest_size = 0;
  uint64_t stored_bytes = 0;
  uint64_t answer_count = 0;
  uint64_t available_bytes = 0;
  bool is_retaining = true;
  for (const Result<pb::DataNodeStatus>& status : co_await WhenAll(std::move(calls))) {
    if (!status.ok() || status->total_bytes() == 0) continue;
    if (smallest_size == 0 || status->total_bytes() < smallest_size) smallest_size = status->total_bytes();
    stored_bytes += status->bytes_used() + status->residual_bytes();
    available_bytes += status->available_bytes();
    ++answer_count;
    is_retaining &= status->is_retaining();
  }
  const auto scale_to_tier = [&nodes](uint64_t node_bytes) {
    return node_bytes * std::max(nodes.size(), kReplicaCount) / kReplicaCount;
  };
  pb::CapacityReport report;
  report.set_capacity(scale_to_tier(smallest_size - ComputeDiskReserve(smallest_size)));
  if (answer_count == 0) co_return report;
  report.set_stored_bytes(scale_to_tier(stored_bytes / answer_count));
  report.set_available_bytes(scale_to_tier(available_bytes / answer_count));
  report.set_is_retaining(is_retaining);
  co_return report;
}

}  // namespace

Task<> ReportCapacity(Network& network, ShardRouter& router) {
  while (true) {
    const pb::CapacityReport report = co_await MeasureCapacity(network, GetNodesWithRole(router.GetMap(), kDataRole));
    bool is_delivered = false;
    if (report.capacity() != 0) {
      is_delivered =
          (co_await router.Call(kSchedulerShard, methods::kReportCapacity, report, GetNow() + kCallTimeout)).ok();
    }
    const bool may_fill_soon =
        report.stored_bytes() > std::min(report.capacity(), report.stored_bytes() + report.available_bytes()) / 4;
    co_await Sleep(!is_delivered ? kRetryInterval : may_fill_soon ? kShortInterval : kCapacityReportInterval);
  }
}

}  // namespace firn::mover
