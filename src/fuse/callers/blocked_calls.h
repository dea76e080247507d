#pragma once

#include <filesystem>
#include <vector>

#include "fuse/callers/thread_status.h"

namespace firn {

// A thread that sleeps uninterruptibly, as it does while it waits for a kernel lock.
struct BlockedCall {
  pid_t thread = 0;
  SystemCall call;
  bool uses_descriptor = false;  // The call needs the lock or the pages of the file of a descriptor.
  Fid fid = 0;                   // That file, if it is on this mount.
};

// Reads the state of `thread`, or with `includes_process` of all threads of its process. Returns nothing if that
// blocks, as it does during an execve.
Task<std::vector<BlockedCall>> ListBlockedCalls(pid_t thread, bool includes_process, std::filesystem::path mount_point);

// The same for all other processes. Reads one file for each thread of the machine.
Task<std::vector<BlockedCall>> ListAllBlockedCalls(std::filesystem::path mount_point);

// Runs `reads` concurrently.
Task<std::vector<BlockedCall>> JoinBlockedCalls(std::vector<Task<std::vector<BlockedCall>>> reads);

// Those of `calls` that have a path whose last component is in `names`, or whose path cannot be read without blocking.
Task<std::vector<BlockedCall>> SelectCallsOnNames(std::vector<BlockedCall> calls, std::vector<std::string> names);

// The process of `thread`, or 0.
Task<pid_t> FindProcess(pid_t thread);

// The inode number that `descriptor` of `thread` shows, on any file system, or 0.
Task<uint64_t> FindInodeNumber(pid_t thread, uint64_t descriptor);

// The file of this mount to which `thread` is writing, or 0.
Task<Fid> FindWrittenFile(pid_t thread, std::filesystem::path mount_point);

}  // namespace firn
