#include "client/action_waiter.h"

#include <absl/container/flat_hash_map.h>

#include "cluster/meta_methods.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr Duration kBatchingDelay = 2ms;

// A request returns when one of its actions ends. Pausing in proportion to its size bounds the load on the shard.
constexpr Duration kPausePerAction = 50us;

}  // namespace

Task<Status> ActionWaiter::Wait(Fid fid, uint64_t action_id, TimePoint deadline) {
  FIRN_CO_RETURN_IF_ERROR(co_await router_.FindShard(GetShard(fid), deadline));
  const auto subscription = std::make_shared<Subscription>(fid, action_id);
  Enqueue(GetShard(fid), subscription);
  co_await subscription->ended.Wait(deadline);
  co_return subscription->outcome.value_or(pb::TIMED_OUT);
}

void ActionWaiter::Enqueue(ShardId shard, std::weak_ptr<Subscription> subscription) {
  Batch& queue = queues_[shard];
  queue.push_back(std::move(subscription));
  if (queue.size() == 1) tasks_.Spawn(DispatchQueue(shard));
}

Task<> ActionWaiter::DispatchQueue(ShardId shard) {
  co_await Sleep(kBatchingDelay);
  const Batch queue = std::exchange(queues_[shard], {});
  for (auto start = queue.begin(); start != queue.end();) {
    const auto end = start + std::min<ptrdiff_t>(kMaxBatchSize, queue.end() - start);
    tasks_.Spawn(PollBatch(shard, Batch(std::exchange(start, end), end)));
  }
}

Task<> ActionWaiter::PollBatch(ShardId shard, Batch batch) {
  pb::WaitActionsRequest request;
  for (const auto& entry : batch) {
    const std::shared_ptr<Subscription> subscription = entry.lock();
    if (!subscription) continue;
    pb::ActionReference& action = *request.add_actions();
    action.set_fid(subscription->fid);
    action.set_action_id(subscription->action_id);
  }
  if (request.actions().empty()) co_return;

  const auto response =
      co_await router_.Call(shard, methods::kWaitActions, request, GetNow() + kRequestTimeout, 2 * kLongPollDuration);
  if (response.ok()) {
    absl::flat_hash_map<std::pair<Fid, uint64_t>, ErrorCode> outcomes;
    for (const pb::ActionOutcome& outcome : response->outcomes()) {
      outcomes[{outcome.action().fid(), outcome.action().action_id()}] = outcome.error();
    }
    std::erase_if(batch, [&](const auto& entry) {
      const std::shared_ptr<Subscription> subscription = entry.lock();
      if (!subscription) return true;
      const auto outcome = outcomes.find(std::pair(subscription->fid, subscription->action_id));
      if (outcome == outcomes.end()) return false;
      subscription->outcome = outcome->second;
      subscription->ended.NotifyAll();
      return true;
    });
  }
  co_await Sleep(response.ok() ? kPausePerAction * static_cast<int>(batch.size()) : kForegroundRetryDelay);
  for (auto& entry : batch) Enqueue(shard, std::move(entry));
}

}  // namespace firn
