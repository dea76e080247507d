#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Updates the atime of files that are read. No request waits for that log entry, or for the clients that cache the
// earlier time. See journal/access-times.md.
class AccessRecorder {
 public:
  explicit AccessRecorder(LeaderCore& core) : core_(core) {}

  // Proposes the present as the atime of `file` if that is outdated, and notifies the sessions that cache it, except
  // `exempt_session_id`.
  void RecordAccess(const pb::Attributes& file, uint64_t exempt_session_id);

  // Sets the atime that is proposed and not yet applied, if there is one.
  void ApplyPendingAccess(pb::Attributes& attributes) const;

 private:
  struct PendingAccess {
    WallTime time = 0;
    WallTime ctime = 0;  // At that time. A later change may have set the atime.
  };

  Task<> StoreAccess(Fid fid, WallTime time);

  LeaderCore& core_;
  absl::flat_hash_map<Fid, PendingAccess> pending_accesses_;
  TaskScope tasks_;
};

}  // namespace firn::meta
