#pragma once

#include "meta/server/leader_core.h"
#include "proto/backup.pb.h"

namespace firn::meta {

// Serves `firn backup create`: takes the shard's snapshot, and reads it on a background thread.
class BackupService {
 public:
  explicit BackupService(LeaderCore& core) : core_(core), backups_(core.GetSnapshots().GetBackups()) {}

  Task<Result<pb::Empty>> PrepareSnapshot(const CallContext& context, const pb::SnapshotRequest& request);
  Task<Result<pb::TakeSnapshotResponse>> TakeSnapshot(const CallContext& context, const pb::SnapshotRequest& request);
  Task<Result<pb::ReadSnapshotResponse>> ReadSnapshot(const CallContext& context,
                                                      const pb::ReadSnapshotRequest& request);
  Task<Result<pb::Empty>> DropSnapshot(const CallContext& context, const pb::SnapshotRequest& request);

 private:
  Task<Result<std::shared_ptr<KeyValueReader>>> UseSnapshot(uint64_t backup_id);
  // Waits until a majority has confirmed most of what has been read, or after the last page all of it.
  Task<Status> WaitForMajority(const raft::Verification& verification);
  Task<> DropIdleBackups();

  LeaderCore& core_;
  std::map<uint64_t, SnapshotTable::Backup>& backups_;
  TaskScope tasks_;
};

}  // namespace firn::meta
