#pragma once

#include "client/client.h"
#include "control/job_output.h"

namespace firn {

// Writes a queue_entry event for each archive and restore request that `caller` may see: the caller's own, and those
// of files that the caller could find by listing directories. Running requests come first. A summary has queue_total
// events instead, for the caller's own requests. The memory does not grow with the number of queued requests.
Task<> ReportQueue(Client& client, const ClusterConfig& config, Caller caller, pb::QueueJobOptions options,
                   JobOutput& output);

pb::QueueState GetQueueState(const pb::HsmFileStatus& status);

}  // namespace firn
