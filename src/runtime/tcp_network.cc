#include "runtime/tcp_network.h"

#include <spdlog/spdlog.h>

namespace firn {
namespace {

// A connection's further requests are refused while its unanswered ones are charged this much.
constexpr size_t kMaxPendingCharge = 512 * kMiB;
constexpr size_t kChargePerRequest = 2 * kKiB;

// The first report is early, because the request may have waited in its socket.
constexpr Duration kFirstProgressDelay = 200ms;
constexpr Duration kProgressInterval = 500ms;
// A request leaves the queue with at least this much of its caller's timeout left, or half of a short one. Otherwise
// its work would be wasted, and its caller would not know whether it was applied.
constexpr Duration kServiceMargin = 1s;
// Longer than one batch of a backlog takes.
constexpr Duration kYieldDuration = 50ms;

}  // namespace

// The accepting end of an established connection.
class TcpNetwork::InboundConnection final : public std::enable_shared_from_this<InboundConnection>,
                                            private Connection::Owner {
 public:
  InboundConnection(TcpNetwork& network, std::shared_ptr<Connection> connection, const CallContext& caller,
                    uint32_t lane_count)
      : network_(network), connection_(std::move(connection)), caller_(caller), lane_count_(lane_count) {
    connection_->Attach(*this);
  }
  ~InboundConnection() {
    loop_.CancelTimer(progress_timer_);
    connection_->Detach();
  }

  void Respond(uint64_t call_id, const Status& status, const google::protobuf::MessageLite* response);
  void EndRequest(size_t charge, bool is_queueable) {
    pending_charge_ -= charge;
    if (is_queueable) --queueable_count_;
  }

 private:
  Status HandleFrame(const FrameHeader& header, std::string_view payload) override;
  void HandleClose(const Status& reason) override;
  Responder CreateResponder(const FrameHeader& header, size_t payload_size);
  void Enqueue(const FrameHeader& header, std::string_view payload, Responder responder);
  void ScheduleProgressReport(Duration delay);

  TcpNetwork& network_;
  EventLoop& loop_ = EventLoop::GetCurrent();
  const std::shared_ptr<Connection> connection_;
  const CallContext caller_;
  const uint32_t lane_count_;
  size_t pending_charge_ = 0;
  size_t queueable_count_ = 0;  // Unanswered requests, queued or started.
  uint64_t last_call_id_ = 0;
  EventLoop::TimerId progress_timer_ = 0;
  AdmissionQueue::Flow flow_;
};

// A Responder. It may outlive its connection.
class TcpNetwork::PendingRequest {
 public:
  PendingRequest(std::weak_ptr<InboundConnection> connection, const FrameHeader& header, size_t charge)
      : connection_(std::move(connection)),
        call_id_(header.call_id),
        charge_(charge),
        is_queueable_(header.max_timeout_ms != 0) {}
  PendingRequest(PendingRequest&&) = default;
  ~PendingRequest() {
    if (const auto connection = connection_.lock()) connection->EndRequest(charge_, is_queueable_);
  }

  void operator()(const Status& status, const google::protobuf::MessageLite* response) {
    if (const auto connection = std::exchange(connection_, {}).lock()) {
      connection->EndRequest(charge_, is_queueable_);
      connection->Respond(call_id_, status, response);
    }
  }

 private:
  std::weak_ptr<InboundConnection> connection_;
  uint64_t call_id_;
  uint32_t charge_;
  bool is_queueable_;
};

void TcpNetwork::InboundConnection::Respond(uint64_t call_id, const Status& status,
                                            const google::protobuf::MessageLite* response) {
  if (!status.ok())
    return connection_->QueueFrame({.kind = FrameKind::kError, .call_id = call_id}, EncodeError(status));
  const size_t size = response->ByteSizeLong();
  if (size > kMaxMessageSize) {
    return Respond(call_id, {pb::IO_ERROR, fmt::format("response size {} exceeds the limit {}", size, kMaxMessageSize)},
                   nullptr);
  }
  connection_->QueueMessage({.kind = FrameKind::kResponse, .call_id = call_id}, *response, size);
}

Network::Responder TcpNetwork::InboundConnection::CreateResponder(const FrameHeader& header, size_t payload_size) {
  if (header.kind == FrameKind::kOneWay) return [](const Status&, const google::protobuf::MessageLite*) {};
  pending_charge_ += kChargePerRequest + payload_size;
  last_call_id_ = header.call_id;
  if (header.max_timeout_ms != 0) {
    ++queueable_count_;
    if (progress_timer_ == 0) ScheduleProgressReport(kFirstProgressDelay);
  }
  return PendingRequest(weak_from_this(), header, kChargePerRequest + payload_size);
}

void TcpNetwork::InboundConnection::ScheduleProgressReport(Duration delay) {
  progress_timer_ = loop_.StartTimer(loop_.GetNow() + delay, [this] {
    progress_timer_ = 0;
    flow_.RefuseExpired(loop_.GetNow() + kProgressInterval);
    if (queueable_count_ == 0) return;
    connection_->QueueFrame({.kind = FrameKind::kProgress, .call_id = last_call_id_});
    ScheduleProgressReport(kProgressInterval);
  });
}

void TcpNetwork::InboundConnection::Enqueue(const FrameHeader& header, std::string_view payload, Responder responder) {
  const Duration timeout = std::chrono::milliseconds(header.max_timeout_ms);
  const TimePoint arrival_time = loop_.GetNow();
  const TimePoint deadline = arrival_time + timeout - std::min(kServiceMargin, timeout / 2);
  auto callback = [this, header, arrival_time, payload = std::string(payload),
                   responder = std::move(responder)](bool is_admitted) mutable {
    if (is_admitted) {
      const CallContext context{caller_.role, caller_.node, header.lane_key, loop_.GetNow() - arrival_time};
      network_.RunHandler(header.method, context, payload, std::move(responder));
    } else {
      responder({pb::OVERLOADED,
                 fmt::format("the request could not start within its timeout of {} ms", header.max_timeout_ms)},
                nullptr);
    }
  };
  network_.admission_queue_.Push(flow_, deadline, header.age * kFrameAgeUnit, std::move(callback));
}

Status TcpNetwork::InboundConnection::HandleFrame(const FrameHeader& header, std::string_view payload) {
  if (header.kind != FrameKind::kRequest && header.kind != FrameKind::kOneWay) {
    return {pb::CORRUPTED, fmt::format("unexpected frame kind {}", static_cast<int>(header.kind))};
  }
  if (header.lane_key % lane_count_ != caller_.lane_key % lane_count_) {
    return {pb::CORRUPTED, fmt::format("lane key {} belongs to another lane", header.lane_key)};
  }
  const bool is_overloaded = header.kind == FrameKind::kRequest && pending_charge_ >= kMaxPendingCharge;
  Responder responder = CreateResponder(header, payload.size());
  if (is_overloaded) {
    responder({pb::UNAVAILABLE, "too many requests of this connection are in progress"}, nullptr);
  } else if (header.max_timeout_ms != 0 && caller_.role == kClientRole && !network_.admission_queue_.TryAdmit()) {
    Enqueue(header, payload, std::move(responder));
  } else {
    network_.RunHandler(header.method, {caller_.role, caller_.node, header.lane_key}, payload, std::move(responder));
  }
  return {};
}

void TcpNetwork::InboundConnection::HandleClose(const Status& reason) {
  if (reason.code() == pb::CORRUPTED || reason.code() == pb::NOT_PERMITTED) {
    spdlog::warn("connection from node {}: {}", caller_.node, reason.message());
  }
  network_.inbound_connections_.erase(shared_from_this());
}

void TcpNetwork::Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request,
                      CallOptions options, ResponseCallback callback) {
  options.age = GetAge();
  GetRemoteNode(destination.node).Call(method, destination.lane_key, request, options, std::move(callback));
}

void TcpNetwork::Send(Destination destination, MethodId method, const google::protobuf::MessageLite& message) {
  GetRemoteNode(destination.node).Send(method, destination.lane_key, message);
}

void TcpNetwork::SetHandler(MethodId method, RequestHandler handler) {
  if (handler) {
    handlers_[method] = std::make_shared<RequestHandler>(std::move(handler));
  } else {
    handlers_.erase(method);
  }
}

void TcpNetwork::YieldToBacklog(TimePoint arrival_time) {
  admission_queue_.HoldLaterRequests(arrival_time + kRequestTimeout - kServiceMargin, GetNow() + kYieldDuration);
}

void TcpNetwork::SetClusterMap(SharedMap map) {
  context_->map->Update(map);
  Network::SetClusterMap(std::move(map));
}

void TcpNetwork::CallOwnHandler(MethodId method, uint32_t lane_key, Responder responder) {
  RunHandler(method, {.lane_key = lane_key}, "", std::move(responder));
}

void TcpNetwork::RunHandler(MethodId method, const CallContext& caller, std::string_view payload, Responder responder) {
  const auto entry = handlers_.find(method);
  if (entry == handlers_.end()) {
    return responder({pb::UNAVAILABLE, fmt::format("method {} has no handler", method)}, nullptr);
  }
  const std::shared_ptr<RequestHandler> handler = entry->second;
  (*handler)(caller, payload, std::move(responder));
}

void TcpNetwork::AdoptConnection(std::shared_ptr<Connection> connection, const CallContext& caller,
                                 uint32_t lane_count) {
  inbound_connections_.insert(std::make_shared<InboundConnection>(*this, connection, caller, lane_count));
  connection->QueueFrame({.kind = FrameKind::kHello},
                         EncodeHello({.lane_count = lane_count, .cluster_id = context_->config.cluster_id}));
}

RemoteNode& TcpNetwork::GetRemoteNode(NodeId node) {
  std::unique_ptr<RemoteNode>& remote_node = remote_nodes_[node];
  if (!remote_node) remote_node = std::make_unique<RemoteNode>(*context_, node);
  return *remote_node;
}

}  // namespace firn
