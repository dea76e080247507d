#pragma once

#include "fuse/callers/thread_status.h"

// What /proc tells about the system call behind a write request.
namespace firn {

// A write(2), writev(2) or variant, or a submission.
struct WriteCall {
  std::optional<SystemCall> call;  // Unset for a request of io_uring or AIO.
  uint64_t length = 0;
  bool is_vector = false;
};

// The call for which `thread` waits for a reply. Unset if that is another one, or unknown. `has_direct_flag` is whether
// the descriptor has O_DIRECT.
Task<std::optional<WriteCall>> ReadWriteCall(pid_t thread, bool has_direct_flag);

// Has the pages of the next MiB from `offset` of the buffer of `call` mapped in the background. The kernel ends a
// cached request at each page that is not, and a shared file commits each request.
void StartBufferPrefault(pid_t thread, const WriteCall& call, uint64_t offset);

}  // namespace firn
