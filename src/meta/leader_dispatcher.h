#pragma once

#include <functional>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "cluster/response_trailer.h"
#include "io/future.h"
#include "meta/leader_context.h"
#include "meta/request_forwarder.h"
#include "meta/server/read_confirmer.h"
#include "rpc/server.h"

namespace firn::meta {

// Routes one reactor's requests to the `Target` of the shard that each names, while this node leads that shard.
template <typename Target>
class LeaderDispatcher {
 public:
  // A leading shard's component, and the scope that ends with its term.
  struct Route {
    Target* target;
    TaskScope* term_tasks;
    ReadConfirmer* read_confirmer = nullptr;      // If set, it may delay the reply.
    bool is_user_read = false;                    // See ReadConfirmer::BeginUserRead.
    const ShardState* witnessed_state = nullptr;  // If set, the response carries its position.
    LeaderContext* leader = nullptr;              // Only RegisterQuery needs it.
  };
  // Fails with NOT_LEADER if this node does not lead the shard `context.reactor_key`.
  using RouteFinder = std::function<Result<Route>(const CallContext& context)>;

  LeaderDispatcher(RpcServer& server, RequestForwarder& forwarder, RouteFinder find_route)
      : server_(server), forwarder_(forwarder), find_route_(std::move(find_route)) {}

  // `handler` is callable as Task<Result<Response>>(Target&, const CallContext&, Request&), for example a member
  // function. If the term ends first, the handler is cancelled and the caller gets TIMED_OUT.
  template <typename Request, typename Response, typename Handler>
  void Register(Method<Request, Response> method, Handler handler) {
    const auto dispatch = [find_route = find_route_, handler](const CallContext& context, Request& request) {
      return Dispatch<Response>(find_route(context), handler, context, request);
    };
    server_.Register(method, dispatch);
    forwarder_.Register(method, dispatch);
  }

  // As Register, for a method whose response can show a user whether a mutation has been applied.
  template <typename Request, typename Response, typename Handler>
  void RegisterQuery(Method<Request, Response> method, Handler handler) {
    Register(method, Query<Handler>{handler});
  }

 private:
  template <typename Handler>
  struct Query {
    Handler handler;
  };

  template <typename Response, typename Handler, typename Request>
  static Task<Result<Response>> Invoke(const Route& route, Handler& handler, CallContext& context, Request& request) {
    return std::invoke(handler, *route.target, context, request);
  }

  template <typename Response, typename Handler, typename Request>
  static Task<Result<Response>> Invoke(const Route& route, Query<Handler>& query, CallContext& context,
                                       Request& request) {
    FIRN_CO_RETURN_IF_ERROR(co_await route.leader->WaitForLateProposals());
    co_return co_await Invoke<Response>(route, query.handler, context, request);
  }

  template <typename Response, typename Handler, typename Request>
  static Task<Result<Response>> Dispatch(Result<Route> route, Handler handler, CallContext context, Request& request) {
    if (!route.ok()) co_return route.status();
    Future<Result<Response>> future;
    route->term_tasks->Spawn(RunInTerm(*route, handler, context, std::move(request), future));
    co_return co_await future.Take();
  }

  template <typename Response, typename Handler, typename Request>
  static Task<> RunInTerm(Route route, Handler handler, CallContext context, Request request,
                          Future<Result<Response>> future) {
    const absl::Cleanup report_cancellation = [&future] {
      if (future.IsReady()) return;
      future.Set(Status(pb::TIMED_OUT, "the leader's term ended during the request", ShardRouter::kTermEnded));
    };
    // Only the end of the term cancels the handler, and that destroys the confirmer too.
    if (route.is_user_read) route.read_confirmer->BeginUserRead();
    Result<Response> response = co_await Invoke<Response>(route, handler, context, request);
    if (route.is_user_read) route.read_confirmer->EndUserRead();
    if (route.witnessed_state != nullptr && response.ok())
      AppendPosition(route.witnessed_state->header().history().position(), *response);
    if (route.read_confirmer != nullptr && route.read_confirmer->MustDelayReplies())
      co_await route.read_confirmer->WaitForConfirmation();
    future.Set(std::move(response));
  }

  RpcServer& server_;
  RequestForwarder& forwarder_;
  RouteFinder find_route_;
};

}  // namespace firn::meta
