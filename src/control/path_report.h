#pragma once

#include "client/client.h"
#include "control/job_output.h"

namespace firn {

// Adds a FilePaths event for each FID of `query`, in order, with the paths that `caller` may learn.
Task<> ReportPaths(Client& client, Caller caller, pb::PathQuery query, JobOutput& output);

}  // namespace firn
