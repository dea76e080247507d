#include "runtime/server_host.h"

#include <algorithm>

#include "cluster/placement.h"
#include "runtime/data_directory.h"
#include "runtime/local_disk.h"
#include "runtime/machine_load.h"
#include "runtime/socket.h"

namespace firn {
namespace {

constexpr size_t kMaxListenerCount = 4;
constexpr uint32_t kMaxIoThreadCount = 4;
constexpr uint32_t kMinSpareReactorCount = 16;
constexpr uint32_t kMaxDefaultReactorCount = 1024;

uint32_t GetReactorCount(const ServerOptions& options, Role role) {
  if (options.reactor_count != 0) return options.reactor_count;
  if (role == kDataRole) return std::clamp(std::thread::hardware_concurrency() / 2, 1U, 1 + kTransferReactorCount);
  if (role != kMetaRole) return 1;
  if (options.config.meta_thread_count != 0) return options.config.meta_thread_count;
  // A group runs on reactor `group % reactor_count`, so each shard has its own thread, and so has the cluster map's
  // group. The threads of shards that are not on this node, or not added yet, sleep.
  const uint32_t shard_count = options.config.shard_count;
  return std::min(1 + shard_count + std::max(shard_count, kMinSpareReactorCount), kMaxDefaultReactorCount);
}

uint32_t GetIoThreadCount(const ServerOptions& options, Role role) {
  if (options.io_thread_count != 0) return options.io_thread_count;
  if (role != kMetaRole && role != kDataRole) return 1;  // Clients ask the other roles only for their status.
  return std::clamp(std::thread::hardware_concurrency() / 2, 1U, kMaxIoThreadCount);
}

std::unique_ptr<LoopThread> StartServingThread(std::string name) {
  auto thread = std::make_unique<LoopThread>(std::move(name));
  thread->GetLoop().Post(RaisePollingLimit);
  return thread;
}

}  // namespace

Result<std::unique_ptr<ServerHost>> ServerHost::Create(const ServerOptions& options) {
  const NodeConfig* node = FindNode(options.config, options.node);
  if (node == nullptr) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("node {} is not in the configuration", options.node));
  }
  const Result<std::shared_ptr<const NetworkContext>> context =
      NetworkContext::Create(options.config, options.credentials);
  FIRN_RETURN_IF_ERROR(context);
  const Identity& identity = (*context)->identity;
  if (identity.node != node->id) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("{}: the certificate is for node {}, not {}",
                                                    options.credentials.certificate.native(), identity.node, node->id));
  }
  Result<LockedDirectory> directory = LockDataDirectory(options.data_directory, options.config, *node);
  FIRN_RETURN_IF_ERROR(directory);
  const std::shared_ptr<LevelGuard> levels = (*context)->levels;
  FIRN_RETURN_IF_ERROR(levels->Require(directory->required_level));
  levels->SetWriter(std::bind_front(StampDataDirectory, options.data_directory, options.config, *node));
  Result<UniqueDescriptor> socket = Listen(node->address);
  FIRN_RETURN_IF_ERROR(socket);

  std::unique_ptr<ServerHost> host(new ServerHost);
  host->context_ = *context;
  host->directory_lock_ = std::move(directory->lock);
  host->socket_ = *std::move(socket);
  host->disk_ = CreateLocalDisk(options.data_directory, options.config.store_memory_limit);
  host->environment_ = {.config = options.config, .node = node->id, .disk = host->disk_.get()};
  host->environment_.data_directory = std::filesystem::absolute(options.data_directory);
  host->environment_.get_data_disk = CreateDataDiskSource(host->environment_.data_directory);
  host->environment_.require_feature_level = std::bind_front(&LevelGuard::Require, levels);
  host->StartThreads(GetReactorCount(options, node->role), GetIoThreadCount(options, node->role),
                     options.max_direct_client_count);
  if (node->role == kMetaRole) {
    auto& log = host->log_thread_;
    log.thread = StartServingThread("firn-log");
    log.object = log.thread->RunFunction([&] { return std::make_unique<LogEndpoint>(*context); });
    host->environment_.log_reactor = {&log.thread->GetLoop(), &log.object->network};
  }
  host->StartListeners();
  return host;
}

ServerHost::~ServerHost() {
  for (auto& listener : listeners_) listener.thread->RunFunction([&] { listener.object.reset(); });
  for (auto& io_thread : io_threads_) io_thread.thread->RunFunction([&] { io_thread.object.reset(); });
  for (auto& reactor : reactors_) reactor.thread->RunFunction([&] { reactor.object.reset(); });
  if (log_thread_.thread) log_thread_.thread->RunFunction([&] { log_thread_.object.reset(); });
}

void ServerHost::StartThreads(uint32_t reactor_count, uint32_t io_thread_count, size_t max_direct_client_count) {
  for (uint32_t index = 0; index < io_thread_count; ++index) {
    io_threads_.emplace_back(StartServingThread(fmt::format("firn-io-{}", index)));
  }
  std::vector<std::vector<ReactorPipes>> pipes_by_io_thread(io_thread_count);
  for (uint32_t index = 0; index < reactor_count; ++index) {
    auto& reactor = reactors_.emplace_back(StartServingThread(fmt::format("firn-reactor-{}", index)));
    std::vector<ReactorPipes> pipes;
    for (uint32_t io_index = 0; io_index < io_thread_count; ++io_index) {
      pipes.push_back({std::make_shared<FramePipe>(reactor.thread->GetLoop()),
                       std::make_shared<FramePipe>(io_threads_[io_index].thread->GetLoop())});
      pipes_by_io_thread[io_index].push_back(pipes.back());
    }
    reactor.object = reactor.thread->RunFunction([&] {
      return std::make_unique<ReactorEndpoint>(context_, index, reactor_count, pipes, max_direct_client_count);
    });
    environment_.reactors.push_back({&reactor.thread->GetLoop(), &reactor.object->network});
  }
  for (uint32_t index = 0; index < io_thread_count; ++index) {
    io_threads_[index].object = io_threads_[index].thread->RunFunction(
        [&] { return std::make_unique<ConnectionMultiplexer>(*context_, pipes_by_io_thread[index]); });
  }
}

void ServerHost::StartListeners() {
  while (listeners_.size() < std::min(reactors_.size(), kMaxListenerCount)) {
    auto& listener = listeners_.emplace_back(std::make_unique<LoopThread>("firn-accept", LoopOptions{0s}));
    listener.object = listener.thread->RunFunction([this] {
      return std::make_unique<Listener>(*context_, socket_.Get(), std::bind_front(&ServerHost::HandOver, this));
    });
  }
}

void ServerHost::HandOver(std::shared_ptr<Connection> connection, const CallContext& caller) {
  if (caller.reactor_key == kAllReactors) {
    auto& io_thread = io_threads_[shared_connection_count_++ % io_threads_.size()];
    io_thread.thread->GetLoop().Post(
        [&io_thread, connection = std::move(connection)] { io_thread.object->AdoptConnection(connection); });
  } else if (caller.reactor_key == kLogReactorKey && log_thread_.thread) {
    log_thread_.thread->GetLoop().Post([this, connection = std::move(connection), caller] {
      log_thread_.object->acceptor.AdoptConnection(connection, caller);
    });
  } else {
    auto& reactor = reactors_[caller.reactor_key % reactors_.size()];
    reactor.thread->GetLoop().Post([&reactor, connection = std::move(connection), caller] {
      reactor.object->acceptor.AdoptConnection(connection, caller);
    });
  }
}

}  // namespace firn
