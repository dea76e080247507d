#pragma once

#include "cluster/shard_router.h"
#include "io/task_scope.h"
#include "proto/history.pb.h"

namespace firn {

// Reports the position of the client's last change to the shard, which halts if it has lost the change. Only a shard
// that has restarted can have lost it, and a restart fails the session's poll. See journal/metadata-history.md.
class PositionReporter {
 public:
  PositionReporter(ShardRouter& router, ShardId shard) : router_(router), shard_(shard) {}

  void AddPosition(const pb::HistoryPosition& position);
  // Repeats the report of the current position until a storage node has it on its disk.
  void StartReports();
  // For a session whose poll has failed, since the shard may be in a cold start.
  void ReportSession(uint64_t session_id);
  void CancelSessionReport() { session_reports_.CancelAll(); }

  // The successor repeats a report that may be on its way.
  void Transfer(auto& archive) { archive(position_); }

 private:
  Task<> RunReports();
  Task<> SendSessionReport(uint64_t session_id);

  ShardRouter& router_;
  const ShardId shard_;
  pb::HistoryPosition position_;
  pb::HistoryPosition reported_position_;
  TaskScope tasks_;
  TaskScope session_reports_;
};

}  // namespace firn
