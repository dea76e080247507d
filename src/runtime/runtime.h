#pragma once

// The entry points of real processes. The headers included here provide event loops on the calling thread (SystemLoop)
// or another (LoopThread), file descriptor events (DescriptorWatch) and blocking calls (RunBlocking).

#include <filesystem>
#include <memory>

#include "cluster/service.h"
#include "runtime/certificates.h"
#include "runtime/loop_thread.h"
#include "runtime/system_loop.h"
#include "runtime/worker_pool.h"

namespace firn {

class ServerHost;

struct ServerOptions {
  ClusterConfig config;
  NodeId node = 0;
  std::filesystem::path data_directory;
  CredentialPaths credentials;
  // 0 selects a count from the role and, for a metadata server, from meta_thread_count or the shards.
  uint32_t reactor_count = 0;
  // The threads that serve shared connections. 0 selects a count from the role and the machine's cores.
  uint32_t io_thread_count = 0;
  // For each reactor. 0 sends all requests of clients through the I/O threads; see journal/transport.md.
  size_t max_direct_client_count = 64;
  // Runs on the calling thread before on_ready. From then on the host lives until the process exits.
  Function<void(ServerHost& host)> on_started;
  // Runs on the first reactor once the service has started and accepts requests.
  Function<void()> on_ready;
};

// Runs a server process: calls PrepareProcess, creates and locks the data directory, checks its stamp, listens on the
// node's address and runs `factory` on the first reactor. Returns only if that fails. SIGTERM and SIGINT end the
// process at once with exit status 0, and a feature level of the cluster that this program lacks with exit status 1.
Status RunService(ServerOptions options, ServiceFactory factory);

// Fails if `credentials` are unusable, or the first metadata node that answers requires a feature level that this
// program lacks. Succeeds if none answers within a second. The calling thread must have no event loop.
Status CheckClusterLevel(const ClusterConfig& config, const CredentialPaths& credentials);

// Ignores SIGPIPE and raises RLIMIT_NOFILE to its hard limit.
void PrepareProcess();

struct NetworkContext;

// Creates the networks of a process that only calls, such as a mount or a tool. Copies share the loaded credentials,
// and any thread may use them.
class ClientNetworkFactory {
 public:
  // Calls PrepareProcess and loads `credentials`. Connects to nothing.
  static Result<ClientNetworkFactory> Create(const ClusterConfig& config, const CredentialPaths& credentials);

  // A network with connections of its own, made on first use. Call this on the loop that is to use and destroy it. It
  // may outlive the factory. Destroying it drops the callbacks of calls in progress.
  std::unique_ptr<Network> CreateNetwork() const;

 private:
  explicit ClientNetworkFactory(std::shared_ptr<const NetworkContext> context) : context_(std::move(context)) {}

  std::shared_ptr<const NetworkContext> context_;
};

}  // namespace firn
