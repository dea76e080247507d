#pragma once

#include <string>
#include <vector>

#include "backend/blocking_calls.h"
#include "common/result.h"

namespace firn {

struct ChildProcessOptions {
  std::vector<std::string> arguments;          // The first is the program's path.
  std::vector<std::string> added_environment;  // NAME=VALUE
  Duration timeout{};
};

struct ChildProcessResult {
  int exit_status = 0;
  std::string output;
  std::string error_output;  // Only its end.
};

// Runs a program in a process group of its own, and blocks until it exits. Kills that group and fails after the
// timeout, a cancellation, or more than `max_output_size` bytes of output. Also fails if a signal ends the program.
// The program is killed if this process dies.
Result<ChildProcessResult> RunChildProcess(const ChildProcessOptions& options, size_t max_output_size,
                                           const CancellationFlag& is_cancelled);

}  // namespace firn
