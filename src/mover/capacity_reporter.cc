#include "mover/capacity_reporter.h"

#include <algorithm>

#include "cluster/chunk_shares.h"
#include "cluster/hsm_methods.h"
#include "data/data_methods.h"
#include "io/task_scope.h"

namespace firn::mover {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kCallTimeout = 2s;

// The node that is smallest for its share of the chunks fills first. The capacity is 0 if no node answers.
Task<pb::CapacityReport> MeasureCapacity(Network& network, std::map<NodeId, double> shares) {
  const TimePoint start_time = GetNow();
  const pb::Empty request;
  std::vector<Task<Result<pb::DataNodeStatus>>> calls;
  calls.reserve(shares.size());
  for (const auto& [node, share] : shares)
    calls.push_back(CallNode(network, {node}, methods::kGetDataNodeStatus, request, kCallTimeout));
  const std::vector<Result<pb::DataNodeStatus>> statuses = co_await WhenAll(std::move(calls));
  const auto scale_to_tier = [](uint64_t byte_count, double share) {
    return static_cast<uint64_t>(static_cast<double>(byte_count) / share);
  };
  uint64_t capacity = UINT64_MAX;
  uint64_t stored_bytes = 0;
  uint64_t available_bytes = 0;
  double total_share = 0;
  bool is_retaining = true;
  for (auto next_status = statuses.begin(); const auto& [node, share] : shares) {
    const Result<pb::DataNodeStatus>& status = *next_status++;
    if (!status.ok() || status->capacity_bytes() == 0) continue;
    capacity = std::min(capacity, scale_to_tier(status->capacity_bytes(), share));
    stored_bytes += status->bytes_used() + status->residual_bytes();
    available_bytes += status->available_bytes();
    total_share += share;
    is_retaining &= status->is_retaining();
  }
  pb::CapacityReport report;
  if (total_share == 0) co_return report;
  report.set_capacity(capacity);
  report.set_stored_bytes(scale_to_tier(stored_bytes, total_share));
  report.set_available_bytes(scale_to_tier(available_bytes, total_share));
  report.set_is_retaining(is_retaining);
  report.set_age_ms(ToMilliseconds(GetNow() - start_time));
  co_return report;
}

}  // namespace

Task<> ReportCapacity(Network& network, ShardRouter& router) {
  for (ChunkShareCache shares;;) {
    const pb::CapacityReport report = co_await MeasureCapacity(network, shares.GetShares(router.GetMap()));
    bool is_delivered = false;
    if (report.capacity() != 0) {
      is_delivered =
          (co_await router.Call(kSchedulerShard, methods::kReportCapacity, report, GetNow() + kCallTimeout)).ok();
    }
    co_await Sleep(is_delivered ? kCapacityReportInterval : kRetryInterval);
  }
}

}  // namespace firn::mover
