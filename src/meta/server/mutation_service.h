#pragma once

#include <map>
#include <utility>

#include "meta/lease/outdated_page_waiter.h"
#include "meta/namespace/plan.h"
#include "meta/server/import_guard.h"
#include "meta/server/pending_targets.h"
#include "meta/server/removal_precheck.h"
#include "meta/server/shared_transactions.h"
#include "meta/server/tiering_service.h"
#include "meta/server/transaction_coordinator.h"

namespace firn::meta {

// Turns a client's mutation into a log entry or a transaction, and answers once no cache contradicts the result.
class MutationService {
 public:
  MutationService(LeaderCore& core, TransactionCoordinator& transactions, ReleaseService& releases,
                  TieringService& tiering);

  Task<Result<pb::MutateResponse>> Mutate(const CallContext& context, pb::MutateRequest& request);

  RemovalPrecheck& GetRemovals() { return removals_; }

 private:
  using RequestKey = std::pair<uint64_t, uint64_t>;  // Session id and request id.

  bool HasExpired(const CallContext& context, const pb::MutateRequest& request) const;
  // Makes a client that is alive repeat its request.
  pb::MutateResponse MakeRejection(bool is_overtaken) const;
  uint64_t GetMaxInlineFileSize() const;
  Status ValidateRequest(const pb::MutateRequest& request) const;
  // For a change of the content or the attributes of `fid`; see pb::WriteMode.
  Task<Result<LeaderCore::Applied>> RecallAndExecute(Fid fid, pb::Command& command, uint32_t age_ms,
                                                     TimePoint start_time);
  // See SessionTable::CheckConflictingUses. Any other change follows an open for writing.
  Result<std::optional<TimePoint>> CheckTruncationByPath(const pb::MutateCommand& command, TimePoint start_time);
  void RecordAppendAsRead(uint64_t session_id, Fid fid);
  Task<Result<LeaderCore::Applied>> ExecuteWritePart(pb::Command& command, uint32_t age_ms);
  Task<Result<LeaderCore::Applied>> ReplaceAnyTarget(pb::Command& command, uint32_t age_ms);
  Task<Result<LeaderCore::Applied>> Execute(pb::Command& command, uint32_t age_ms);
  Task<Status> WaitForParent(Fid parent);
  Task<Result<LeaderCore::Applied>> RunTransaction(pb::Command& command, const pb::MoveTicket& ticket);
  Result<Plan> MakePlan(const pb::MutateCommand& command) const;

  // For work that precedes the log entry: a transaction, or the checks of a release. A client repeats a slow request,
  // and the repeat should wait for the result instead of doing that work again.
  Task<Result<LeaderCore::Applied>> RunOneAttemptAtATime(pb::Command& command,
                                                         Task<Result<LeaderCore::Applied>> attempt);

  Task<> WatchDiskSpace();

  LeaderCore& core_;
  TransactionCoordinator& transactions_;
  ReleaseService& releases_;
  TieringService& tiering_;
  ImportGuard imports_{core_.GetRouter().GetMapClient()};
  std::map<RequestKey, Notifier> running_attempts_;
  PendingTargets pending_targets_;
  RemovalPrecheck removals_{core_};
  SharedTransactions shared_transactions_{core_};
  bool is_disk_accepting_inline_data_ = false;
  OutdatedPageWaiter outdated_pages_{core_.GetSessions()};
  TaskScope tasks_;
};

}  // namespace firn::meta
