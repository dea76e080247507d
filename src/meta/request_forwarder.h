#pragma once

#include <map>
#include <string>

#include "cluster/map_methods.h"
#include "rpc/server.h"

namespace firn::meta {

// Both ends of a forwarded request, on one reactor. A follower passes the request of a caller that cannot reach the
// leader on, with the identity in that caller's certificate. The leader checks that identity, not the follower's.
class RequestForwarder {
 public:
  // Returns the leader of a group as this node's replica knows it, or 0.
  using LeaderFinder = Function<NodeId(ShardId group)>;

  RequestForwarder(Network& network, LeaderFinder find_leader);

  // Lets followers forward `method`. `handler` is as for RpcServer::Register.
  template <typename Request, typename Response, typename Handler>
  void Register(Method<Request, Response> method, Handler handler) {
    handlers_[method.id] = [method, handler](const CallContext& context, const std::string& payload) {
      return RunHandler(method, handler, context, payload);
    };
  }

 private:
  using Outcome = Result<pb::ForwardResponse>;

  template <typename Request, typename Response, typename Handler>
  static Task<Outcome> RunHandler(Method<Request, Response> method, Handler handler, CallContext context,
                                  const std::string& payload) {
    Request request;
    FIRN_CO_RETURN_IF_ERROR(DecodeRequest(method, context, payload, request));
    const Result<Response> response = co_await handler(context, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    pb::ForwardResponse forwarded;
    response->SerializeToString(forwarded.mutable_payload());
    co_return forwarded;
  }

  Task<Outcome> ForwardRequest(const CallContext& context, pb::ForwardRequest& request);
  Task<> CallLeader(ShardId group, const pb::ForwardRequest& request, Future<Outcome> outcome);
  Task<Outcome> ServeRequest(const CallContext& context, const pb::ForwardRequest& request);

  Network& network_;
  LeaderFinder find_leader_;
  std::map<MethodId, Function<Task<Outcome>(const CallContext&, const std::string&)>> handlers_;
  RpcServer server_;
};

}  // namespace firn::meta
