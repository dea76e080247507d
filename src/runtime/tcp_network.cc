#include "runtime/tcp_network.h"

#include <spdlog/spdlog.h>

namespace firn {
namespace {

// A connection's further requests are refused while its unanswered ones are charged this much.
constexpr size_t kMaxPendingCharge = 512 * kMiB;
constexpr size_t kChargePerRequest = 2 * kKiB;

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
  ~InboundConnection() { connection_->Detach(); }

  void Respond(uint64_t call_id, const Status& status, const google::protobuf::MessageLite* response);
  void ReleaseCharge(size_t charge) { pending_charge_ -= charge; }

 private:
  Status HandleFrame(const FrameHeader& header, std::string_view payload) override;
  void HandleClose(const Status& reason) override;
  Responder CreateResponder(const FrameHeader& header, size_t payload_size);

  TcpNetwork& network_;
  const std::shared_ptr<Connection> connection_;
  const CallContext caller_;
  const uint32_t lane_count_;
  size_t pending_charge_ = 0;
};

// A Responder. It may outlive its connection.
class TcpNetwork::PendingRequest {
 public:
  PendingRequest(std::weak_ptr<InboundConnection> connection, uint64_t call_id, size_t charge)
      : connection_(std::move(connection)), call_id_(call_id), charge_(charge) {}
  PendingRequest(PendingRequest&&) = default;
  ~PendingRequest() {
    if (const auto connection = connection_.lock()) connection->ReleaseCharge(charge_);
  }

  void operator()(const Status& status, const google::protobuf::MessageLite* response) {
    if (const auto connection = std::exchange(connection_, {}).lock()) {
      connection->ReleaseCharge(charge_);
      connection->Respond(call_id_, status, response);
    }
  }

 private:
  std::weak_ptr<InboundConnection> connection_;
  uint64_t call_id_;
  size_t charge_;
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
  return PendingRequest(weak_from_this(), header.call_id, kChargePerRequest + payload_size);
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
  const auto entry = network_.handlers_.find(header.method);
  if (entry == network_.handlers_.end()) {
    responder({pb::UNAVAILABLE, fmt::format("method {} has no handler", header.method)}, nullptr);
  } else if (is_overloaded) {
    responder({pb::UNAVAILABLE, "too many requests of this connection are in progress"}, nullptr);
  } else {
    const std::shared_ptr<RequestHandler> handler = entry->second;
    (*handler)({caller_.role, caller_.node, header.lane_key}, payload, std::move(responder));
  }
  return {};
}

void TcpNetwork::InboundConnection::HandleClose(const Status& reason) {
  if (reason.code() == pb::CORRUPTED) spdlog::warn("connection from node {}: {}", caller_.node, reason.message());
  network_.inbound_connections_.erase(shared_from_this());
}

void TcpNetwork::Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request,
                      Duration timeout, ResponseCallback callback) {
  GetRemoteNode(destination.node).Call(method, destination.lane_key, request, timeout, std::move(callback));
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

void TcpNetwork::SetClusterMap(SharedMap map) {
  context_->map->Update(map);
  Network::SetClusterMap(std::move(map));
}

void TcpNetwork::CallOwnHandler(MethodId method, uint32_t lane_key, Responder responder) {
  const auto entry = handlers_.find(method);
  if (entry == handlers_.end()) return responder(Status(pb::UNAVAILABLE), nullptr);
  const std::shared_ptr<RequestHandler> handler = entry->second;
  (*handler)({.lane_key = lane_key}, "", std::move(responder));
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
