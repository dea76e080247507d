#pragma once

#include <sys/types.h>

#include <string_view>

#include "common/time.h"
#include "io/task.h"

// What /proc tells about the thread behind a request.
namespace firn {

// Whether a pending signal will kill the thread or asks it to end (SIGINT, SIGTERM). Also true if that is unknown.
bool HasTerminationSignal(pid_t thread);

// The same from the text of /proc/PID/status.
bool HasTerminationSignalInStatus(std::string_view status);

// Whether the thread is blocked in a rename system call. False if that is unknown.
Task<bool> IsRenaming(pid_t thread);

// An upper bound; Duration::max() if it is unknown.
Duration GetThreadAge(pid_t thread);

}  // namespace firn
