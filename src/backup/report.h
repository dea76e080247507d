#pragma once

#include "backup/context.h"
#include "proto/recovery.pb.h"

namespace firn::backup {

// Receives what a restore or a rollback finds. This base class discards it.
class Report {
 public:
  virtual ~Report() = default;

  // `number` is 0 if there is no backup.
  virtual void AddBackup(uint64_t /*number*/, WallTime /*time*/) {}
  virtual void AddFile(const pb::RecoveryFinding& /*finding*/) {}
  // No node has a readable header of this object, which is newer than the backup.
  virtual void AddUnreadableObject(const pb::ArchiveObject& /*object*/) {}
  // An error stops the command while the shards still have their findings.
  virtual Status Finish(const pb::RecoveryTotals& /*totals*/) { return {}; }
};

}  // namespace firn::backup
