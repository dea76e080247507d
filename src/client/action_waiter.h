#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/shard_router.h"
#include "io/task_scope.h"

namespace firn {

// Waits for archive and restore actions. All waits on one shard share batched WaitActions requests.
class ActionWaiter {
 public:
  explicit ActionWaiter(ShardRouter& router) : router_(router) {}

  // Returns the action's outcome, or TIMED_OUT at `deadline`. Outlasts any failure of the shard.
  Task<Status> Wait(Fid fid, uint64_t action_id, TimePoint deadline);

 private:
  struct Subscription {
    Fid fid = 0;
    uint64_t action_id = 0;
    std::optional<ErrorCode> outcome;
    Notifier ended;
  };
  // A subscription lapses with the task that waits for it.
  using Batch = std::vector<std::weak_ptr<Subscription>>;

  void Enqueue(ShardId shard, std::weak_ptr<Subscription> subscription);
  Task<> DispatchQueue(ShardId shard);
  Task<> PollBatch(ShardId shard, Batch batch);

  ShardRouter& router_;
  std::map<ShardId, Batch> queues_;  // Subscriptions that are in no outstanding request.
  TaskScope tasks_;
};

}  // namespace firn
