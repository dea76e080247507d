#include "runtime/runtime.h"

#include <fcntl.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include <spdlog/spdlog.h>

#include "cluster/map_methods.h"
#include "runtime/server_host.h"

namespace firn {
namespace {

// Each takes 8 bytes of kernel memory.
constexpr rlim_t kReservedDescriptorCount = 16384;

constexpr Duration kLevelCheckTimeout = 1s;
constexpr Duration kLevelCheckRoundDuration = 400ms;

// There is no shutdown protocol: recovery must handle a crash at any point anyway.
void ExitOnSignal(int /*signal*/) { _exit(0); }

struct LevelSurvey {
  size_t pending_count = 0;
  bool has_answer = false;
  Notifier call_ended;
};

// Only the handshake matters.
Task<> ContactNode(Network& network, NodeId node, LevelSurvey& survey) {
  ++survey.pending_count;
  pb::GetClusterMapRequest request;
  request.set_known_version(UINT64_MAX);
  const auto response = co_await CallNode(network, {node}, methods::kGetClusterMap, request, kLevelCheckTimeout);
  survey.has_answer |= response.code() != pb::UNREACHABLE;
  --survey.pending_count;
  survey.call_ended.NotifyAll();
}

Task<Status> SurveyLevels(Network& network, const NetworkContext& context) {
  LevelSurvey survey;
  TaskScope calls;
  std::vector<NodeId> nodes;
  for (const NodeConfig& node : context.config.nodes) {
    if (node.role == kMetaRole && !node.is_removed && node.id != context.identity.node) nodes.push_back(node.id);
  }
  const auto is_decided = [&] { return survey.has_answer || !context.levels->CheckOwnProgram().ok(); };
  // One answer suffices, and thousands of mounts may start at once. So it asks one node, then two, four and so on.
  const size_t first_index = GetRandom() % std::max<size_t>(nodes.size(), 1);
  for (size_t count = 0; count < nodes.size() && !is_decided();) {
    for (const size_t end = std::min(2 * count + 1, nodes.size()); count < end; ++count) {
      calls.Spawn(ContactNode(network, nodes[(first_index + count) % nodes.size()], survey));
    }
    const TimePoint round_end = count < nodes.size() ? GetNow() + kLevelCheckRoundDuration : kNoDeadline;
    while (survey.pending_count > 0 && !is_decided() && co_await survey.call_ended.Wait(round_end)) {
    }
  }
  co_return context.levels->CheckOwnProgram();
}

// Once a process has several threads, each doubling of its descriptor table blocks the opening thread for an RCU grace
// period, which is 20 to 50 ms. The table never shrinks. See journal/mount-loop.md.
void ReserveDescriptorTable(rlim_t descriptor_count) {
  const UniqueDescriptor source(open("/", O_PATH | O_CLOEXEC));
  const UniqueDescriptor highest(fcntl(source.Get(), F_DUPFD_CLOEXEC, descriptor_count - 1));
}

}  // namespace

void PrepareProcess() {
  std::signal(SIGPIPE, SIG_IGN);
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    ReserveDescriptorTable(std::min(limit.rlim_cur, kReservedDescriptorCount));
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
  // An empty or old data directory does not know the level.
  FIRN_RETURN_IF_ERROR(CheckClusterLevel(options.config, options.credentials));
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
  (*host)->GetLevels().WaitForUnsupportedLevel();
  spdlog::error("{}", (*host)->GetLevels().CheckOwnProgram().message());
  _exit(1);
}

Status CheckClusterLevel(const ClusterConfig& config, const CredentialPaths& credentials) {
  PrepareProcess();
  const Result<std::shared_ptr<const NetworkContext>> context = NetworkContext::Create(config, credentials);
  FIRN_RETURN_IF_ERROR(context);
  SystemLoop loop;
  TcpNetwork network(*context);
  return loop.RunUntilComplete(SurveyLevels(network, **context));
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
