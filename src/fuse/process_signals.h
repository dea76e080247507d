#pragma once

#include <sys/types.h>

#include <string_view>

namespace firn {

// Whether a pending signal will kill the thread or asks it to end (SIGINT, SIGTERM). Also true if that is unknown.
bool HasTerminationSignal(pid_t thread);

// The same from the text of /proc/PID/status.
bool HasTerminationSignalInStatus(std::string_view status);

}  // namespace firn
