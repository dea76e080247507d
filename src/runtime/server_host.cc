#include "runtime/server_host.h"

#include <algorithm>

#include "cluster/placement.h"
#include "runtime/data_directory.h"
#include "runtime/local_disk.h"
#include "runtime/socket.h"

namespace firn {
namespace {

constexpr size_t kMaxListenerCount = 4;

uint32_t GetLaneCount(const ServerOptions& options, Role role) {
  if (options.lane_count != 0) return options.lane_count;
  if (role == kDataRole) return std::clamp(std::thread::hardware_concurrency() / 2, 1U, 1 + kTransferLaneCount);
  if (role != kMetaRole) return 1;
  if (options.config.meta_thread_count != 0) return options.config.meta_thread_count;
  // The other cores serve the log, compaction and the kernel's network stack.
  return std::clamp(std::thread::hardware_concurrency() / 2, 1U, options.config.shard_count);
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
  Result<UniqueDescriptor> lock = LockDataDirectory(options.data_directory, options.config, *node);
  FIRN_RETURN_IF_ERROR(lock);
  Result<UniqueDescriptor> socket = Listen(node->address);
  FIRN_RETURN_IF_ERROR(socket);

  std::unique_ptr<ServerHost> host(new ServerHost);
  host->context_ = *context;
  host->directory_lock_ = *std::move(lock);
  host->socket_ = *std::move(socket);
  host->disk_ = CreateLocalDisk(options.data_directory, options.config.store_memory_limit);
  host->environment_ = {.config = options.config, .node = node->id, .disk = host->disk_.get()};
  host->StartLanes(GetLaneCount(options, node->role));
  host->StartListeners();
  return host;
}

ServerHost::~ServerHost() {
  for (auto& listener : listeners_) listener.thread->RunFunction([&] { listener.object.reset(); });
  for (auto& lane : lanes_) lane.thread->RunFunction([&] { lane.object.reset(); });
}

void ServerHost::StartLanes(uint32_t lane_count) {
  for (uint32_t index = 0; index < lane_count; ++index) {
    auto& lane = lanes_.emplace_back(std::make_unique<LoopThread>(fmt::format("firn-lane-{}", index)));
    lane.object = lane.thread->RunFunction([this] { return std::make_unique<TcpNetwork>(context_); });
    environment_.lanes.push_back({&lane.thread->GetLoop(), lane.object.get()});
  }
}

void ServerHost::StartListeners() {
  while (listeners_.size() < std::min(lanes_.size(), kMaxListenerCount)) {
    auto& listener = listeners_.emplace_back(std::make_unique<LoopThread>("firn-accept", LoopOptions{0s}));
    listener.object = listener.thread->RunFunction([this] {
      return std::make_unique<Listener>(*context_, socket_.Get(), std::bind_front(&ServerHost::HandOver, this));
    });
  }
}

void ServerHost::HandOver(std::shared_ptr<Connection> connection, const CallContext& caller) {
  const auto lane_count = static_cast<uint32_t>(lanes_.size());
  auto& lane = lanes_[caller.lane_key % lane_count];
  lane.thread->GetLoop().Post([&lane, connection = std::move(connection), caller, lane_count] {
    lane.object->AdoptConnection(connection, caller, lane_count);
  });
}

}  // namespace firn
