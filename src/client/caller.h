#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "common/limits.h"
#include "proto/common.pb.h"

namespace firn {

// On whose behalf a call is made. The default is the superuser.
class Caller {
 public:
  using GroupLoader = std::function<std::vector<uint32_t>()>;

  Caller() = default;
  Caller(pb::Credentials credentials) : credentials_(std::move(credentials)) {}
  // `load_groups` runs at most once, and only if the supplementary groups can change a decision.
  Caller(uint32_t uid, uint32_t gid, GroupLoader load_groups = {});

  // For a request whose outcome can depend on the supplementary groups in a way that HasAccess does not show.
  void LoadGroups() const;

  // For a request without the supplementary groups that has failed with `code`. Returns whether it is worth repeating.
  bool LoadGroupsIfDenied(pb::ErrorCode code) const;

  // With the supplementary groups.
  const pb::Credentials& GetCredentials() const;

  // Without the supplementary groups, unless they have been loaded already.
  const pb::Credentials& GetLoadedCredentials() const { return credentials_; }
  bool HasLoadedGroups() const { return !load_groups_; }

  // The POSIX permission check. Loads the groups only if they decide it.
  bool HasAccess(const pb::Attributes& attributes, uint32_t access_bits) const;

  // The kernel has checked the call against the caller's groups. This decides if `load_groups` cannot tell them.
  void SetCheckedByKernel(bool is_checked);

  // Applies to new inodes, unless their directory has a default ACL.
  uint32_t umask = 0;

  // Bounds the metadata requests of one call together.
  Duration timeout = kRequestTimeout;
  // A metadata call whose `timeout` ends unapplied while a cold start waits for other clients is repeated until this.
  TimePoint cold_start_deadline = TimePoint::min();

  // For this long after an open for writing, another client's waits for the file's close; see pb::WriteMode.
  Duration recall_delay = 0s;

  // Nonzero, and unique among the running calls, for a system call that the kernel forwarded. The kernel updates its
  // own caches for such a call, and holds the locks that an invalidation would need.
  uint64_t kernel_call_id = 0;
  // The thread that made the system call, or 0 if it is unknown.
  uint32_t thread_id = 0;
  // Unless 0, Unlink, RemoveDirectory and Rename remove no other inode than this one, and fail with ENTRY_CHANGED
  // instead.
  Fid expected_inode = 0;
  // They fail in the same way if that inode is a file with another name.
  bool expects_last_link = false;

 private:
  void UpdateKernelCheck() const;

  mutable pb::Credentials credentials_;
  mutable GroupLoader load_groups_;
  bool is_checked_by_kernel_ = false;
};

}  // namespace firn
