#include "runtime/tcp_network.h"

#include "runtime/socket.h"

namespace firn {

void TcpNetwork::Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request,
                      CallOptions options, ResponseCallback callback) {
  options.age = GetAge();
  GetRemoteNode(destination.node).Call(method, destination.reactor_key, request, options, std::move(callback));
}

void TcpNetwork::Send(Destination destination, MethodId method, const google::protobuf::MessageLite& message) {
  GetRemoteNode(destination.node).Send(method, destination.reactor_key, message);
}

void TcpNetwork::SetHandler(MethodId method, RequestHandler handler) {
  dispatcher_.SetHandler(method, std::move(handler));
}

void TcpNetwork::YieldToBacklog(TimePoint arrival_time) { dispatcher_.YieldToBacklog(arrival_time); }

bool TcpNetwork::CanAcceptClients() const { return CanOpenConnection(); }

void TcpNetwork::SetClusterMap(SharedMap map) {
  context_->map->Update(map);
  Network::SetClusterMap(std::move(map));
}

void TcpNetwork::CallOwnHandler(MethodId method, uint32_t reactor_key, Responder responder) {
  dispatcher_.RunHandler(method, {.reactor_key = reactor_key}, "", std::move(responder));
}

RemoteNode& TcpNetwork::GetRemoteNode(NodeId node) {
  std::unique_ptr<RemoteNode>& remote_node = remote_nodes_[node];
  if (!remote_node) remote_node = std::make_unique<RemoteNode>(*context_, node);
  return *remote_node;
}

}  // namespace firn
