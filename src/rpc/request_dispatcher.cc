#include "rpc/request_dispatcher.h"

#include <algorithm>
#include <string>
#include <utility>

#include "rpc/progress_report.h"

namespace firn {
namespace {

// A flow's further requests are refused while its unanswered ones are charged this much.
constexpr size_t kMaxPendingCharge = 512 * kMiB;
constexpr size_t kChargePerRequest = 2 * kKiB;

// The first report is early, because the request may have waited in its socket.
constexpr Duration kFirstProgressDelay = 200ms;
// A request leaves the queue with at least this much of its caller's timeout left, or half of a short one. Otherwise
// its work would be wasted, and its caller would not know whether it was applied.
constexpr Duration kServiceMargin = 1s;
// Longer than one batch of a backlog takes.
constexpr Duration kYieldDuration = 50ms;

Duration GetMaxWaitTime(const FrameHeader& header) {
  const Duration timeout = std::chrono::milliseconds(header.max_timeout_ms);
  return timeout - std::min(kServiceMargin, timeout / 2);
}

Status MakeOverloadError(const FrameHeader& header) {
  return {pb::OVERLOADED,
          fmt::format("the request could not start within its timeout of {} ms", header.max_timeout_ms)};
}

}  // namespace

void RequestDispatcher::SetHandler(MethodId method, Network::RequestHandler handler) {
  if (handler) {
    handlers_[method] = std::make_shared<Network::RequestHandler>(std::move(handler));
  } else {
    handlers_.erase(method);
  }
}

void RequestDispatcher::YieldToBacklog(TimePoint arrival_time) {
  admission_queue_.HoldLaterRequests(arrival_time + kRequestTimeout - kServiceMargin, loop_.GetNow() + kYieldDuration);
}

void RequestDispatcher::RunHandler(MethodId method, const CallContext& context, std::string_view payload,
                                   Network::Responder responder) {
  const auto entry = handlers_.find(method);
  if (entry == handlers_.end()) {
    return responder({pb::UNAVAILABLE, fmt::format("method {} has no handler", method)}, nullptr);
  }
  const std::shared_ptr<Network::RequestHandler> handler = entry->second;
  (*handler)(context, payload, std::move(responder));
}

// A Responder. It may outlive its flow.
class InboundFlow::PendingRequest {
 public:
  PendingRequest(std::weak_ptr<InboundFlow> flow, const FrameHeader& header, size_t charge)
      : flow_(std::move(flow)), call_id_(header.call_id), charge_(charge), is_queueable_(header.max_timeout_ms != 0) {}
  PendingRequest(PendingRequest&&) = default;
  ~PendingRequest() { EndRequest(); }

  void operator()(const Status& status, const google::protobuf::MessageLite* response) {
    if (const std::shared_ptr<InboundFlow> flow = EndRequest()) flow->SendResponse(call_id_, status, response);
  }

 private:
  std::shared_ptr<InboundFlow> EndRequest() {
    std::shared_ptr<InboundFlow> flow = std::exchange(flow_, {}).lock();
    if (flow) {
      flow->pending_charge_ -= charge_;
      if (is_queueable_) --flow->queueable_count_;
    }
    return flow;
  }

  std::weak_ptr<InboundFlow> flow_;
  uint64_t call_id_;
  uint32_t charge_;
  bool is_queueable_;
};

void InboundFlow::HandleRequest(const FrameHeader& header, std::string_view payload, Duration wait_time) {
  const bool is_full = header.kind == FrameKind::kRequest && pending_charge_ >= kMaxPendingCharge;
  const bool needs_admission =
      header.max_timeout_ms != 0 && (caller_.role == kClientRole || header.method == kForwardedClientMethod);
  Network::Responder responder = CreateResponder(header, payload.size(), wait_time);
  if (is_full) {
    responder({pb::UNAVAILABLE, "too many requests of this connection are in progress"}, nullptr);
  } else if (needs_admission && wait_time > GetMaxWaitTime(header)) {
    responder(MakeOverloadError(header), nullptr);
  } else if (needs_admission && !dispatcher_.admission_queue_.TryAdmit()) {
    Enqueue(header, payload, wait_time, std::move(responder));
  } else {
    RunHandler(header, payload, wait_time, std::move(responder));
  }
}

Network::Responder InboundFlow::CreateResponder(const FrameHeader& header, size_t payload_size, Duration wait_time) {
  if (header.kind == FrameKind::kOneWay) return [](const Status&, const google::protobuf::MessageLite*) {};
  pending_charge_ += kChargePerRequest + payload_size;
  last_call_id_ = header.call_id;
  if (header.max_timeout_ms != 0 && ++queueable_count_ == 1) {
    first_report_time_ = dispatcher_.loop_.GetNow() - wait_time + kFirstProgressDelay;
    if (progress_timer_ == 0) ScheduleProgressReport(first_report_time_);
  }
  return PendingRequest(weak_from_this(), header, kChargePerRequest + payload_size);
}

void InboundFlow::ScheduleProgressReport(TimePoint time) {
  progress_timer_ = dispatcher_.loop_.StartTimer(time, [this] {
    progress_timer_ = 0;
    const TimePoint now = dispatcher_.loop_.GetNow();
    queued_requests_.RefuseExpired(now + kProgressInterval);
    if (queueable_count_ == 0) return;
    // The request that started the timer is answered, and a report for a younger one would only cost a packet.
    if (now < first_report_time_) return ScheduleProgressReport(first_report_time_);
    SendProgress(last_call_id_);
    ScheduleProgressReport(now + kProgressInterval);
  });
}

void InboundFlow::Enqueue(const FrameHeader& header, std::string_view payload, Duration wait_time,
                          Network::Responder responder) {
  const TimePoint arrival_time = dispatcher_.loop_.GetNow() - wait_time;
  auto callback = [this, header, arrival_time, payload = std::string(payload),
                   responder = std::move(responder)](bool is_admitted) mutable {
    if (is_admitted) {
      RunHandler(header, payload, dispatcher_.loop_.GetNow() - arrival_time, std::move(responder));
    } else {
      responder(MakeOverloadError(header), nullptr);
    }
  };
  dispatcher_.admission_queue_.Push(queued_requests_, arrival_time + GetMaxWaitTime(header), header.age * kFrameAgeUnit,
                                    std::move(callback));
}

void InboundFlow::RunHandler(const FrameHeader& header, std::string_view payload, Duration wait_time,
                             Network::Responder responder) {
  dispatcher_.RunHandler(header.method, {caller_.role, caller_.node, header.reactor_key, wait_time}, payload,
                         std::move(responder));
}

}  // namespace firn
