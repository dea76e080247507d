#include "meta/server/class_resolver.h"

#include "cluster/class_methods.h"
#include "common/class_registry.h"
#include "meta/batch_size.h"
#include "meta/state/class_clock.h"
#include "meta/state/class_state.h"
#include "meta/state/policy_index.h"

namespace firn::meta {
namespace {

// A caller may hold the directory-move lock.
constexpr Duration kAncestryTimeout = 1s;

}  // namespace

Task<Status> ExecuteClassCommand(LeaderContext& context, pb::ClassCommand command) {
  pb::Command entry;
  *entry.mutable_classes() = std::move(command);
  const Result<pb::CommandResult> result = co_await context.Execute(std::move(entry));
  co_return result.ok() ? Status(result->error()) : result.status();
}

std::vector<Fid> Ancestry::ListAncestors(Fid directory) const {
  std::vector<Fid> ancestors = {directory};
  // Reads that overlap moves can show a cycle.
  while (ancestors.size() <= directories.size()) {
    const auto known = directories.find(ancestors.back());
    if (known == directories.end() || known->second.parent() == 0) break;
    ancestors.push_back(known->second.parent());
  }
  return ancestors;
}

void ClassResolver::HandleApplied(const pb::ClassCommand& command) {
  if (!command.has_replace_registry() && !command.has_copy_registry()) return;
  LoadRegistry();
  registry_changed_.NotifyAll();
}

void ClassResolver::LoadRegistry() {
  registry_ = std::make_shared<pb::ClassRegistry>(ReadClassRegistry(core_.GetState()));
  uint64_t min_period_ms = UINT64_MAX;
  has_archive_rules_ = has_expiry_ = false;
  for (const pb::ClassRoot& root : registry_->roots()) {
    const pb::ClassPolicy* policy = FindClass(*registry_, root.class_name());
    if (policy == nullptr) continue;
    has_archive_rules_ |= policy->no_archive() || policy->has_archive_after_ms();
    has_expiry_ |= policy->has_delete_unused_after_ms();
    for (const uint64_t period_ms : {policy->release_after_ms(), policy->delete_unused_after_ms()}) {
      if (period_ms != 0) min_period_ms = std::min(min_period_ms, period_ms);
    }
  }
  use_resolution_ = std::chrono::milliseconds(min_period_ms == UINT64_MAX ? 0 : GetUseResolutionMs(min_period_ms));
}

Task<Ancestry> ClassResolver::FetchAncestry(std::set<Fid> directories, pb::ReadAncestorsRequest options,
                                            Fid extra_root) {
  return FetchAncestryBelow(std::move(directories), std::move(options), [this, extra_root](Fid fid) {
    return fid == extra_root || FindAppliedClass(*registry_, fid) != nullptr;
  });
}

Task<bool> ClassResolver::MayHaveMoved(Fid directory, uint64_t min_age_ms) {
  pb::ReadAncestorsRequest options;
  options.set_min_age_ms(min_age_ms);
  const Ancestry ancestry = co_await FetchAncestryBelow({directory}, options, [](Fid /*fid*/) { return false; });
  co_return ancestry.ListAncestors(directory).back() != kRootFid ||
      std::ranges::any_of(ancestry.directories, [](const auto& entry) { return entry.second.is_recently_moved(); });
}

Task<bool> ClassResolver::ProbeShards() {
  const pb::ReadAncestorsRequest request;
  std::vector<Task<Result<pb::ReadAncestorsResponse>>> calls;
  for (ShardId shard = kFirstShard; shard <= core_.GetRouter().GetMap().open_shard_count(); ++shard) {
    if (shard != core_.GetShardId())
      calls.push_back(core_.GetRouter().Call(shard, methods::kReadAncestors, request, GetNow() + kAncestryTimeout));
  }
  co_return std::ranges::all_of(co_await WhenAll(std::move(calls)), &Result<pb::ReadAncestorsResponse>::ok);
}

Task<Ancestry> ClassResolver::FetchAncestryBelow(std::set<Fid> directories, pb::ReadAncestorsRequest options,
                                                 Function<bool(Fid)> is_root) {
  Ancestry ancestry;
  std::set<ShardId> failed_shards;
  while (!directories.empty()) {
    std::map<ShardId, pb::ReadAncestorsRequest> requests;
    for (const Fid fid : std::exchange(directories, {})) {
      if (fid == 0 || fid == kRootFid || ancestry.directories.contains(fid) || is_root(fid)) continue;
      if (failed_shards.contains(GetShard(fid))) {
        ancestry.unreadable_directories.insert(fid);
        continue;
      }
      pb::ReadAncestorsRequest& request = requests.try_emplace(GetShard(fid), options).first->second;
      request.directories_size() < kMaxBatchSize ? request.add_directories(fid) : void(directories.insert(fid));
    }
    std::vector<Task<Result<pb::ReadAncestorsResponse>>> calls;
    calls.reserve(requests.size());
    for (const auto& [shard, request] : requests)
      calls.push_back(core_.GetRouter().Call(shard, methods::kReadAncestors, request, GetNow() + kAncestryTimeout));
    auto request = requests.begin();
    for (const Result<pb::ReadAncestorsResponse>& response : co_await WhenAll(std::move(calls))) {
      const auto& fids = request->second.directories();
      if (!response.ok() || response->directories_size() != fids.size()) {
        failed_shards.insert(request->first);
        ancestry.unreadable_directories.insert(fids.begin(), fids.end());
      } else {
        for (int index = 0; index < fids.size(); ++index) {
          ancestry.directories[fids[index]] = response->directories(index);
          directories.insert(response->directories(index).parent());
        }
      }
      ++request;
    }
  }
  co_return ancestry;
}

Task<Result<pb::ReadAncestorsResponse>> ClassResolver::ReadAncestors(const CallContext& /*context*/,
                                                                     const pb::ReadAncestorsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("directories", request.directories_size()));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  // A move that has been decided may still have its intent.
  const TimePoint deadline = GetNow() + kAncestryTimeout;
  for (const Fid fid : request.directories())
    FIRN_CO_RETURN_IF_ERROR(
        co_await core_.WaitForIntent(core_.GetIntents().FindInodeLock(fid), deadline, /*has_waited=*/false));
  FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());

  const uint64_t now_ms = ToEpochMilliseconds(GetWallTime());
  const uint64_t cutoff_ms = request.is_dry_run()
                                 ? now_ms - std::min(now_ms, request.min_age_ms())
                                 : GetCutoff(ReadClassClock(core_.GetState()), request.min_age_ms()).value_or(0);
  pb::ReadAncestorsResponse response;
  for (const Fid fid : request.directories()) {
    pb::ReadAncestorsResponse::Directory& directory = *response.add_directories();
    const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(fid);
    if (!inode) continue;
    directory.set_parent(inode->attributes().parent());
    // Before format 5, only the sharing_time has recorded a move to another directory.
    const WallTime move_time = std::max(inode->rename_time(), inode->attributes().sharing_time());
    directory.set_is_recently_moved(move_time != 0 && ToEpochMilliseconds(move_time) >= cutoff_ms);
  }
  co_return response;
}

}  // namespace firn::meta
