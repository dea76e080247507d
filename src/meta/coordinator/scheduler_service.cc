#include "meta/coordinator/scheduler_service.h"

#include <algorithm>

#include "cluster/hsm_methods.h"
#include "cluster/placement.h"

namespace firn::meta::hsm {
namespace {

constexpr Duration kMoverDiscoveryTimeout = 1500ms;
constexpr Duration kMinSchedulingInterval = 2ms;
constexpr Duration kMaxSchedulingInterval = 250ms;
constexpr Duration kNodeStatusInterval = 250ms;
constexpr Duration kNodeStatusTimeout = 2s;

bool HasChangedAssignments(const pb::PollAssignmentsRequest& request, const pb::PollAssignmentsResponse& response) {
  return std::ranges::any_of(response.assignments(), [&](const pb::Assignment& assignment) {
    const auto known = std::ranges::find(request.assignments(), assignment.id(), &pb::Assignment::id);
    return known == request.assignments().end() ? assignment.id() > request.highest_assignment_id()
                                                : assignment.state() > known->state();
  });
}

}  // namespace

SchedulerService::SchedulerService(const ClusterConfig& config, MapClient& maps, ArchiveClient& archive, uint64_t term)
    : config_(config),
      maps_(maps),
      archive_(archive),
      scheduler_(config),
      next_assignment_id_(term << DriveScheduler::kAssignmentSequenceBits) {
  tasks_.Spawn(FollowMap());
  tasks_.Spawn(RunScheduler());
}

Task<> SchedulerService::FollowMap() {
  std::set<NodeId> monitored_nodes;
  while (true) {
    const SharedMap map = maps_.GetSharedMap();
    std::set<NodeId> inactive_movers;
    for (const pb::MapNode& node : map->nodes()) {
      if (node.role() == kMoverRole && node.state() != pb::NODE_ACTIVE) inactive_movers.insert(node.id());
      if (node.role() != kArchiveRole) continue;
      const uint32_t drive_count = node.state() == pb::NODE_REMOVED ? 0 : GetDriveCount(config_, node.id());
      scheduler_.SetNode(node.id(), static_cast<int>(drive_count), Contains(map->archive_nodes(), node.id()),
                         node.domain());
      if (monitored_nodes.insert(node.id()).second) tasks_.Spawn(MonitorNode(node.id()));
    }
    scheduler_.SetInactiveMovers(std::move(inactive_movers));
    RequestScheduling();
    co_await maps_.WaitForNewerMap(map->version());
  }
}

void SchedulerService::HandleReport(pb::DemandReport report) {
  // The requests of one command arrive over some time, and a mount that was chosen from the first few cannot be undone.
  if (!scheduler_.HasWork())
    scheduler_.DeferBulkRestores(GetNow() + config_.archive_mount_latency / DriveScheduler::kGatherTimeDivisor);
  scheduler_.HandleReport(std::move(report), GetNow());
  RequestScheduling();
}

Task<pb::PollAssignmentsResponse> SchedulerService::PollAssignments(NodeId mover,
                                                                    const pb::PollAssignmentsRequest& request) {
  poll_times_[mover] = GetNow();
  scheduler_.HandlePoll(mover, request, GetNow());
  RequestScheduling();
  const TimePoint deadline = GetNow() + kLongPollDuration;
  while (true) {
    pb::PollAssignmentsResponse response = scheduler_.GetAssignments(mover);
    if (HasChangedAssignments(request, response) || GetNow() >= deadline) co_return response;
    co_await scheduled_.Wait(deadline);
  }
}

void SchedulerService::ReportMovers(pb::ShardStatus& status) const {
  for (const pb::MapNode& node : maps_.GetMap().nodes()) {
    if (scheduler_.IsNodeSlow(node.id())) status.add_slow_nodes(node.id());
  }
  for (NodeId mover : GetNodesWithRole(maps_.GetMap(), kMoverRole)) {
    const auto poll = poll_times_.find(mover);
    if (GetNow() - (poll == poll_times_.end() ? start_time_ : poll->second) > kClaimTimeout) {
      status.add_silent_movers(mover);
    } else if (FindNode(maps_.GetMap(), mover)->state() == pb::NODE_ACTIVE) {
      status.set_active_movers(status.active_movers() + 1);
    }
  }
}

bool SchedulerService::IsArchiveStalled() const {
  pb::ShardStatus status;
  ReportMovers(status);
  return status.active_movers() == 0 || !scheduler_.CanArchive();
}

Task<> SchedulerService::RunScheduler() {
  // The movers' first polls tell which drives the previous scheduler has assigned.
  const TimePoint discovery_deadline = GetNow() + kMoverDiscoveryTimeout;
  const size_t mover_count = GetNodesWithRole(maps_.GetMap(), kMoverRole).size();
  while (scheduler_.GetMoverCount() < mover_count && GetNow() < discovery_deadline) {
    co_await input_changed_.Wait(discovery_deadline);
  }
  while (true) {
    has_new_input_ = false;
    scheduler_.Schedule(GetNow(), next_assignment_id_);
    scheduled_.NotifyAll();
    co_await Sleep(kMinSchedulingInterval);
    if (has_new_input_) continue;
    TimePoint deadline = scheduler_.NeedsPeriodicScheduling() ? GetNow() + kMaxSchedulingInterval : kNoDeadline;
    if (scheduler_.GetBulkStartTime() > GetNow()) deadline = std::min(deadline, scheduler_.GetBulkStartTime());
    co_await input_changed_.Wait(deadline);
  }
}

Task<> SchedulerService::MonitorNode(NodeId node) {
  while (FindNode(maps_.GetMap(), node)->state() != pb::NODE_REMOVED) {
    while (!scheduler_.HasWork()) co_await input_changed_.Wait();
    const TimePoint request_time = GetNow();
    const Result<pb::ArchiveNodeStatus> status = co_await archive_.GetNodeStatus(node, kNodeStatusTimeout);
    std::set<uint64_t> mounted_volumes;
    if (status.ok()) {
      for (const pb::DriveStatus& drive : status->drives()) mounted_volumes.insert(drive.volume());
      // A node that has just started may not have measured its disk yet.
      if (status->total_bytes() != 0) scheduler_.HandleNodeSpace(node, status->available_bytes());
      scheduler_.HandleNodeActivity(node, *status);
    }
    scheduler_.HandleNodeStatus(node, status.ok(), std::move(mounted_volumes), request_time);
    RequestScheduling();
    co_await Sleep(kNodeStatusInterval);
  }
}

void SchedulerService::RequestScheduling() {
  has_new_input_ = true;
  input_changed_.NotifyAll();
}

}  // namespace firn::meta::hsm
