#pragma once

#include <map>

#include "archive/archive_client.h"
#include "cluster/map_client.h"
#include "io/task_scope.h"
#include "meta/coordinator/drive_scheduler.h"
#include "proto/meta_admin.pb.h"

namespace firn::meta::hsm {

// Runs a DriveScheduler for one term: answers the movers' long polls and, while there is work, monitors the archive
// nodes.
class SchedulerService {
 public:
  SchedulerService(const ClusterConfig& config, MapClient& maps, ArchiveClient& archive, uint64_t term);

  void HandleReport(pb::DemandReport report);
  Task<pb::PollAssignmentsResponse> PollAssignments(NodeId mover, const pb::PollAssignmentsRequest& request);

  // A mover is silent once it has not polled for kClaimTimeout of this term.
  void ReportMovers(pb::ShardStatus& status) const;
  // True if no archive can complete, for lack of a mover or of archive nodes.
  bool IsArchiveStalled() const;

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
  const TimePoint start_time_ = GetNow();
  std::map<NodeId, TimePoint> poll_times_;
  bool has_new_input_ = false;
  Notifier input_changed_;
  Notifier scheduled_;
  TaskScope tasks_;
};

}  // namespace firn::meta::hsm
