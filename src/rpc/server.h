#pragma once

#include <utility>
#include <vector>

#include "io/task_scope.h"
#include "rpc/method.h"

namespace firn {

// Fails if the caller's role may not call `method`, or if `payload` is malformed.
template <typename Request, typename Response>
Status DecodeRequest(Method<Request, Response> method, const CallContext& context, std::string_view payload,
                     Request& request) {
  if ((method.allowed_roles & context.role) == 0) {
    return {pb::NOT_PERMITTED, fmt::format("the caller's role may not call {}", method.name)};
  }
  if (request.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return {};
  return {pb::INVALID_ARGUMENT, fmt::format("malformed {} request", method.name)};
}

// Checks roles, decodes requests and runs each handler as a task. Destroying the server unregisters its methods and
// cancels the handlers in progress, so declare it after the members that they use.
class RpcServer {
 public:
  explicit RpcServer(Network& network) : network_(network) {}
  ~RpcServer() {
    for (MethodId method : methods_) network_.SetHandler(method, nullptr);
  }

  // `handler` is callable as Task<Result<Response>>(const CallContext&, Request&). Both arguments outlive the task.
  template <typename Request, typename Response, typename Handler>
  void Register(Method<Request, Response> method, Handler handler) {
    RegisterDecoder(
        method, [this, method, handler](const CallContext& context, Request& request, Network::Responder responder) {
          tasks_.Spawn(RunHandler(method, handler, context, std::move(request), std::move(responder)));
        });
  }

  // For Network::Send. `handler` is callable as void(const CallContext&, Request&).
  template <typename Request, typename Response, typename Handler>
  void RegisterOneWay(Method<Request, Response> method, Handler handler) {
    RegisterDecoder(method, [handler](const CallContext& context, Request& request, Network::Responder /*responder*/) {
      handler(context, request);
    });
  }

 private:
  template <typename Request, typename Response, typename Consumer>
  void RegisterDecoder(Method<Request, Response> method, Consumer consumer) {
    methods_.push_back(method.id);
    network_.SetHandler(method.id, [method, consumer](const CallContext& context, std::string_view payload,
                                                      Network::Responder responder) {
      Request request;
      if (const Status status = DecodeRequest(method, context, payload, request); !status.ok()) {
        responder(status, nullptr);
      } else {
        consumer(context, request, std::move(responder));
      }
    });
  }

  template <typename Response, typename Handler, typename Request>
  Task<> RunHandler(Method<Request, Response> method, Handler handler, CallContext context, Request request,
                    Network::Responder responder) {
    const RequestTimer timer(network_);
    const Result<Response> result = co_await handler(context, request);
    timer.RecordEnd(RequestObserver::Side::kServer, method, result.code());
    responder(result.status(), result.ok() ? &*result : nullptr);
  }

  Network& network_;
  std::vector<MethodId> methods_;
  TaskScope tasks_;
};

}  // namespace firn
