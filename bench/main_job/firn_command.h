#pragma once

#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "common/result.h"
#include "cost_meter.h"
#include "options.h"

namespace firn::campaign {

// Runs `firn` and returns its standard output. Fails unless it exits with 0. Its standard error is inherited.
Result<std::string> RunFirn(const Options& options, std::vector<std::string> arguments);

// Runs `firn` and parses its standard output as a sequence of JSON objects, of which there must be at least one.
Result<std::vector<nlohmann::json>> QueryFirn(const Options& options, std::vector<std::string> arguments);

enum class DriveSpeed : uint8_t {
  kUnthrottled,  // For the setup: archiving moves four times the bytes of the restore.
  kConfigured,
};

// Starts or restarts the cluster in options.cluster_directory. Returns its mount points.
Result<std::vector<std::string>> StartCluster(const Options& options, DriveSpeed speed);
Status StopCluster(const Options& options);

// The running processes of the cluster in options.cluster_directory. Empty if there is none.
Result<std::vector<MeteredProcess>> ListClusterProcesses(const Options& options);

}  // namespace firn::campaign
