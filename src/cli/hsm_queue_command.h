#pragma once

#include <string>

#include <CLI/CLI.hpp>

#include "cli/output.h"
#include "proto/tiering.pb.h"

namespace firn {

void AddHsmQueueCommand(CLI::App& hsm, ExitStatus& exit_status);

// "none", "archive" or "restore".
const char* GetActionName(pb::ActionKind action);

// Sets object["path"], and also "path_base64" if `path` is not UTF-8.
void SetJsonPath(Json& object, const std::string& path);

// The description of `error`, or null for OK.
Json FormatErrorAsJson(ErrorCode error);

}  // namespace firn
