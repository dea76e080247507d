#pragma once

#include "cluster/shard_router.h"
#include "control/job_output.h"

namespace firn {

// Runs one subcommand of `firn changelog`, and adds its ChangeLogEvents or its error to `output`.
Task<> RunChangeLogJob(ShardRouter& router, pb::ChangeLogJob job, JobOutput& output);

}  // namespace firn
