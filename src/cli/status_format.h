#pragma once

#include "cli/output.h"
#include "proto/admin.pb.h"

namespace firn {

// The totals cover the shards and nodes that have answered. See `firn status --help` for the fields.
Json FormatStatusAsJson(const pb::StatusReport& report);

void PrintStatusAsText(const pb::StatusReport& report);

}  // namespace firn
