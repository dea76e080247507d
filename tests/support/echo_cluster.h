#pragma once

#include <netinet/in.h>

#include <memory>
#include <string>
#include <vector>

#include <google/protobuf/wrappers.pb.h>

#include "rpc/server.h"
#include "runtime/server_host.h"
#include "runtime/socket.h"
#include "support/temporary_directory.h"

namespace firn {

using Bytes = google::protobuf::BytesValue;

inline constexpr Method<Bytes, Bytes> kEcho{1, "Echo", kClientRole | kMetaRole};
inline constexpr Method<Bytes, pb::Empty> kDiscard{2, "Discard", kClientRole};

inline Bytes MakeBytes(std::string value) {
  Bytes bytes;
  bytes.set_value(std::move(value));
  return bytes;
}

// A loopback socket that reserves its port but does not listen. A server can listen on that port meanwhile.
struct ReservedAddress {
  ReservedAddress() : socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const int enabled = 1;
    setsockopt(socket.Get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    sockaddr_in bound{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(bound);
    FIRN_CHECK(bind(socket.Get(), reinterpret_cast<sockaddr*>(&bound), size) == 0);
    FIRN_CHECK(getsockname(socket.Get(), reinterpret_cast<sockaddr*>(&bound), &size) == 0);
    address = fmt::format("127.0.0.1:{}", ntohs(bound.sin_port));
  }

  UniqueDescriptor socket;
  std::string address;
};

// A node of the real runtime that serves kEcho and kDiscard on each reactor.
class EchoServer {
 public:
  explicit EchoServer(const ServerOptions& options) : host_(*ServerHost::Create(options)) {
    for (const Reactor& reactor : host_->GetEnvironment().reactors)
      servers_.push_back(std::make_unique<RpcServer>(*reactor.network));
    RunOnEachReactor([](RpcServer& server, size_t /*reactor*/) {
      server.Register(kEcho, &Echo);
      server.Register(kDiscard, &Discard);
    });
  }
  ~EchoServer() {
    RunOnEachReactor([this](RpcServer& /*server*/, size_t reactor) { servers_[reactor].reset(); });
  }

  ServerHost& GetHost() { return *host_; }

  void RunOnEachReactor(FunctionRef<void(RpcServer&, size_t reactor)> function) {
    for (size_t reactor = 0; reactor < servers_.size(); ++reactor) {
      host_->GetReactorThread(reactor).RunFunction([&] { function(*servers_[reactor], reactor); });
    }
  }

 private:
  static Task<Result<Bytes>> Echo(const CallContext& /*context*/, Bytes& request) { co_return std::move(request); }
  static Task<Result<pb::Empty>> Discard(const CallContext& /*context*/, Bytes& /*request*/) { co_return pb::Empty(); }

  std::unique_ptr<ServerHost> host_;
  std::vector<std::unique_ptr<RpcServer>> servers_;
};

// The configuration and authority of metadata nodes 1 and 2 on loopback.
class EchoCluster {
 public:
  EchoCluster() : addresses_(2) {
    for (NodeId node = 1; node <= addresses_.size(); ++node) {
      config.nodes.push_back({node, fmt::format("meta-{}", node), kMetaRole, addresses_[node - 1].address});
    }
    FIRN_CHECK(CreateAuthority(directory_.GetPath(), config.cluster_id).ok());
  }

  CredentialPaths Issue(const Identity& identity, Duration validity = kMaxCertificateValidity) {
    return *IssueCertificate(directory_.GetPath(), fmt::format("holder-{}", ++certificate_count_), identity, validity);
  }

  ServerOptions GetServerOptions(NodeId node, uint32_t reactor_count = 1) {
    return {config, node, directory_.GetPath() / std::to_string(node), Issue({config.cluster_id, kMetaRole, node}),
            reactor_count};
  }

  ClientNetworkFactory CreateClientFactory() {
    return *ClientNetworkFactory::Create(config, Issue({config.cluster_id}));
  }

  ClusterConfig config{.cluster_id = GenerateClusterId()};

 private:
  TemporaryDirectory directory_;
  std::vector<ReservedAddress> addresses_;
  int certificate_count_ = 0;
};

}  // namespace firn
