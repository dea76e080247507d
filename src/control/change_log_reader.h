#pragma once

#include <deque>
#include <vector>

#include "cluster/shard_router.h"
#include "control/job_output.h"
#include "control/past_names.h"

namespace firn {

// The state and the end of each shard's log, from the first shard on.
Task<Result<std::vector<pb::ReadChangesResponse>>> ReadChangeLogEnds(ShardRouter& router);

// Merges the shards' logs by time, keeping the order of each, and gives each record the paths that the records before
// it have left. See journal/change-log.md.
class ChangeLogReader {
 public:
  ChangeLogReader(ShardRouter& router, pb::ChangeCursor& cursor, JobOutput& output)
      : router_(router), cursor_(cursor), output_(output), names_(router) {}

  // Reports at least the changes that were acknowledged before the call, and advances the cursor. Fails with STALE if
  // records were dropped meanwhile; a new reader then reports the gap.
  Task<Status> Run();

 private:
  struct Source {
    ShardId shard = 0;
    uint64_t required_sequence = 0;  // The run goes on until here.
    pb::ReadChangesRequest request;  // For the page after `records`.
    std::deque<pb::ChangeRecord> records;
  };

  Task<Status> FetchPage(Source& source);
  // The source with the earliest record, or null if none has a record.
  Source* FindNextSource();
  Task<Result<pb::ChangeRecord>> TakeRecord(Source& source);
  Task<Status> SkipGap(WallTime end_time);
  Task<Status> ReportRecords(std::deque<pb::ChangeRecord> records);
  // Returns false if a name has to be fetched first.
  bool TryReportRecord(const pb::ChangeRecord& record);

  ShardRouter& router_;
  pb::ChangeCursor& cursor_;
  JobOutput& output_;
  PastNames names_;
  std::deque<Source> sources_;
};

}  // namespace firn
