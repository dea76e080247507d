#pragma once

#include <memory>

#include "cluster/config.h"
#include "rpc/frame.h"
#include "runtime/openssl.h"

namespace firn {

// What all networks of a process share.
struct NetworkContext {
  // Fails unless the certificate is valid for `config`.
  static Result<std::shared_ptr<const NetworkContext>> Create(const ClusterConfig& config,
                                                              const CredentialPaths& credentials);

  // Checks that `holder` is a client of this cluster, or one of its nodes with the configured role.
  Status CheckIdentity(const Result<Identity>& holder) const;

  // Decodes the first frame of a connection, and checks its version and cluster.
  Result<Hello> CheckHello(const FrameHeader& header, std::string_view payload) const;

  ClusterConfig config;
  OpenSslPointer<SSL_CTX> tls;
  Identity identity;
  // For the acceptor. It is long, because one caller may run thousands of handshakes on one thread.
  Duration handshake_timeout = 30s;
};

}  // namespace firn
