#pragma once

#include "cluster/config.h"
#include "control/job_output.h"
#include "rpc/network.h"

namespace firn {

// Lists, repacks or retires volumes on all archive nodes. An error of one node does not end the work of the others.
// With options.wait, it also waits for a node that is down. The progress is in live bytes of the queued volumes.
Task<> RunVolumeJob(Network& network, const ClusterConfig& config, pb::VolumeJobOptions options, JobOutput& output);

}  // namespace firn
