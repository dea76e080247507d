#pragma once

#include "client/client.h"
#include "control/job_output.h"

namespace firn {

// Runs `firn quota`, for which `directory` is the project. A report has a quota event for each account that `caller`
// may see: the caller's user and groups, and the projects that the caller can reach. The superuser sees all.
Task<> RunQuotaJob(Client& client, Caller caller, Fid directory, pb::QuotaJobOptions options, JobOutput& output);

}  // namespace firn
