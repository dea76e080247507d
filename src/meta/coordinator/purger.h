#pragma once

#include "archive/archive_client.h"
#include "io/task_scope.h"
#include "meta/hsm/records.h"
#include "meta/leader_context.h"

namespace firn::meta::hsm {

// Executes a shard's purge records for one term. It reads them from the applied state, so an object is never purged
// before the unlink that frees it is durable. A record stays until every archive node has confirmed.
// The delay runs on the shard's purge clock, which the leaders advance by monotonic time, so no wall clock can shorten
// or extend it. A record is purged only once a log entry has made it expire, from when on an undelete is refused.
class Purger {
 public:
  Purger(LeaderContext& context, ArchiveClient& archive);

 private:
  struct Batch {
    pb::HsmCommand command;
    std::string next_cursor;
  };

  Task<> AdvanceClock(Duration tick, Duration retention);
  Task<> Run(PurgeQueue queue);
  Batch ReadDueRecords(PurgeQueue queue, const std::string& cursor) const;
  Task<Status> Purge(pb::HsmCommand command);

  LeaderContext& context_;
  ArchiveClient& archive_;
  TaskScope tasks_;
};

}  // namespace firn::meta::hsm
