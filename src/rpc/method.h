#pragma once

#include <algorithm>
#include <string_view>
#include <type_traits>

#include "io/future.h"
#include "rpc/network.h"

namespace firn {

// A remote method. Ids are part of the wire format, in ranges: 1xx Raft, 2xx metadata, 3xx coordinator, 4xx data
// nodes, 5xx archive nodes, 6xx movers, 7xx the cluster map.
template <typename RequestType, typename ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;

  MethodId id;
  std::string_view name;
  uint32_t allowed_roles;  // Bits of Role.
  MethodKind kind = MethodKind::kImmediate;
};

// Reports one request to the observer of a network. Without an observer it does not read the clock.
class RequestTimer {
 public:
  explicit RequestTimer(const Network& network)
      : observer_(network.GetObserver()), start_time_(observer_ != nullptr ? GetNow() : TimePoint()) {}

  void RecordEnd(RequestObserver::Side side, const auto& method, ErrorCode code) const {
    if (observer_ != nullptr) observer_->RecordRequest(side, method.id, method.name, code, GetNow() - start_time_);
  }

 private:
  RequestObserver* observer_;
  TimePoint start_time_;
};

// Sends one request and waits for its response. Does not retry; see Network::Call and CallOptions.
template <typename Request, typename Response>
Task<Result<Response>> CallNode(Network& network, Destination destination, Method<Request, Response> method,
                                const std::type_identity_t<Request>& request, Duration timeout,
                                Duration max_timeout = 0s) {
  const RequestTimer timer(network);
  // Shared, because the callback outlives a cancelled task.
  struct Call {
    Result<Response> result = Response();
    Notifier completed;
  };
  const auto call = std::make_shared<Call>();
  network.Call(destination, method.id, request, {timeout, std::max(timeout, max_timeout), method.kind},
               [call, name = method.name](Result<std::string_view> payload) {
                 if (!payload.ok()) {
                   call->result = payload.status();
                 } else if (!call->result->ParseFromArray(payload->data(), static_cast<int>(payload->size()))) {
                   call->result = Status(pb::CORRUPTED, fmt::format("malformed response to {}", name));
                 }
                 call->completed.NotifyAll();
               });
  co_await call->completed.Wait();
  timer.RecordEnd(RequestObserver::Side::kCaller, method, call->result.code());
  co_return std::move(call->result);
}

}  // namespace firn
