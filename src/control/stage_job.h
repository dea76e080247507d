#pragma once

#include "control/file_operation.h"

namespace firn {

// For `firn stage create`. `context` outlives the operation.
std::unique_ptr<FileOperation> CreateStageOperation(JobContext& context);

// For the other commands of `firn stage`. Only the superuser reaches the requests of other users.
Task<> RunStageJob(ShardRouter& router, pb::Credentials caller, pb::StageJobOptions options, JobOutput& output);

}  // namespace firn
