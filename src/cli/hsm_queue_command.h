#pragma once

#include <string>

#include <CLI/CLI.hpp>

#include "cli/output.h"
#include "proto/tiering.pb.h"

namespace firn {

void AddHsmQueueCommand(CLI::App& hsm, ExitStatus& exit_status);

// "none", "archive" or "restore".
const char* GetActionName(pb::ActionKind action);

}  // namespace firn
