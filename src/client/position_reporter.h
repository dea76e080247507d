#pragma once

#include "cluster/shard_router.h"
#include "io/task_scope.h"
#include "proto/history.pb.h"

namespace firn {

// Reports the position of the client's last change to the shard until a storage node has it on its disk. A shard that
// has lost the change then halts. See docs/history.md.
class PositionReporter {
 public:
  PositionReporter(ShardRouter& router, ShardId shard) : router_(router), shard_(shard) {}

  void AddPosition(const pb::HistoryPosition& position);
  // For a session whose poll has failed, since the shard may be in a cold start.
  void ReportSession(uint64_t session_id);
  void CancelSessionReport() { session_reports_.CancelAll(); }

 private:
  Task<> RunReports();
  Task<> SendSessionReport(uint64_t session_id);

  ShardRouter& router_;
  const ShardId shard_;
  pb::HistoryPosition position_;
  TaskScope tasks_;
  TaskScope session_reports_;
};

}  // namespace firn
