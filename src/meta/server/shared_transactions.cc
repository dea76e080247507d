#include "meta/server/shared_transactions.h"

#include <sys/stat.h>

#include <vector>

#include <absl/cleanup/cleanup.h>

#include "common/permissions.h"

namespace firn::meta {
namespace {

bool IsReading(const pb::Step& step) {
  return step.has_update_partition() &&
         step.update_partition().update().change_case() == pb::UpdateDirectory::CHANGE_NOT_SET;
}

// Whether a repeat right after a success would succeed too, and leave the same state.
bool IsIdempotent(const pb::Step& step) {
  return IsReading(step) || step.update_partition().update().has_set_attributes();
}

// Equal for requests that have the same result in the same state. No check of the superuser depends on a group.
std::string MakeSignature(const pb::MutateCommand& command) {
  pb::MutateCommand request;
  if (!IsSuperuser(command.caller())) *request.mutable_caller() = command.caller();
  *request.mutable_steps() = command.steps();
  return request.SerializeAsString();
}

}  // namespace

Fid SharedTransactions::GetDirectory(const Steps& steps) {
  const pb::Step::RemoveEntry& removal = steps[0].remove_entry();  // A rename begins with one too.
  const bool is_rmdir = removal.is_deletion() && S_ISDIR(removal.entry().type());
  return is_rmdir ? removal.entry().fid() : steps[0].update_partition().update().fid();
}

Task<Result<LeaderCore::Applied>> SharedTransactions::Run(pb::Command& command,
                                                          Task<Result<LeaderCore::Applied>> transaction) {
  const Fid directory = GetDirectory(command.mutate().steps());
  const bool is_idempotent = IsIdempotent(command.mutate().steps(0));
  const auto own = std::make_shared<Waiter>(Waiter{.signature = MakeSignature(command.mutate())});
  {
    const TimePoint deadline = std::min(GetNow() + kRequestTimeout, GetCallerDeadline(command));
    const auto position = waiters_.emplace(directory, own);
    const absl::Cleanup end_wait = [&] { waiters_.erase(position); };
    while (!own->shared && running_transactions_.contains(directory)) {
      if (!co_await running_transactions_[directory].Wait(deadline))
        co_return Status(pb::UNAVAILABLE, "earlier transactions on the directory have not ended");
    }
  }
  if (own->shared) co_return co_await AdoptResult(command, *std::move(own->shared));

  running_transactions_.try_emplace(directory);
  const absl::Cleanup end_transaction = [&] { running_transactions_.erase(directory); };
  std::vector<std::shared_ptr<Waiter>> equal_waiters;
  for (auto [waiter, end] = waiters_.equal_range(directory); waiter != end; ++waiter) {
    if (!waiter->second->shared && waiter->second->signature == own->signature) equal_waiters.push_back(waiter->second);
  }
  Result<LeaderCore::Applied> applied = co_await transaction;
  // A replayed result can be older than the other requests. A failed check has changed nothing.
  if (applied.ok() && !applied->result.is_replay() && (is_idempotent || applied->result.error() != pb::OK)) {
    for (const std::shared_ptr<Waiter>& waiter : equal_waiters) waiter->shared = *applied;
  }
  co_return applied;
}

// The result of a change is logged as this request's reply, so that a delayed repeat of the request does nothing.
Task<Result<LeaderCore::Applied>> SharedTransactions::AdoptResult(pb::Command& command, LeaderCore::Applied shared) {
  pb::MutateCommand& mutate = *command.mutable_mutate();
  if (IsReading(mutate.steps(0))) co_return shared;
  mutate.clear_steps();
  mutate.set_error(shared.result.error());
  if (shared.result.mutate().has_attributes())
    *mutate.mutable_check_results()->mutable_attributes() = shared.result.mutate().attributes();
  co_await PendingChange::WaitUntilVisible(shared.change);
  co_return co_await core_.Propose(command, GetNow() + kRequestTimeout);
}

}  // namespace firn::meta
