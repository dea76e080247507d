#pragma once

#include <sys/types.h>

#include "common/function.h"
#include "common/time.h"
#include "io/task.h"

namespace firn {

// Waits until `thread` has processed a reply that was sent at `send_time`: it sleeps interruptibly, has exited or has
// used the CPU for some time. A thread that the mount cannot see gets 100 ms from `send_time`.
Task<> WaitUntilReplyIsProcessed(pid_t thread, TimePoint send_time, TimePoint deadline);

// Waits until the visible `thread` has left the FUSE code that got its last reply, or until `has_next_request`.
Task<> WaitUntilEntryIsProcessed(pid_t thread, Function<bool()> has_next_request);

}  // namespace firn
