#pragma once

#include <vector>

#include "cluster/config.h"
#include "rpc/method.h"

namespace firn {

// Sends requests to the leaders of shards, and follows leadership as it moves.
class ShardRouter {
 public:
  static constexpr Duration kDefaultAttemptTimeout = 1s;

  ShardRouter(Network& network, const ClusterConfig& config);

  // Repeats `request`, which must be idempotent, until a leader answers. At `deadline` it fails with UNAVAILABLE if
  // no attempt can have taken effect, and otherwise with TIMED_OUT. If an attempt may have taken effect before the
  // shard answered SESSION_EXPIRED, the detail of that error is 1. A long poll needs an `attempt_timeout` above
  // kLongPollDuration.
  template <typename Request, typename Response>
  Task<Result<Response>> Call(ShardId shard, Method<Request, Response> method,
                              const std::type_identity_t<Request>& request, TimePoint deadline,
                              Duration attempt_timeout = kDefaultAttemptTimeout) {
    if (!HasShard(shard)) co_return Status(pb::STALE, fmt::format("shard {} does not exist", shard));
    CallState call{.shard = shard, .deadline = deadline};
    while (true) {
      call.node = GetRoute(shard).leader;
      const Duration timeout = std::min(attempt_timeout, deadline - GetNow());
      Result<Response> result = co_await CallNode(network_, {call.node, shard}, method, request, timeout);
      if (result.ok()) co_return result;
      FIRN_CO_RETURN_IF_ERROR(co_await PrepareRetry(call, result.status()));
    }
  }

  bool HasShard(ShardId shard) const { return shard >= kFirstShard && shard - kFirstShard < routes_.size(); }

 private:
  struct Route {
    std::vector<NodeId> replicas;
    NodeId leader = 0;  // The node to try next.

    // Moves on to the next replica if `node` is the one to try.
    void SkipNode(NodeId node);
  };
  struct CallState {
    ShardId shard;
    TimePoint deadline;
    NodeId node = 0;
    int failure_count = 0;
    bool may_have_applied = false;
  };

  Route& GetRoute(ShardId shard) { return routes_[shard - kFirstShard]; }

  // Updates the route and backs off. Returns the call's final error if there is to be no further attempt.
  Task<Status> PrepareRetry(CallState& call, const Status& error);

  Network& network_;
  std::vector<Route> routes_;
};

}  // namespace firn
