#pragma once

#include "client/client.h"
#include "control/job_output.h"

namespace firn {

// Writes a queue_entry event for each archive and restore request that `caller` may see: the caller's own, and those
// of files that the caller could find by listing directories. Running requests come first.
Task<> ReportQueue(Client& client, const ClusterConfig& config, Caller caller, JobOutput& output);

}  // namespace firn
