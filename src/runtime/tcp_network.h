#pragma once

#include <memory>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "rpc/network.h"
#include "runtime/admission_queue.h"
#include "runtime/connection.h"
#include "runtime/network_context.h"
#include "runtime/remote_node.h"

namespace firn {

// The Network of a real process. It belongs to the loop on which it is constructed. Calls go over connections that it
// opens, and requests arrive over connections that a Listener hands to it.
class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(std::shared_ptr<const NetworkContext> context) : context_(std::move(context)) {}

  void Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request, CallOptions options,
            ResponseCallback callback) override;
  void Send(Destination destination, MethodId method, const google::protobuf::MessageLite& message) override;
  void SetHandler(MethodId method, RequestHandler handler) override;
  void YieldToBacklog(TimePoint arrival_time) override;
  void SetClusterMap(SharedMap map) override;

  // Runs this network's handler of `method` on an empty request, as if a client had sent it.
  void CallOwnHandler(MethodId method, uint32_t lane_key, Responder responder);

  // Answers the hello of `caller` and serves its requests. This is the lane of caller.lane_key, one of `lane_count`.
  void AdoptConnection(std::shared_ptr<Connection> connection, const CallContext& caller, uint32_t lane_count);

 private:
  class InboundConnection;
  class PendingRequest;

  RemoteNode& GetRemoteNode(NodeId node);
  void RunHandler(MethodId method, const CallContext& caller, std::string_view payload, Responder responder);

  const std::shared_ptr<const NetworkContext> context_;
  // Shared, because a handler may unregister itself.
  absl::flat_hash_map<MethodId, std::shared_ptr<RequestHandler>> handlers_;
  absl::flat_hash_map<NodeId, std::unique_ptr<RemoteNode>> remote_nodes_;
  AdmissionQueue admission_queue_;
  absl::flat_hash_set<std::shared_ptr<InboundConnection>> inbound_connections_;
};

}  // namespace firn
