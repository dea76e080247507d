#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "fuse/callers/thread_status.h"

namespace firn {

// A thread that sleeps uninterruptibly in a call on the attributes of a file. A wait for a kernel lock looks like that.
struct BlockedCall {
  pid_t thread = 0;
  SystemCall call;
  Fid fid = 0;       // For a call on a descriptor of this mount.
  std::string name;  // Otherwise, the last component of its path.
};

enum class WaitKind {
  kInterruptible,  // As for a FIFO. No wait for a kernel lock is.
  kPage,
  kUnknown,
};
Task<WaitKind> ReadWaitKind(pid_t thread);

// The file of this mount to which `thread` is writing, or 0.
Task<Fid> FindWrittenFile(pid_t thread, std::filesystem::path mount_point);

// Reads the state of each thread in /proc.
Task<std::vector<BlockedCall>> ListBlockedCalls(std::filesystem::path mount_point);

}  // namespace firn
