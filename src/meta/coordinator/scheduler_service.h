#pragma once

#include "archive/archive_client.h"
#include "cluster/map_client.h"
#include "io/task_scope.h"
#include "meta/coordinator/drive_scheduler.h"

namespace firn::meta::hsm {

// Runs a DriveScheduler for one term: answers the movers' long polls and, while there is work, monitors the archive
// nodes.
class SchedulerService {
 public:
  SchedulerService(const ClusterConfig& config, MapClient& maps, ArchiveClient& archive, uint64_t term);

  void HandleReport(pb::DemandReport report);
  Task<pb::PollAssignmentsResponse> PollAssignments(NodeId mover, const pb::PollAssignmentsRequest& request);

 private:
  Task<> FollowMap();
  Task<> RunScheduler();
  Task<> MonitorNode(NodeId node);
  void RequestScheduling();

  const ClusterConfig& config_;
  MapClient& maps_;
  ArchiveClient& archive_;
  DriveScheduler scheduler_;
  uint64_t next_assignment_id_;
  bool has_new_input_ = false;
  Notifier input_changed_;
  Notifier scheduled_;
  TaskScope tasks_;
};

}  // namespace firn::meta::hsm
