#include "sim/runtime/sim_network.h"

#include <algorithm>

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include "sim/runtime/process.h"

namespace firn::sim {

std::string Message::ToString() const {
  constexpr size_t kMaxBodyLength = 1500;
  const std::string content = body == nullptr ? response_status->ToString()
                                              : static_cast<const google::protobuf::Message*>(body)->ShortDebugString();
  return fmt::format("{} {} to {} reactor {}: {}", response_status == nullptr ? "request" : "response", method,
                     target.GetName(), reactor_key, content.substr(0, kMaxBodyLength));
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
  if (!filter_ || filter_(message)) TransmitUnfiltered(message, loop, std::move(deliver));
}

void Fabric::TransmitUnfiltered(const Message& message, SimLoop& loop, Function<void()> deliver) {
  Random& random = scheduler_.GetRandom();
  if (IsBlocked(message.source, message.target)) return;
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

// The requests of one caller. They are renumbered, because the fabric reorders and duplicates them.
class SimNetwork::Flow final : public InboundFlow {
 public:
  Flow(SimNetwork& network, SimNetwork& caller)
      : InboundFlow(*network.dispatcher_, {caller.process_.GetRole(), caller.process_.GetNodeId()}),
        network_(network),
        caller_(caller) {}

  void ReceiveRequest(const std::shared_ptr<const Request>& request) {
    FrameHeader header = request->header;
    if (header.kind == FrameKind::kRequest) {
      header.call_id = ++last_number_;
      open_requests_[header.call_id] = {request, network_.fabric_.scheduler_.GetNow()};
    }
    HandleRequest(header, request->payload);
  }

 private:
  struct OpenRequest {
    std::shared_ptr<const Request> request;
    TimePoint arrival_time;
  };

  void SendResponse(uint64_t number, const Status& status, const google::protobuf::MessageLite* body) override {
    FIRN_CHECK(&EventLoop::GetCurrent() == &network_.loop_ || !network_.process_.IsRunning(),
               "response from another reactor");
    const OpenRequest open = std::move(open_requests_.extract(number).mapped());
    network_.SendResponse(*open.request, open.arrival_time, status, body);
  }

  // A real connection loses no request or response without failing all of its calls. Here the report lists its calls.
  void SendProgress(uint64_t /*last_call_id*/) override {
    if (!network_.fabric_.queue_conditions_.reports_progress) return;
    std::vector<uint64_t> call_ids;
    for (const auto& [number, open] : open_requests_) call_ids.push_back(open.request->header.call_id);
    const Status status;
    network_.fabric_.TransmitUnfiltered(
        {.source = network_.process_, .target = caller_.process_, .response_status = &status}, caller_.loop_,
        [&caller = caller_, call_ids = std::move(call_ids)] {
          for (const uint64_t call_id : call_ids) {
            const auto call = caller.pending_calls_.find(call_id);
            if (call != caller.pending_calls_.end()) call->second.progress_report = {call_id, caller.loop_.GetNow()};
          }
        });
  }

  SimNetwork& network_;
  SimNetwork& caller_;
  absl::btree_map<uint64_t, OpenRequest> open_requests_;
  uint64_t last_number_ = 0;
};

void SimNetwork::Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request,
                      CallOptions options, ResponseCallback callback) {
  if (!process_.IsRunning()) return;
  const uint64_t call_id = ++last_call_id_;
  const auto timer =
      loop_.StartTimer(AddTimeout(loop_.GetNow(), options.timeout), [this, call_id] { ExpireCall(call_id); });
  pending_calls_.emplace_hint(
      pending_calls_.end(), call_id,
      PendingCall{std::move(callback), timer, destination.node, AddTimeout(loop_.GetNow(), options.max_timeout)});

  // Across a partition, a new connection fails and an established one is silent.
  Process* target = FindRunningNode(destination.node);
  if (target == nullptr || (fabric_.IsBlocked(process_, *target) && fabric_.scheduler_.GetRandom().Draw(0.2))) {
    FailCallLater(call_id, Status(pb::UNREACHABLE));
  } else {
    options.age = GetAge();
    SendRequest(*target, MakeRequestHeader(method, destination.reactor_key, call_id, options), request);
  }
}

void SimNetwork::Send(Destination destination, MethodId method, const google::protobuf::MessageLite& message) {
  Process* target = FindRunningNode(destination.node);
  if (process_.IsRunning() && target != nullptr) {
    SendRequest(*target, {FrameKind::kOneWay, method, destination.reactor_key}, message);
  }
}

void SimNetwork::SetHandler(MethodId method, RequestHandler handler) {
  dispatcher_->SetHandler(method, std::move(handler));
}

void SimNetwork::BreakConnections(NodeId node) {
  for (const auto& [call_id, call] : pending_calls_) {
    if (call.node == node) FailCallLater(call_id, Status(pb::TIMED_OUT, "connection reset"));
  }
}

void SimNetwork::Reset() {
  SetClusterMap(nullptr);
  std::exchange(flow_by_caller_, {});
  dispatcher_.emplace(loop_);
  std::exchange(pending_calls_, {});
}

Process* SimNetwork::FindRunningNode(NodeId node) const {
  const auto entry = fabric_.nodes_.find(node);
  return entry != fabric_.nodes_.end() && entry->second->IsRunning() ? entry->second : nullptr;
}

void SimNetwork::SendRequest(Process& target, const FrameHeader& header, const google::protobuf::MessageLite& body) {
  const bool is_duplicated = fabric_.scheduler_.GetRandom().Draw(fabric_.conditions_.duplication_probability);
  const auto request = std::make_shared<const Request>(Request{this, header, body.SerializeAsString(), is_duplicated});
  FIRN_CHECK(request->payload.size() <= kMaxMessageSize, "method {} sends {} bytes", header.method,
             request->payload.size());
  SimNetwork& receiver = target.FindNetwork(header.reactor_key);
  for (int copy = 0; copy < (is_duplicated ? 2 : 1); ++copy) {
    fabric_.Transmit({process_, target, header.method, header.reactor_key, &body, nullptr, request->payload},
                     request->payload.size(), receiver.loop_,
                     [&receiver, request] { receiver.HandleRequest(request); });
  }
}

void SimNetwork::HandleRequest(const std::shared_ptr<const Request>& request) {
  auto entry = std::ranges::find(flow_by_caller_, request->caller, [](const auto& pair) { return pair.first; });
  if (entry == flow_by_caller_.end()) {
    entry = flow_by_caller_.emplace(entry, request->caller, std::make_shared<Flow>(*this, *request->caller));
  }
  dispatcher_->GetAdmissionQueue().SetRequestCost(fabric_.queue_conditions_.request_cost);
  entry->second->ReceiveRequest(request);
}

void SimNetwork::SendResponse(const Request& request, TimePoint start_time, const Status& status,
                              const google::protobuf::MessageLite* body) {
  if (!process_.IsRunning()) return;
  // An error means "not applied", which one copy of a duplicated request cannot say of the other.
  const Status outcome = request.is_duplicated && !status.ok() ? Status(pb::TIMED_OUT, "connection reset") : status;
  std::string payload = body == nullptr ? std::string() : body->SerializeAsString();
  const size_t payload_size = payload.size();
  FIRN_CHECK(payload_size <= kMaxMessageSize, "method {} answers with {} bytes", request.header.method, payload_size);
  SimNetwork& caller = *request.caller;
  fabric_.Transmit({process_, caller.process_, request.header.method, request.header.reactor_key, body, &status,
                    request.payload, start_time},
                   payload_size, caller.loop_,
                   [&caller, call_id = request.header.call_id, outcome, payload = std::move(payload)] {
                     using Payload = Result<std::string_view>;
                     caller.FinishCall(call_id, outcome.ok() ? Payload(payload) : Payload(outcome));
                   });
}

void SimNetwork::ExpireCall(uint64_t call_id) {
  PendingCall& call = pending_calls_.at(call_id);
  const TimePoint deadline = std::min(call.latest_deadline, call.progress_report.GetExtendedDeadline(call_id));
  if (deadline <= loop_.GetNow()) return FinishCall(call_id, Status(pb::TIMED_OUT));
  call.timer = loop_.StartTimer(deadline, [this, call_id] { ExpireCall(call_id); });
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
