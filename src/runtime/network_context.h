#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "cluster/cluster_map.h"
#include "rpc/frame.h"
#include "runtime/credential_store.h"
#include "runtime/level_guard.h"

namespace firn {

// The newest cluster map of any network of a process. Any thread may use it.
class ProcessMap {
 public:
  SharedMap Get() const;
  void Update(SharedMap map);

 private:
  mutable std::mutex mutex_;
  SharedMap map_;
};

// What all networks of a process share.
struct NetworkContext {
  // Fails unless the certificate is valid for `config`.
  static Result<std::shared_ptr<const NetworkContext>> Create(const ClusterConfig& config,
                                                              const CredentialPaths& credentials);

  // Checks that `holder` is a client of this cluster, or one of its nodes with the configured role.
  Status CheckIdentity(const Result<Identity>& holder) const;

  // From the configuration if it lists `id`, so that an address can be changed there; otherwise from the cluster map.
  // If `firn node add` has moved the node, either address may be the outdated one. An even `failure_count`, of earlier
  // attempts to connect, then selects that of the map.
  std::optional<NodeConfig> LookUpNode(NodeId id, uint32_t failure_count = 0) const;

  // Decodes the first frame of a connection, and checks its versions, cluster and initial membership. Takes over the
  // required feature level of a node before any of its messages is processed.
  Result<Hello> CheckHello(Role peer_role, const FrameHeader& header, std::string_view payload) const;

  // The payload of this process's hello. A caller passes a `reactor_count` of 0.
  std::string EncodeOwnHello(uint32_t reactor_count) const {
    return EncodeHello({.reactor_count = reactor_count,
                        .cluster_id = config.cluster_id,
                        .membership_hash = membership_hash,
                        .required_level = levels->GetRequiredLevel()});
  }

  ClusterConfig config;
  std::shared_ptr<const CredentialStore> credentials;
  Identity identity;
  uint64_t membership_hash = 0;
  // For the acceptor. It is long, because one caller may run thousands of handshakes on one thread.
  Duration handshake_timeout = 30s;
  size_t max_handshake_count = 1024;  // For each listener.
  // A client closes a shared connection that it has not used for between one and two times this.
  Duration idle_connection_timeout = 60s;
  // A client gives up a direct connection that it has hardly used in an interval of this length.
  Duration direct_connection_interval = 5s;
  std::shared_ptr<ProcessMap> map = std::make_shared<ProcessMap>();
  std::shared_ptr<LevelGuard> levels = std::make_shared<LevelGuard>();
};

}  // namespace firn
