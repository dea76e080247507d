#pragma once

#include <map>
#include <numeric>
#include <string_view>

#include "cluster/meta_methods.h"
#include "cluster/shard_router.h"
#include "common/limits.h"
#include "common/retry_delays.h"
#include "io/task_scope.h"
#include "meta/recovery/methods.h"

namespace firn::backup {

// `total_count` is an estimate, or 0 if it is unknown.
using ProgressHandler = Function<void(std::string_view step, uint64_t done_count, uint64_t total_count)>;

// What the steps of one backup or restore share. `network` needs the certificate of a metadata node.
class Context {
 public:
  Context(Network& network, const ClusterConfig& config, ProgressHandler handle_progress)
      : network_(network), config_(config), router_(network, config), handle_progress_(std::move(handle_progress)) {}

  Network& GetNetwork() { return network_; }
  const ClusterConfig& GetConfig() const { return config_; }
  SharedMap GetMap() { return router_.GetMapClient().GetSharedMap(); }
  Task<Status> FetchLatestMap() {
    const TimePoint deadline = GetNow() + kCallTimeout;
    while (!co_await router_.GetMapClient().FetchLatestMap()) {
      if (GetNow() >= deadline)
        co_return Status(pb::UNAVAILABLE, "the cluster map has no leader that answers; start the metadata nodes");
      co_await Sleep(100ms);
    }
    shard_count_ = firn::GetShardCount(*GetMap());
    co_return Status();
  }
  // As of the last FetchLatestMap.
  ShardId GetShardCount() const { return shard_count_; }

  template <typename Request, typename Response>
  Task<Result<Response>> CallShard(ShardId shard, Method<Request, Response> method,
                                   const std::type_identity_t<Request>& request) {
    return router_.Call(shard, method, request, GetNow() + kCallTimeout, kRequestTimeout);
  }

  template <typename Request, typename Response>
  Task<Result<Response>> CallStorageNode(NodeId node, Method<Request, Response> method, const Request& request) {
    for (const TimePoint deadline = GetNow() + kRequestTimeout;; co_await Sleep(kForegroundRetryDelay)) {
      Result<Response> response = co_await CallNode(network_, {node}, method, request, kRequestTimeout);
      if (response.ok()) co_return response;
      if (GetNow() < deadline) continue;
      co_return Status(pb::UNAVAILABLE, fmt::format("{} does not answer: {}", FindNode(*GetMap(), node)->name(),
                                                    response.status().ToString()));
    }
  }

  // Both run `step` for the shards at once. The first error cancels the others.
  Task<Status> RunForEachShard(Function<Task<Status>(ShardId)> step) {
    std::vector<ShardId> shards(shard_count_);
    std::iota(shards.begin(), shards.end(), kFirstShard);
    return RunForShards(std::move(shards), std::move(step));
  }
  static Task<Status> RunForShards(std::vector<ShardId> shards, Function<Task<Status>(ShardId)> step) {
    if (shards.empty()) co_return Status();
    Future<Status> outcome;
    ShardId remaining_count = shards.size();
    TaskScope tasks;
    for (const ShardId shard : shards) tasks.Spawn(RunStep(step(shard), remaining_count, outcome));
    co_return co_await outcome.Take();
  }

  using Statuses = std::map<ShardId, pb::RecoveryStatus>;
  Task<Result<Statuses>> FetchStatuses(pb::RecoveryStatusRequest request) {
    Statuses statuses;
    FIRN_CO_RETURN_IF_ERROR(
        co_await RunForEachShard([&](ShardId shard) { return FetchStatus(shard, request, statuses[shard]); }));
    co_return statuses;
  }

  // A halt ends only when an operator acts, so its error is not retryable.
  Task<Status> CheckNoShardIsHalted() {
    return RunForEachShard([this](ShardId shard) { return CheckIsNotHalted(shard); });
  }
  Task<Status> CheckIsNotHalted(ShardId shard) {
    const Result<pb::ShardStatus> status = co_await CallShard(shard, methods::kGetShardStatus, {});
    FIRN_CO_RETURN_IF_ERROR(status);
    co_return status->history_conflict().empty() ? Status() : Status(pb::CORRUPTED, status->history_conflict());
  }

  void BeginStep(std::string_view step, uint64_t total_count) {
    step_ = step;
    total_count_ = total_count;
    done_count_ = 0;
    AddProgress(0);
  }
  void AddProgress(uint64_t count) { handle_progress_(step_, done_count_ += count, total_count_); }

 private:
  static constexpr Duration kCallTimeout = 30s;

  Task<Status> FetchStatus(ShardId shard, const pb::RecoveryStatusRequest& request, pb::RecoveryStatus& status) {
    const Result<pb::RecoveryStatus> response = co_await CallShard(shard, methods::kGetRecoveryStatus, request);
    if (response.ok()) status = *response;
    co_return response.status();
  }

  static Task<> RunStep(Task<Status> step, ShardId& remaining_count, Future<Status> outcome) {
    Status status = co_await step;
    if (!status.ok() || --remaining_count == 0) outcome.Set(std::move(status));
  }

  Network& network_;
  const ClusterConfig& config_;
  ShardRouter router_;
  ProgressHandler handle_progress_;
  ShardId shard_count_ = 0;
  std::string_view step_;
  uint64_t done_count_ = 0;
  uint64_t total_count_ = 0;
};

}  // namespace firn::backup
