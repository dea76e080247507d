#pragma once

#include <sys/types.h>

#include <string_view>

#include "common/time.h"

// What /proc tells about the thread behind a request.
namespace firn {

// Whether a pending signal will kill the thread or asks it to end (SIGINT, SIGTERM). Also true if that is unknown.
bool HasTerminationSignal(pid_t thread);

// The same from the text of /proc/PID/status.
bool HasTerminationSignalInStatus(std::string_view status);

// An upper bound; Duration::max() if it is unknown.
Duration GetThreadAge(pid_t thread);

}  // namespace firn
