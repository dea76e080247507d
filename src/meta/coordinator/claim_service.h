#pragma once

#include "io/task_scope.h"
#include "meta/coordinator/action_index.h"
#include "meta/coordinator/action_waiters.h"
#include "meta/coordinator/recall_tracker.h"
#include "meta/leader_context.h"

namespace firn::meta::hsm {

// A shard's queues for one term: answers the movers, expires their claims and reports the demand to the scheduler.
// cluster/hsm_methods.h gives the contracts of the methods.
class ClaimService {
 public:
  explicit ClaimService(LeaderContext& context);

  // Reads the action record of `fid` again.
  void RefreshAction(Fid fid);
  size_t AdmitRestores(size_t max_count, pb::Overtaking overtaking);

  Task<Result<pb::ClaimResponse>> ClaimRestores(NodeId mover, const pb::ClaimRestoresRequest& request);
  Task<Result<pb::ClaimResponse>> ClaimArchives(NodeId mover, const pb::ClaimArchivesRequest& request);
  Task<Result<pb::AttemptList>> Renew(const pb::AttemptList& request);
  Task<Result<pb::Empty>> Complete(pb::CompletionList request);
  Task<Result<pb::Layout>> GetClaimedLayout(const pb::GetClaimedLayoutRequest& request);

  // A new leader loads the index in the background.
  bool IsIndexComplete() const { return is_index_complete_; }
  ActionIndex& index() { return index_; }
  ActionWaiters& waiters() { return waiters_; }
  RecallTracker& GetRecalls() { return recalls_; }

 private:
  Task<Result<pb::ClaimResponse>> ExecuteClaim(NodeId mover, pb::ClaimCommand taken);
  Task<> LoadActions();
  Task<> RunTimers();
  Task<> ReportDemand();
  Task<> FailUnreadableRestores(const pb::DemandReport& report);

  LeaderContext& context_;
  ActionIndex index_;
  bool is_index_complete_ = false;
  ActionWaiters waiters_;
  Notifier index_changed_;
  RecallTracker recalls_{context_, index_, index_changed_};
  bool is_large_swap_running_ = false;
  Notifier large_swap_ended_;
  TaskScope tasks_;
};

}  // namespace firn::meta::hsm
