#pragma once

#include <sys/types.h>

#include "common/result.h"

// What the mount may learn about its callers. See journal/untraceable-callers.md.
namespace firn {

// Fails unless the thread ids of requests name the same threads in /proc.
Status CheckProcFileSystem();

// Whether CanTrace holds for every caller. Logs the effects if it does not.
bool CanTraceAllCallers();
// Whether the mount may attach to `thread`, which must be waiting for a reply, and read its system calls.
bool CanTrace(pid_t thread);

}  // namespace firn
