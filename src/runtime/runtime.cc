#include "runtime/runtime.h"

#include <malloc.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include <spdlog/spdlog.h>

#include "runtime/server_host.h"

namespace firn {
namespace {

// There is no shutdown protocol: recovery must handle a crash at any point anyway.
void ExitOnSignal(int /*signal*/) { _exit(0); }

}  // namespace

void PrepareProcess() {
  std::signal(SIGPIPE, SIG_IGN);
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  // By default glibc returns freed chunk buffers to the kernel, and each new one is faulted in page by page.
  mallopt(M_MMAP_THRESHOLD, 16 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 64 * kMiB);
}

Status RunService(ServerOptions options, ServiceFactory factory) {
  PrepareProcess();
  umask(S_IRWXG | S_IRWXO);  // RocksDB would create world-readable files.
  std::signal(SIGTERM, ExitOnSignal);
  std::signal(SIGINT, ExitOnSignal);
  const Result<std::unique_ptr<ServerHost>> host = ServerHost::Create(options);
  FIRN_RETURN_IF_ERROR(host);
  Environment& environment = (*host)->GetEnvironment();
  LoopThread& first_reactor = (*host)->GetReactorThread(0);
  // The factory need not be a coroutine, so even its call belongs on the reactor.
  const auto service = first_reactor.RunTask(first_reactor.RunFunction([&] { return factory(environment); }));
  FIRN_RETURN_IF_ERROR(service);
  spdlog::info("node {} is serving, with reactor_count {}", options.node, environment.reactors.size());
  if (options.on_started) options.on_started(**host);
  if (options.on_ready) first_reactor.GetLoop().Post(std::move(options.on_ready));
  while (true) pause();
}

Result<ClientNetworkFactory> ClientNetworkFactory::Create(const ClusterConfig& config,
                                                          const CredentialPaths& credentials) {
  PrepareProcess();
  const Result<std::shared_ptr<const NetworkContext>> context = NetworkContext::Create(config, credentials);
  FIRN_RETURN_IF_ERROR(context);
  return ClientNetworkFactory(*context);
}

std::unique_ptr<Network> ClientNetworkFactory::CreateNetwork() const { return std::make_unique<TcpNetwork>(context_); }

}  // namespace firn
