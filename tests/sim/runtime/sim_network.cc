#include "sim/runtime/sim_network.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "sim/runtime/process.h"

namespace firn::sim {

std::string Message::ToString() const {
  constexpr size_t kMaxBodyLength = 1500;
  const std::string content = body == nullptr ? response_status->ToString()
                                              : static_cast<const google::protobuf::Message*>(body)->ShortDebugString();
  return fmt::format("{} {} to {} lane {}: {}", response_status == nullptr ? "request" : "response", method,
                     target.GetName(), lane_key, content.substr(0, kMaxBodyLength));
}

void Fabric::Partition(const std::vector<Process*>& first_side, const std::vector<Process*>& second_side) {
  for (const Process* first : first_side) {
    for (const Process* second : second_side) {
      Block(*first, *second);
      Block(*second, *first);
    }
  }
}

void Fabric::Heal() {
  blocked_links_.clear();
  isolated_processes_.clear();
}

bool Fabric::IsBlocked(const Process& source, const Process& target) const {
  return &source != &target && (blocked_links_.contains({&source, &target}) || isolated_processes_.contains(&source) ||
                                isolated_processes_.contains(&target));
}

void Fabric::Transmit(const Message& message, size_t payload_size, SimLoop& loop, Function<void()> deliver) {
  ++message_count_;
  scheduler_.AddToTrace(payload_size << 16 | message.method);
  Random& random = scheduler_.GetRandom();
  if ((filter_ && !filter_(message)) || IsBlocked(message.source, message.target)) return;
  if (random.Draw(conditions_.loss_probability)) return;
  TimePoint arrival = scheduler_.GetNow() + random.GetDuration(conditions_.min_latency, conditions_.max_latency);
  if (random.Draw(conditions_.delay_probability)) {
    arrival += random.GetDuration(0ns, conditions_.max_delay);
  } else {
    TimePoint& last_arrival = last_arrivals_[Link(&message.source, &message.target)];
    arrival = last_arrival = std::max(arrival, last_arrival);
  }
  if (get_delay_) arrival += get_delay_(message);
  latest_arrival_ = std::max(latest_arrival_, arrival);
  scheduler_.Schedule(loop, arrival, std::move(deliver));
}

void SimNetwork::Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request,
                      CallOptions options, ResponseCallback callback) {
  if (!process_.IsRunning()) return;
  const Duration timeout = options.timeout;  // Never extended, which gives the protocols the most repeats.
  const uint64_t call_id = ++last_call_id_;
  const TimePoint deadline = loop_.GetNow() + std::min(timeout, kNoDeadline - loop_.GetNow());
  const auto timer = loop_.StartTimer(deadline, [this, call_id] { FinishCall(call_id, Status(pb::TIMED_OUT)); });
  pending_calls_.emplace_hint(pending_calls_.end(), call_id, PendingCall{std::move(callback), timer, destination.node});

  // Across a partition, a new connection fails and an established one is silent.
  Process* target = FindRunningNode(destination.node);
  if (target == nullptr || (fabric_.IsBlocked(process_, *target) && fabric_.scheduler_.GetRandom().Draw(0.2))) {
    FailCallLater(call_id, Status(pb::UNREACHABLE));
  } else {
    SendRequest(*target, destination.lane_key, method, request, call_id);
  }
}

void SimNetwork::Send(Destination destination, MethodId method, const google::protobuf::MessageLite& message) {
  Process* target = FindRunningNode(destination.node);
  if (process_.IsRunning() && target != nullptr) SendRequest(*target, destination.lane_key, method, message, 0);
}

void SimNetwork::SetHandler(MethodId method, RequestHandler handler) {
  if (handler) {
    handlers_[method] = std::make_shared<RequestHandler>(std::move(handler));
  } else {
    handlers_.erase(method);
  }
}

void SimNetwork::BreakConnections(NodeId node) {
  for (const auto& [call_id, call] : pending_calls_) {
    if (call.node == node) FailCallLater(call_id, Status(pb::TIMED_OUT, "connection reset"));
  }
}

void SimNetwork::Reset() {
  SetClusterMap(nullptr);
  std::exchange(handlers_, {});
  std::exchange(pending_calls_, {});
}

Process* SimNetwork::FindRunningNode(NodeId node) const {
  const auto entry = fabric_.nodes_.find(node);
  return entry != fabric_.nodes_.end() && entry->second->IsRunning() ? entry->second : nullptr;
}

void SimNetwork::SendRequest(Process& target, uint32_t lane_key, MethodId method,
                             const google::protobuf::MessageLite& body, uint64_t call_id) {
  const bool is_duplicated = fabric_.scheduler_.GetRandom().Draw(fabric_.conditions_.duplication_probability);
  const auto request = std::make_shared<const Request>(
      Request{this, call_id, method, lane_key, body.SerializeAsString(), is_duplicated});
  FIRN_CHECK(request->payload.size() <= kMaxMessageSize, "method {} sends {} bytes", method, request->payload.size());
  SimNetwork& receiver = target.GetNetwork(lane_key % target.GetLaneCount());
  for (int copy = 0; copy < (is_duplicated ? 2 : 1); ++copy) {
    fabric_.Transmit({process_, target, method, lane_key, &body, nullptr, request->payload}, request->payload.size(),
                     receiver.loop_, [&receiver, request] { receiver.HandleRequest(request); });
  }
}

void SimNetwork::HandleRequest(std::shared_ptr<const Request> request) {
  const TimePoint start_time = fabric_.scheduler_.GetNow();
  const auto entry = handlers_.find(request->method);
  if (entry == handlers_.end())
    return SendResponse(*request, start_time, Status(pb::UNAVAILABLE, "no handler"), nullptr);
  const std::shared_ptr<RequestHandler> handler = entry->second;  // It may unregister itself.
  const Process& caller = request->caller->process_;
  (*handler)({caller.GetRole(), caller.GetNodeId(), request->lane_key}, request->payload,
             [this, request, start_time](const Status& status, const google::protobuf::MessageLite* body) {
               FIRN_CHECK(&EventLoop::GetCurrent() == &loop_ || !process_.IsRunning(), "response from another lane");
               SendResponse(*request, start_time, status, body);
             });
}

void SimNetwork::SendResponse(const Request& request, TimePoint start_time, const Status& status,
                              const google::protobuf::MessageLite* body) {
  if (request.call_id == 0 || !process_.IsRunning()) return;
  // An error means "not applied", which one copy of a duplicated request cannot say of the other.
  const Status outcome = request.is_duplicated && !status.ok() ? Status(pb::TIMED_OUT, "connection reset") : status;
  std::string payload = body == nullptr ? std::string() : body->SerializeAsString();
  const size_t payload_size = payload.size();
  FIRN_CHECK(payload_size <= kMaxMessageSize, "method {} answers with {} bytes", request.method, payload_size);
  SimNetwork& caller = *request.caller;
  fabric_.Transmit(
      {process_, caller.process_, request.method, request.lane_key, body, &status, request.payload, start_time},
      payload_size, caller.loop_, [&caller, call_id = request.call_id, outcome, payload = std::move(payload)] {
        using Payload = Result<std::string_view>;
        caller.FinishCall(call_id, outcome.ok() ? Payload(payload) : Payload(outcome));
      });
}

void SimNetwork::FailCallLater(uint64_t call_id, Status status) {
  loop_.Schedule(fabric_.conditions_.max_latency,
                 [this, call_id, status = std::move(status)] { FinishCall(call_id, status); });
}

void SimNetwork::FinishCall(uint64_t call_id, Result<std::string_view> result) {
  auto call = pending_calls_.extract(call_id);
  if (call.empty()) return;
  loop_.CancelTimer(call.mapped().timer);
  call.mapped().callback(std::move(result));
}

}  // namespace firn::sim
