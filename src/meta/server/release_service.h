#pragma once

#include <vector>

#include "meta/coordinator/coordinator.h"
#include "meta/server/leader_core.h"

namespace firn::meta {

// The checks that precede every release, whether a user or the tiering policy asks for it: the archive nodes confirm
// the copies, and no session has the file open or opens it while the entry is in the log.
class ReleaseService {
 public:
  using Checks = google::protobuf::RepeatedPtrField<pb::ReleaseCheck>;

  ReleaseService(LeaderCore& core, hsm::Coordinator& coordinator) : core_(core), coordinator_(coordinator) {}

  // Adds one check for each file of `request` to `output_checks`, and proposes `command`, which contains both.
  // `request_age` has already been spent on earlier deliveries of the request.
  Task<Result<LeaderCore::Applied>> CheckAndPropose(const pb::Hsm& request, Checks& output_checks, pb::Command& command,
                                                    Duration request_age = 0s);

  // Proposes `command`, which contains the archive request `request`. That skips clean files, so those of them that
  // have no copy left first stop being archived, and it fails for those of which no node confirms a copy.
  Task<Result<LeaderCore::Applied>> ProposeArchive(const pb::Hsm& request, pb::Command& command);

 private:
  Task<> WaitUntilClosed(const pb::Hsm& request, const std::vector<pb::ReleaseCheck>& checks, Duration timeout);

  LeaderCore& core_;
  hsm::Coordinator& coordinator_;
};

}  // namespace firn::meta
