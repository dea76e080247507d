#pragma once

#include <list>

#include "fuse/kernel/resize_call.h"
#include "io/future.h"
#include "io/task_scope.h"

namespace firn {

// Tells the state of a write(2) that its requests do not show. The call holds the inode's lock until it has sent its
// last request, and raises the kernel's size only then. A probe is a ResizeCall whose SETATTR is refused, so it changes
// nothing and needs no server.
class InodeProbes {
 public:
  explicit InodeProbes(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {}

  // The errno for a probe's SETATTR.
  static constexpr int kRefusal = ECANCELED;

  // Waits until a probe has held the inode's lock. Returns false if it could not reach the inode.
  Task<bool> AcquireLock(Fid fid);
  // The kernel's size at some time during this call. Unset if that is unknown after 1 s.
  Task<std::optional<uint64_t>> SampleSize(Fid fid);

  // The file of the probe that runs on `thread`.
  std::optional<Fid> FindFile(pid_t thread) const;

 private:
  struct Probe {
    Fid fid = 0;
    std::shared_ptr<ResizeCall> call;
    Future<int> result;
  };

  Probe StartProbe(Fid fid);
  Task<> RunProbe(Probe probe);

  const std::filesystem::path mount_point_;
  std::list<Probe> probes_;
  TaskScope tasks_;
};

}  // namespace firn
