#pragma once

#include <string>
#include <vector>

#include "cli/output.h"
#include "proto/meta_admin.pb.h"

namespace firn {

Json FormatMaintenanceAsJson(const pb::MaintenanceSettings& settings);

// A row for PrintTable for each setting that differs from its default.
std::vector<std::vector<std::string>> ListMaintenanceRows(const pb::MaintenanceSettings& settings);

}  // namespace firn
