#pragma once

#include <string>

#include "cli/output.h"
#include "proto/control.pb.h"

namespace firn {

// The object that `firn hsm state --json` prints.
Json FormatFileState(const std::string& path, const pb::Attributes& state, const pb::HsmFileStatus& status);

// Each prints one line for the `state` of `event`.
void PrintStateAsJson(const std::string& path, const pb::FileEvent& event);
void PrintStateAsText(const std::string& path, const pb::FileEvent& event);
void PrintFlags(const std::string& path, const pb::FileEvent& event);

}  // namespace firn
