#pragma once

#include <array>
#include <string>

#include "meta/leader_context.h"
#include "meta/state/policy_index.h"

namespace firn::meta {

// Finds the files that a leader whose wall clock was ahead has put far into the future of the policy's queues, and
// moves them to the present. They would otherwise be neither archived nor released until that time.
class PolicyTimeCorrector {
 public:
  explicit PolicyTimeCorrector(LeaderContext& context);

 private:
  Task<> Run();
  // Examines one page of `queue`. Returns whether it has corrected a file.
  Task<bool> CorrectPage(uint8_t queue);

  LeaderContext& context_;
  std::array<std::string, kPinQueue> cursors_;  // Pinned files have keys in the future too, and must be passed.
  TaskScope tasks_;
};

}  // namespace firn::meta
