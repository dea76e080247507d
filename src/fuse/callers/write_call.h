#pragma once

#include "fuse/callers/thread_status.h"

// What /proc tells about the system call behind a write request.
namespace firn {

// A write(2), writev(2) or variant.
struct WriteCall {
  SystemCall call;
  uint64_t length = 0;
  bool is_vector = false;
};

// The call in which `thread` waits for a reply. Unset if that is another one, or unknown.
Task<std::optional<WriteCall>> ReadWriteCall(pid_t thread);

// Whether `thread`, which need not be waiting for a reply, has returned from `call`. False while it gets no CPU.
Task<bool> HasLeftSystemCall(pid_t thread, SystemCall call);

}  // namespace firn
