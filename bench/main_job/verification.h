#pragma once

#include <cstdint>

#include "common/result.h"
#include "findings.h"
#include "host_group.h"
#include "model.h"
#include "mount_set.h"

namespace firn::campaign {

struct VerificationResult {
  uint64_t file_count = 0;
  uint64_t byte_count = 0;
  uint64_t unknown_outcome_count = 0;
};

// Decides each unknown outcome by its witness, then compares `model` with the listing of every directory on every
// mount, and with the attributes and all bytes of every file on one mount each. Differences go to `findings`.
// Of several hosts, each lists every directory on one mount, and checks the files of the previous host.
Result<VerificationResult> VerifyNamespace(const Options& options, HostGroup& hosts, Model& model,
                                           const MountSet& mounts, Findings& findings);

}  // namespace firn::campaign
