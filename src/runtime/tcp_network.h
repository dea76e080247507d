#pragma once

#include <memory>

#include <absl/container/flat_hash_map.h>

#include "rpc/network.h"
#include "rpc/request_dispatcher.h"
#include "runtime/network_context.h"
#include "runtime/remote_node.h"

namespace firn {

// The Network of a real process. It belongs to the loop on which it is constructed. Calls go over connections that it
// opens, and in a server a ReactorAcceptor passes requests to its dispatcher.
class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(std::shared_ptr<const NetworkContext> context) : context_(std::move(context)) {}

  void Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request, CallOptions options,
            ResponseCallback callback) override;
  void Send(Destination destination, MethodId method, const google::protobuf::MessageLite& message) override;
  void SetHandler(MethodId method, RequestHandler handler) override;
  void YieldToBacklog(TimePoint arrival_time) override;
  bool CanAcceptClients() const override;
  TimePoint GetBulkReceiveTime(NodeId node, TimePoint since) const override {
    return dispatcher_.GetBulkReceiveTime(node, since);
  }
  SegmentCounts GetSegmentCounts(Destination destination) override {
    return GetRemoteNode(destination.node).GetSegmentCounts(destination.reactor_key);
  }
  void SetClusterMap(SharedMap map) override;

  // Runs this network's handler of `method` on an empty request, as if a client had sent it.
  void CallOwnHandler(MethodId method, uint32_t reactor_key, Responder responder);

  RequestDispatcher& GetDispatcher() { return dispatcher_; }

 private:
  RemoteNode& GetRemoteNode(NodeId node);

  const std::shared_ptr<const NetworkContext> context_;
  RequestDispatcher dispatcher_{EventLoop::GetCurrent()};
  absl::flat_hash_map<NodeId, std::unique_ptr<RemoteNode>> remote_nodes_;
};

}  // namespace firn
