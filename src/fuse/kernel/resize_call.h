#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>

#include "common/ids.h"
#include "common/time.h"
#include "fuse/kernel/loopback_call.h"
#include "runtime/local_file.h"

namespace firn {

// A system call of the mount on one of its own files, whose reply sets the kernel's size. No notification lowers that
// size, and the kernel may ignore the size in any reply but that to a SETATTR, which also holds the inode's lock.
//
// The call reaches the inode through a name in the root directory that is too long for any other file, and that only
// its own thread can look up. See journal/page-cache.md.
class ResizeCall : public std::enable_shared_from_this<ResizeCall> {
 public:
  static constexpr auto kPollInterval = std::chrono::microseconds(200);
  // Grows with the number of running calls, whose polls would otherwise leave the loop no time to answer them.
  static Duration GetPollInterval();

  // With `is_probe`, the call takes the inode's lock also on a read-only mount.
  ResizeCall(const std::filesystem::path& mount_point, Fid fid, bool is_probe = false);

  // Returns 0 or an errno, once the kernel has processed the reply.
  Task<int> Run();
  // After Run: whether it has failed because the mount point no longer leads to the mount `device`.
  bool HasMissedMount(dev_t device) const { return reached_device_ && *reached_device_ != device; }
  // As Run, but reaches the inode through a process that has it open, and so sends no lookup.
  Task<int> RunOnOpenFile(dev_t device, pid_t first_thread);
  bool HasThread() const { return has_thread_; }
  // Whether a request of `thread` belongs to this call.
  bool IsCaller(pid_t thread) const { return call_.IsThread(thread); }

  // The kernel's size at some time after the first call with `sequence`, which is above 0 and never decreases. Unset
  // until Run has read it. The kernel sets the size before it waits for locked pages, so this precedes the end of Run.
  std::optional<uint64_t> PollSize(uint64_t sequence);

 private:
  // `search_device` is set for RunOnOpenFile.
  Task<int> StartCall(std::optional<dev_t> search_device, pid_t first_thread);
  UniqueDescriptor OpenReservedName();
  int MakeSampledCalls(int descriptor, bool allows_read_only);
  int MakeSystemCalls(int descriptor, bool allows_read_only);
  void SampleSize(int descriptor);

  const std::filesystem::path path_;
  const Fid fid_;
  const bool is_probe_;
  std::optional<dev_t> reached_device_;  // That of the mount point, if `path_` could not be opened.
  LoopbackCall call_;
  std::atomic<bool> has_thread_ = false;
  std::atomic<uint64_t> requested_sequence_ = 0;
  std::atomic<uint64_t> sampled_sequence_ = 0;
  std::atomic<uint64_t> sampled_size_ = 0;
};

}  // namespace firn
