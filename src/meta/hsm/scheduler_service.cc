#include "meta/hsm/scheduler_service.h"

#include <algorithm>

#include "cluster/placement.h"

namespace firn::meta::hsm {
namespace {

constexpr int kAssignmentSequenceBits = 36;
constexpr Duration kMoverDiscoveryTimeout = 1500ms;
constexpr Duration kMinSchedulingInterval = 2ms;
constexpr Duration kMaxSchedulingInterval = 250ms;
constexpr Duration kNodeStatusInterval = 250ms;
constexpr Duration kNodeStatusTimeout = 2s;

bool HasNews(const pb::PollAssignmentsRequest& request, const pb::PollAssignmentsResponse& response) {
  return std::ranges::any_of(response.assignments(), [&](const pb::Assignment& assignment) {
    const auto known = std::ranges::find(request.assignments(), assignment.id(), &pb::Assignment::id);
    return known == request.assignments().end() ? assignment.id() > request.highest_assignment_id()
                                                : assignment.state() > known->state();
  });
}

}  // namespace

SchedulerService::SchedulerService(const ClusterConfig& config, ArchiveClient& archive, uint64_t term)
    : config_(config), archive_(archive), scheduler_(config), next_assignment_id_(term << kAssignmentSequenceBits) {
  tasks_.Spawn(RunScheduler());
  for (NodeId node : GetNodesWithRole(config, kArchiveRole)) tasks_.Spawn(MonitorNode(node));
}

void SchedulerService::HandleReport(pb::DemandReport report) {
  scheduler_.HandleReport(std::move(report), GetNow());
  RequestScheduling();
}

Task<pb::PollAssignmentsResponse> SchedulerService::PollAssignments(NodeId mover,
                                                                    const pb::PollAssignmentsRequest& request) {
  scheduler_.HandlePoll(mover, request, GetNow());
  RequestScheduling();
  const TimePoint deadline = GetNow() + kLongPollDuration;
  while (true) {
    pb::PollAssignmentsResponse response = scheduler_.GetAssignments(mover);
    if (HasNews(request, response) || GetNow() >= deadline) co_return response;
    co_await scheduled_.Wait(deadline);
  }
}

Task<> SchedulerService::RunScheduler() {
  // The movers' first polls tell which drives the previous scheduler has assigned.
  const TimePoint discovery_deadline = GetNow() + kMoverDiscoveryTimeout;
  const size_t mover_count = GetNodesWithRole(config_, kMoverRole).size();
  while (scheduler_.GetMoverCount() < mover_count && GetNow() < discovery_deadline) {
    co_await input_changed_.Wait(discovery_deadline);
  }
  while (true) {
    has_new_input_ = false;
    scheduler_.Schedule(GetNow(), next_assignment_id_);
    scheduled_.NotifyAll();
    co_await Sleep(kMinSchedulingInterval);
    if (has_new_input_) continue;
    co_await input_changed_.Wait(scheduler_.HasWork() ? GetNow() + kMaxSchedulingInterval : kNoDeadline);
  }
}

Task<> SchedulerService::MonitorNode(NodeId node) {
  while (true) {
    while (!scheduler_.HasWork()) co_await input_changed_.Wait();
    const Result<pb::ArchiveNodeStatus> status = co_await archive_.GetNodeStatus(node, kNodeStatusTimeout);
    std::set<uint64_t> mounted_volumes;
    if (status.ok()) {
      for (const pb::DriveStatus& drive : status->drives()) mounted_volumes.insert(drive.volume());
    }
    scheduler_.HandleNodeStatus(node, status.ok(), std::move(mounted_volumes));
    RequestScheduling();
    co_await Sleep(kNodeStatusInterval);
  }
}

void SchedulerService::RequestScheduling() {
  has_new_input_ = true;
  input_changed_.NotifyAll();
}

}  // namespace firn::meta::hsm
