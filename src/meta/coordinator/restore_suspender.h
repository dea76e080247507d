#pragma once

#include <set>

#include "meta/coordinator/action_index.h"
#include "meta/coordinator/object_service.h"
#include "meta/coordinator/recall_tracker.h"

namespace firn::meta::hsm {

// Takes back the space that is reserved for restores whose copies are all on silent archive nodes or being
// recalled, so that other restores and writers can use it.
class RestoreSuspender {
 public:
  RestoreSuspender(ActionIndex& index, ObjectService& objects, RecallTracker& recalls)
      : index_(index), objects_(objects), recalls_(recalls) {}

  // Suspends some such restores if `is_space_short`. Returns all to the backlog once one of those nodes answers,
  // or one of those recalls ends.
  Task<> RunRound(bool is_space_short);

 private:
  void SuspendRestores();

  ActionIndex& index_;
  ObjectService& objects_;
  RecallTracker& recalls_;
  std::set<NodeId> awaited_nodes_;
};

}  // namespace firn::meta::hsm
