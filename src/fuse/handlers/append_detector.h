#pragma once

#include "fuse/callers/fault_suspender.h"
#include "fuse/callers/submissions.h"
#include "fuse/handlers/open_file.h"
#include "fuse/handlers/write_call_tracker.h"

namespace firn {

enum class WriteKind {
  kPositioned,
  kAppend,
  // The others may begin at the kernel's size. They are stored at their offset, but replace no data.
  kUninspected,   // This mount is the sole writer, so both readings give the same result.
  kUnidentified,  // The inspection has not shown whether it is an append.
  kContinuation,  // It has RWF_APPEND, and may be the rest of a system call that began as kUninspected.
};

// Tells appends from plain writes, and keeps the kernel's size valid for a write that it cannot identify. See
// journal/append-flag.md.
class AppendDetector {
 public:
  AppendDetector(Client& client, PageCache& page_cache, FaultSuspender& faults, OpenFileTable& files,
                 WriteCallTracker& write_calls)
      : client_(client), page_cache_(page_cache), faults_(faults), files_(files), write_calls_(write_calls) {}
  ~AppendDetector() { client_.SetTruncationCallback(nullptr); }

  // Unset if the caller has to be inspected.
  std::optional<WriteKind> ClassifyWrite(FileHandle file, const PageWrite& write);
  Task<WriteKind> InspectWrite(FileHandle file, PageWrite write, std::string_view data);
  // Fails an unidentified write with STALE if another mount has committed data there, and raises the kernel's size.
  Task<Status> CheckUnidentifiedWrite(FileHandle file, uint64_t offset, size_t length);
  // Returns true if the caller is going to repeat its O_APPEND write, after the kernel's size has been corrected.
  Task<bool> RestartStaleAppend(const Request& request, FileHandle file, uint64_t offset);
  // Precedes an open. The writes of a caller that the mount may not trace are all kUnidentified at the kernel's size,
  // so that size must follow other mounts closely. See journal/untraceable-callers.md.
  void RecordOpener(Request& request, int flags);
  Task<> HandleInodeLock(Fid fid, bool is_probe);

  bool IsIdle() const { return tasks_.GetTaskCount() == 0; }

 private:
  static constexpr Duration kAppendCheckInterval = 1s;

  // For a descriptor with O_APPEND, if the caller's registers do not show the write's flags.
  Task<WriteKind> InspectAppend(FileHandle file, WriteRequest request, bool may_be_at_kernel_size);
  // Makes CheckUnidentifiedWrite ask the shard, with this mount's buffered writes committed.
  Task<> PrepareWriteBelowEnd(FileHandle file);
  void ScheduleAppendCheck(FileHandle file, bool has_failed);
  // The shard's attributes, if they show that the file does not end at `kernel_size`. Sets append_check_time.
  Task<Result<std::optional<pb::Attributes>>> FindOtherSize(FileHandle file, uint64_t kernel_size);
  // Keeps the inode locked during another mount's truncation, and then sets the kernel's size.
  Task<> FollowTruncation(Fid fid);

  Client& client_;
  PageCache& page_cache_;
  FaultSuspender& faults_;
  OpenFileTable& files_;
  WriteCallTracker& write_calls_;
  // For each running FollowTruncation: whether its ResizeCall has yet to get the lock.
  absl::flat_hash_map<Fid, bool> followed_truncations_;
  TaskScope tasks_;
};

}  // namespace firn
