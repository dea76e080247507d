#pragma once

#include <filesystem>
#include <list>
#include <optional>

#include <absl/container/flat_hash_set.h>

#include "common/ids.h"
#include "fuse/kernel/loopback_call.h"
#include "io/task_scope.h"

namespace firn {

// System calls of the mount that make the kernel send a file's dirty pages in large, concurrent requests. An
// invalidation sends one page at a time, and waits for each reply.
//
// A call reaches the inode as a ResizeCall does. If it fails, the invalidation only takes longer.
class WritebackCalls {
 public:
  // The reply to the open of a call. No FileHandle has this value.
  static constexpr uint64_t kHandle = 0;

  explicit WritebackCalls(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {}

  // Starts the writeback of the pages in a window that begins at `offset`, unless a call for `fid` is running.
  // With `keeps_leases` it does nothing if the file has an F_SETLEASE lease, whose holder would get SIGIO.
  void StartWriteback(Fid fid, uint64_t offset, bool keeps_leases);
  // Runs `call` with a read-only descriptor of `fid`, unless that cannot be opened. Its reads of absent pages fail.
  Task<> RunOnFile(Fid fid, bool keeps_leases, Function<void(int descriptor)> call);
  // The file of the call that runs on `thread`.
  std::optional<Fid> FindFile(pid_t thread) const;

 private:
  Task<> RunCall(Fid fid, uint64_t offset, bool keeps_leases);

  const std::filesystem::path mount_point_;
  std::list<std::pair<Fid, LoopbackCall>> calls_;
  absl::flat_hash_set<Fid> written_fids_;  // For each running RunCall.
  TaskScope tasks_;
};

}  // namespace firn
