// Each file belongs to the model of one host at a time, and only that host names it in calls.
#pragma once

#include "host_group.h"
#include "model.h"

namespace firn::campaign {

// Ends a phase. Gives the files and removed names of `model` to the next host and takes those of the previous
// one, so that each host checks what another has changed.
Status HandOverFiles(const Options& options, HostGroup& hosts, Model& model);

// Adds the files that all other hosts have taken in the last phase, which was a handover.
Status AddFilesOfOtherHosts(const Options& options, const HostGroup& hosts, Model& model);

}  // namespace firn::campaign
