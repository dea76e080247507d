#pragma once

#include <set>

#include "meta/coordinator/action_index.h"
#include "meta/coordinator/object_service.h"

namespace firn::meta::hsm {

// Takes back the space that is reserved for restores whose copies are all on silent archive nodes, so that other
// restores and writers can use it.
class RestoreSuspender {
 public:
  RestoreSuspender(ActionIndex& index, ObjectService& objects) : index_(index), objects_(objects) {}

  // Suspends some such restores if `is_space_short`. Returns all to the backlog once one of those nodes answers.
  Task<> RunRound(bool is_space_short);

 private:
  void SuspendRestores();

  ActionIndex& index_;
  ObjectService& objects_;
  std::set<NodeId> awaited_nodes_;
};

}  // namespace firn::meta::hsm
