#include "meta/request_forwarder.h"

#include <algorithm>

#include "cluster/shard_router.h"

namespace firn::meta {
namespace {

// How often a waiting request checks whether its destination has been replaced.
constexpr Duration kLeaderCheckInterval = 100ms;
constexpr Duration kMaxReplyMargin = 100ms;

// The follower times out before its caller, which would otherwise take the follower for unreachable.
Duration SubtractReplyMargin(uint32_t timeout_ms) {
  const Duration timeout = std::chrono::milliseconds(timeout_ms);
  return timeout - std::min(kMaxReplyMargin, timeout / 10);
}

}  // namespace

RequestForwarder::RequestForwarder(Network& network, LeaderFinder find_leader)
    : network_(network), find_leader_(std::move(find_leader)), server_(network) {
  server_.Register(methods::kForward, std::bind_front(&RequestForwarder::ForwardRequest, this));
  server_.Register(methods::kServeForwarded, std::bind_front(&RequestForwarder::ServeRequest, this));
  server_.Register(methods::kServeForwardedClient, std::bind_front(&RequestForwarder::ServeRequest, this));
}

Task<RequestForwarder::Outcome> RequestForwarder::ForwardRequest(const CallContext& context,
                                                                 pb::ForwardRequest& request) {
  const ShardId group = context.reactor_key;
  if (const NodeId leader = find_leader_(group); leader == 0 || leader != request.leader()) {
    co_return Status(pb::NOT_LEADER, {}, leader);
  }
  request.set_caller_role(context.role);
  request.set_caller_node(context.node);
  const Future<Outcome> future;
  TaskScope call;
  call.Spawn(CallLeader(group, request, future));
  while (true) {
    if (std::optional<Outcome> outcome = co_await future.TakeUntil(GetNow() + kLeaderCheckInterval)) {
      co_return *std::move(outcome);
    }
    if (find_leader_(group) != request.leader()) {
      co_return Status(pb::TIMED_OUT, "the leader changed during the request", ShardRouter::kTermEnded);
    }
  }
}

Task<> RequestForwarder::CallLeader(ShardId group, const pb::ForwardRequest& request, Future<Outcome> outcome) {
  auto method = request.caller_role() == kClientRole ? methods::kServeForwardedClient : methods::kServeForwarded;
  for (const MethodKind kind : {MethodKind::kQueueable, MethodKind::kLongPoll}) {
    if (request.kind() == static_cast<uint32_t>(kind)) method.kind = kind;
  }
  Outcome response =
      co_await CallNode(network_, {request.leader(), group}, method, request, SubtractReplyMargin(request.timeout_ms()),
                        SubtractReplyMargin(request.max_timeout_ms()));
  // To the caller, UNREACHABLE and a plain TIMED_OUT would describe this follower.
  if (response.code() == pb::UNREACHABLE) response = Status(pb::UNAVAILABLE, response.status().message());
  if (response.code() == pb::TIMED_OUT) {
    response = Status(pb::TIMED_OUT, response.status().message(), ShardRouter::kTermEnded);
  }
  outcome.Set(std::move(response));
}

Task<RequestForwarder::Outcome> RequestForwarder::ServeRequest(const CallContext& context,
                                                               const pb::ForwardRequest& request) {
  const auto handler = std::in_range<MethodId>(request.method()) ? handlers_.find(request.method()) : handlers_.end();
  if (handler == handlers_.end()) {
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("method {} is not a method of a leader", request.method()));
  }
  const CallContext caller{.role = static_cast<Role>(request.caller_role()),
                           .node = request.caller_node(),
                           .reactor_key = context.reactor_key,
                           .queue_time = context.queue_time};
  co_return co_await handler->second(caller, request.payload());
}

}  // namespace firn::meta
