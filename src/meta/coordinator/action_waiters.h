#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "io/notifier.h"
#include "meta/coordinator/action_index.h"
#include "meta/leader_context.h"

namespace firn::meta::hsm {

// The table of clients that wait for actions. A subscription holds no lock, and lasts for one long poll.
class ActionWaiters {
 public:
  ActionWaiters(LeaderContext& context, const ActionIndex& index) : context_(context), index_(index) {}

  Task<Result<pb::WaitActionsResponse>> Wait(const pb::WaitActionsRequest& request);

  // Call after the index has been updated for `fid`.
  void HandleActionChange(Fid fid);

 private:
  class Subscription;
  struct Subscriber {
    const pb::ActionReference* action;
    Notifier* action_ended;
  };

  pb::WaitActionsResponse CollectOutcomes(const pb::WaitActionsRequest& request) const;

  LeaderContext& context_;
  const ActionIndex& index_;
  absl::flat_hash_map<Fid, absl::InlinedVector<Subscriber, 1>> subscribers_;
};

}  // namespace firn::meta::hsm
