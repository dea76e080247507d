#pragma once

#include "client/client.h"
#include "control/job_output.h"

namespace firn {

struct ClusterJobContext {
  Client& client;
  Network& network;
  const ClusterConfig& config;
  JobOutput& output;
};

// Runs any job that takes no targets: status, fsck, the queue, paths, quotas or volumes. `directory` is the one on
// which the command has started the job. Notifies the reader of `context.output` at the end.
Task<> RunClusterJob(ClusterJobContext context, Caller caller, Fid directory, pb::JobOptions options);

}  // namespace firn
