#pragma once

#include "cluster/shard_router.h"
#include "control/job_output.h"

namespace firn {

// Runs a subcommand of `firn class` on `directory`. An error is the last event.
Task<> RunClassJob(ShardRouter& router, Fid directory, pb::ClassJob job, JobOutput& output);

}  // namespace firn
