#include "meta/coordinator/action_waiters.h"

#include <algorithm>

#include "meta/batch_size.h"

namespace firn::meta::hsm {
namespace {

// Each outcome reads an inode.
constexpr int kMaxOutcomeCount = 512;

// A poll for many actions is not a blocked reader's. Collecting outcomes for a moment keeps the number of its polls,
// each of which costs time for every action, low.
constexpr int kBulkActionCount = 32;
constexpr Duration kBulkCollectionTime = 2ms;

}  // namespace

// Keeps a request's actions in the table for its own lifetime.
class ActionWaiters::Subscription {
 public:
  Subscription(ActionWaiters& table, const pb::WaitActionsRequest& request) : table_(table), request_(request) {
    for (const auto& action : request.actions()) table.subscribers_[action.fid()].push_back({&action, &action_ended_});
  }
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;
  ~Subscription() {
    for (const pb::ActionReference& action : request_.actions()) {
      const auto entry = table_.subscribers_.find(action.fid());
      entry->second.erase(std::ranges::find(entry->second, &action, &Subscriber::action));
      if (entry->second.empty()) table_.subscribers_.erase(entry);
    }
  }

  Notifier::Awaiter Wait(TimePoint deadline) { return action_ended_.Wait(deadline); }

 private:
  ActionWaiters& table_;
  const pb::WaitActionsRequest& request_;
  Notifier action_ended_;
};

Task<Result<pb::WaitActionsResponse>> ActionWaiters::Wait(const pb::WaitActionsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("actions", request.actions_size()));
  // Otherwise an action that this replica has not applied yet would look ended.
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  pb::WaitActionsResponse response = CollectOutcomes(request);
  if (response.outcomes().empty()) {
    Subscription subscription(*this, request);
    const bool has_ended = co_await subscription.Wait(GetNow() + kLongPollDuration);
    if (!has_ended) co_return response;
    if (request.actions_size() >= kBulkActionCount) co_await Sleep(kBulkCollectionTime);
    response = CollectOutcomes(request);
  }
  // A waiter that hears of the end must not find the earlier state in any client's cache.
  for (const pb::ActionOutcome& outcome : response.outcomes()) {
    pb::Lease lease;
    lease.set_fid(outcome.action().fid());
    lease.set_bits(pb::LEASE_ATTR | pb::LEASE_LAYOUT);
    co_await context_.WaitForRevocations(std::move(lease));
  }
  co_return response;
}

void ActionWaiters::HandleActionChange(Fid fid) {
  const auto entry = subscribers_.find(fid);
  if (entry == subscribers_.end()) return;
  for (const Subscriber& subscriber : entry->second) {
    if (!index_.IsPending(*subscriber.action)) subscriber.action_ended->NotifyAll();
  }
}

pb::WaitActionsResponse ActionWaiters::CollectOutcomes(const pb::WaitActionsRequest& request) const {
  pb::WaitActionsResponse response;
  for (const pb::ActionReference& action : request.actions()) {
    if (index_.IsPending(action)) continue;
    const std::optional<ErrorCode> error = GetOutcome(context_.GetState(), action);
    if (!error) continue;
    pb::ActionOutcome& outcome = *response.add_outcomes();
    *outcome.mutable_action() = action;
    outcome.set_error(*error);
    if (response.outcomes_size() == kMaxOutcomeCount) break;
  }
  return response;
}

}  // namespace firn::meta::hsm
