#include "meta/server/class_registry_service.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "cluster/class_methods.h"
#include "cluster/class_walk.h"
#include "common/class_registry.h"
#include "common/retry_delays.h"
#include "common/versions.h"

namespace firn::meta {
namespace {

constexpr Duration kCopyTimeout = ShardRouter::kDefaultAttemptTimeout / 2;
constexpr int kMaxRunningWalkCount = 4;
constexpr int kWalksPerPeriod = 16;
constexpr Duration kMinWalkInterval = 500ms;
constexpr Duration kMaxWalkInterval = 6h;
constexpr Duration kFailedWalkInterval = 1min;

// Has no value if `policy` needs no walks.
std::optional<Duration> GetWalkInterval(const pb::ClassPolicy& policy) {
  uint64_t period_ms = UINT64_MAX;
  if (policy.has_archive_after_ms()) period_ms = policy.archive_after_ms();
  if (policy.has_release_after_ms()) period_ms = std::min(period_ms, policy.release_after_ms());
  if (policy.has_delete_unused_after_ms()) period_ms = std::min(period_ms, policy.delete_unused_after_ms());
  if (period_ms == UINT64_MAX) return std::nullopt;
  return std::clamp<Duration>(std::chrono::milliseconds(period_ms / kWalksPerPeriod), kMinWalkInterval,
                              kMaxWalkInterval);
}

Task<> CountDeletions(const pb::SweepResponse& response, uint64_t& deleted_count) {
  deleted_count += response.deleted_count();
  co_return;
}

}  // namespace

ClassRegistryService::ClassRegistryService(LeaderCore& core, ClassResolver& classes) : core_(core), classes_(classes) {
  if (core_.GetShardId() == kFirstShard) tasks_.Spawn(Run());
}

Task<Status> ClassRegistryService::CheckCanServe(ErrorCode level_error) {
  const auto has_level = [this] { return GetFeatureLevel(core_.GetRouter().GetMap()) >= kClassesLevel; };
  if (!has_level() && !co_await core_.GetRouter().GetMapClient().FetchLatestMap()) co_return pb::UNAVAILABLE;
  if (!has_level())
    co_return Status(level_error,
                     fmt::format("Classes need feature level {}; run `firn upgrade finalize`", kClassesLevel));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  co_return core_.CheckHistory();
}

Task<Result<pb::ClassRegistry>> ClassRegistryService::UpdateClasses(const CallContext& /*context*/,
                                                                    const pb::UpdateClassesRequest& request) {
  if (core_.GetShardId() != kFirstShard) co_return pb::INVALID_ARGUMENT;
  FIRN_CO_RETURN_IF_ERROR(co_await CheckCanServe(pb::NOT_SUPPORTED));
  if (request.has_replacement()) {
    pb::ClassCommand command;
    *command.mutable_replace_registry() = request.replacement();
    FIRN_CO_RETURN_IF_ERROR(co_await ExecuteClassCommand(core_, std::move(command)));
  }
  if (request.waits_for_shards()) FIRN_CO_RETURN_IF_ERROR(co_await CopyToShards());
  co_return *classes_.GetRegistry();
}

Task<Result<pb::Empty>> ClassRegistryService::CopyClasses(const CallContext& /*context*/,
                                                          const pb::ClassRegistry& request) {
  if (core_.GetShardId() == kFirstShard) co_return pb::INVALID_ARGUMENT;
  FIRN_CO_RETURN_IF_ERROR(co_await CheckCanServe(pb::UNAVAILABLE));
  if (request.version() <= classes_.GetRegistry()->version()) co_return pb::Empty();
  pb::ClassCommand command;
  *command.mutable_copy_registry() = request;
  FIRN_CO_RETURN_IF_ERROR(co_await ExecuteClassCommand(core_, std::move(command)));
  co_return pb::Empty();
}

Task<> ClassRegistryService::Run() {
  uint64_t walked_version = 0;
  while (true) {
    while (classes_.GetRegistry()->version() == 0) co_await classes_.GetChangeNotifier().Wait();
    co_await Sleep(kBackgroundRetryDelay);
    if (!core_.CheckHistory().ok()) continue;
    const std::shared_ptr<const pb::ClassRegistry> registry = classes_.GetRegistry();
    std::ignore = co_await CopyToShards();
    if (std::exchange(walked_version, registry->version()) == registry->version()) continue;
    walks_.CancelAll();
    for (const pb::ClassRoot& root : registry->roots()) {
      const pb::ClassPolicy* policy = FindClass(*registry, root.class_name());
      if (const auto interval = policy != nullptr ? GetWalkInterval(*policy) : std::nullopt)
        walks_.Spawn(RunWalks(registry, root.directory(), *interval));
    }
  }
}

Task<Status> ClassRegistryService::CopyToShards() {
  const std::shared_ptr<const pb::ClassRegistry> registry = classes_.GetRegistry();
  std::vector<Task<Status>> copies;
  for (ShardId shard = kFirstShard + 1; core_.GetRouter().HasShard(shard); ++shard) {
    if (copied_versions_[shard] < registry->version()) copies.push_back(CopyToShard(shard, *registry));
  }
  for (const Status& status : co_await WhenAll(std::move(copies))) FIRN_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> ClassRegistryService::CopyToShard(ShardId shard, const pb::ClassRegistry& registry) {
  if (!(co_await core_.GetRouter().Call(shard, methods::kCopyClasses, registry, GetNow() + kCopyTimeout)).ok())
    co_return Status(pb::BUSY, fmt::format("shard {} does not answer", shard));
  copied_versions_[shard] = std::max(copied_versions_[shard], registry.version());
  co_return Status();
}

Task<> ClassRegistryService::RunWalks(std::shared_ptr<const pb::ClassRegistry> registry, Fid root, Duration interval) {
  pb::SweepRequest request;
  request.set_root(root);
  while (true) {
    while (running_walk_count_ == kMaxRunningWalkCount) co_await walk_ended_.Wait();
    const TimePoint start_time = GetNow();
    uint64_t deleted_count = 0;
    Status status;
    {
      ++running_walk_count_;
      const absl::Cleanup end_walk = [this] {
        --running_walk_count_;
        walk_ended_.NotifyAll();
      };
      status = co_await WalkClassTree(core_.GetRouter(), *registry, request, [&](const pb::SweepResponse& response) {
        return CountDeletions(response, deleted_count);
      });
    }
    const Duration duration = GetNow() - start_time;
    if (deleted_count != 0 || (!status.ok() && status.code() != pb::STALE)) {
      spdlog::info("class {}: the walk of FID {:#x} has deleted {} unused files in {} ms{}",
                   FindClassRoot(*registry, root)->class_name(), root, deleted_count, ToMilliseconds(duration),
                   status.ok() ? "" : ", and is incomplete: " + status.ToString());
    }
    // A large tree with a short period is not walked all the time, unless files keep becoming due.
    co_await Sleep(status.ok() ? std::max(interval, deleted_count == 0 ? duration : 0s)
                               : std::min(interval, kFailedWalkInterval));
  }
}

}  // namespace firn::meta
