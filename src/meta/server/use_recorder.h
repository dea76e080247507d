#pragma once

#include "meta/server/class_resolver.h"

namespace firn::meta {

// While a class depends on it, records in each inode when the file was last open, and advances the shard's ClassClock.
// The atime would miss O_NOATIME, noatime mounts, mappings, and all but one read a day.
class UseRecorder {
 public:
  UseRecorder(LeaderCore& core, ClassResolver& classes) : core_(core), classes_(classes) { tasks_.Spawn(Run()); }

  bool IsUseOutdated(Fid fid) const { return classes_.GetUseResolution() != 0s && HasOldRecord(fid); }
  // The reply to the open waits for this, so that no failover loses the use.
  Task<Status> RecordOpen(Fid fid);

  Task<Result<pb::Empty>> RecordUses(const CallContext& context, const pb::FidList& request);
  // How often clients are to call RecordUses, or zero.
  Duration GetReportInterval() const;

 private:
  bool HasOldRecord(Fid fid) const;
  Task<> Run();
  // Until the registry's resolution changes, or an entry fails.
  Task<Status> RunClock(Duration resolution);
  Task<Status> RecordOpenFiles();

  LeaderCore& core_;
  ClassResolver& classes_;
  TaskScope tasks_;
};

}  // namespace firn::meta
