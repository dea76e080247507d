#pragma once

#include <sys/types.h>

#include "common/function.h"
#include "common/time.h"
#include "io/task.h"

namespace firn {

// Waits until `thread` has processed its last reply: it sleeps interruptibly, has exited or has
// used the CPU for some time.
Task<> WaitUntilReplyIsProcessed(pid_t thread, TimePoint deadline);

// Waits until `thread` has left the FUSE code that got its last reply, or until `has_next_request`.
Task<> WaitUntilEntryIsProcessed(pid_t thread, Function<bool()> has_next_request);

}  // namespace firn
