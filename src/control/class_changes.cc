#include "control/class_changes.h"

#include "cluster/class_methods.h"
#include "common/class_registry.h"
#include "common/escape.h"
#include "common/retry_delays.h"
#include "control/task_slots.h"

namespace firn {
namespace {

// A change must not wait for a shard that is down, only to drop the records of deleted directories.
constexpr Duration kExistenceTimeout = 1s;

uint64_t GetNowMs() { return ToMilliseconds(Duration(GetWallTime())); }

void RestartPeriod(const pb::ClassRegistry& registry, pb::ClassRoot& root) {
  root.set_epoch(registry.version() + 1);
  root.set_change_time_ms(GetNowMs());
}

Task<Result<Fid>> FetchParentUntil(ShardRouter& router, Fid directory, TimePoint deadline) {
  pb::ReadAncestorsRequest request;
  request.add_directories(directory);
  const auto response = co_await router.Call(GetShard(directory), methods::kReadAncestors, request, deadline);
  FIRN_CO_RETURN_IF_ERROR(response);
  co_return response->directories(0).parent();
}

// Below kFormat5Level only the registry has the class of a deleted directory, which an undelete applies again. So such
// a record stays unless its space is needed, or its class is `removed_class`.
Task<> RemoveObsoleteRoots(ShardRouter& router, pb::ClassRegistry& registry, std::string removed_class) {
  uint64_t max_period_ms = 0;
  for (const pb::ClassPolicy& policy : registry.classes())
    max_period_ms = std::max(max_period_ms, policy.delete_unused_after_ms());
  std::vector<Task<Result<Fid>>> reads;
  for (const pb::ClassRoot& root : registry.roots())
    reads.push_back(FetchParentUntil(router, root.directory(), GetNow() + kExistenceTimeout));
  const std::vector<Result<Fid>> parents = co_await WhenAll(std::move(reads));
  // The period counts only while a shard serves, and this host's clock may be wrong. So such a record is dropped only
  // when its space is needed.
  const bool is_full = registry.roots_size() >= kMaxClassRootCount;
  for (int index = registry.roots_size(); index-- > 0;) {
    const pb::ClassRoot& root = registry.roots(index);
    const bool is_outdated =
        is_full && root.class_name().empty() && root.change_time_ms() + 2 * max_period_ms < GetNowMs();
    const bool is_deleted = parents[index].ok() && *parents[index] == 0;
    if (is_outdated || (is_deleted && (is_full || root.class_name().empty() || root.class_name() == removed_class)))
      registry.mutable_roots()->DeleteSubrange(index, 1);
  }
}

Status SetClass(const pb::ClassPolicy& policy, pb::ClassRegistry& registry) {
  if (policy.name().empty()) return {pb::INVALID_ARGUMENT, "The class has no name"};
  auto& classes = *registry.mutable_classes();
  const auto found = std::ranges::find(classes, policy.name(), &pb::ClassPolicy::name);
  if (found == classes.end() && classes.size() >= kMaxClassCount)
    return {pb::NO_SPACE, fmt::format("There are already {} classes", kMaxClassCount)};
  pb::ClassPolicy& stored = found != classes.end() ? *found : *classes.Add();
  const bool restarts_period = stored.SerializeAsString() != policy.SerializeAsString();
  for (pb::ClassRoot& root : *registry.mutable_roots()) {
    if (restarts_period && root.class_name() == policy.name()) RestartPeriod(registry, root);
  }
  stored = policy;
  std::ranges::sort(classes, {}, &pb::ClassPolicy::name);
  return {};
}

Status RemoveClass(const std::string& name, pb::ClassRegistry& registry) {
  auto& classes = *registry.mutable_classes();
  const auto found = std::ranges::find(classes, name, &pb::ClassPolicy::name);
  if (found == classes.end()) return MakeMissingClassError(name);
  if (const auto count = std::ranges::count(registry.roots(), name, &pb::ClassRoot::class_name); count != 0) {
    return {pb::NOT_EMPTY,
            fmt::format("The class \"{}\" is still applied to {} of the directories that `firn class list` shows; "
                        "run `firn class unapply` first",
                        name, count)};
  }
  classes.erase(found);
  return {};
}

// An empty `name` takes the class from `directory`.
Status ApplyClass(const std::string& name, Fid directory, pb::ClassRegistry& registry) {
  if (name.empty() && FindAppliedClass(registry, directory) == nullptr)
    return {pb::NOT_FOUND, "No class is applied to this directory itself"};
  if (!name.empty() && FindClass(registry, name) == nullptr) return MakeMissingClassError(name);
  auto& roots = *registry.mutable_roots();
  const auto found = std::ranges::find(roots, directory, &pb::ClassRoot::directory);
  if (found == roots.end() && roots.size() >= kMaxClassRootCount)
    return {pb::NO_SPACE,
            fmt::format("{} directories already have a class, or have recently lost one", kMaxClassRootCount)};
  pb::ClassRoot& root = found != roots.end() ? *found : *roots.Add();
  root.set_directory(directory);
  root.set_class_name(name);
  RestartPeriod(registry, root);
  std::ranges::sort(roots, {}, &pb::ClassRoot::directory);
  return {};
}

Status EditRegistry(const pb::ClassJob& job, Fid directory, pb::ClassRegistry& registry) {
  if (job.has_set()) return SetClass(job.set(), registry);
  return job.has_remove() ? RemoveClass(job.remove(), registry) : ApplyClass(job.apply(), directory, registry);
}

Task<Status> StoreChange(ShardRouter& router, Fid directory, const pb::ClassJob& job) {
  const TimePoint deadline = GetNow() + kJobOutageTimeout;
  for (bool is_repeat = false; GetNow() < deadline; is_repeat = true) {
    Result<pb::ClassRegistry> registry = co_await FetchClassRegistry(router);
    FIRN_CO_RETURN_IF_ERROR(registry);
    const std::string previous = registry->SerializeAsString();
    co_await RemoveObsoleteRoots(router, *registry, job.remove());
    const Status edited = EditRegistry(job, directory, *registry);
    // The previous attempt may have succeeded, and lost its reply.
    if (is_repeat && edited.code() == pb::NOT_FOUND && !job.has_apply()) co_return Status();
    if (!edited.ok() || registry->SerializeAsString() == previous) co_return edited;
    pb::UpdateClassesRequest request;
    *request.mutable_replacement() = *std::move(registry);
    const Status stored = (co_await router.Call(kFirstShard, methods::kUpdateClasses, request, deadline)).status();
    if (stored.code() != pb::STALE) co_return stored;
  }
  co_return Status(pb::UNAVAILABLE, "Other commands keep changing the classes");
}

Task<Status> WaitForShards(ShardRouter& router) {
  pb::UpdateClassesRequest request;
  request.set_waits_for_shards(true);
  const TimePoint deadline = GetNow() + kJobOutageTimeout;
  while (true) {
    const Status status =
        (co_await router.Call(kFirstShard, methods::kUpdateClasses, request, GetNow() + kRequestTimeout)).status();
    if (status.ok()) co_return status;
    if (GetNow() >= deadline)
      co_return Status(pb::UNAVAILABLE,
                       "The change is stored, but not yet in effect on all shards: " + status.message());
    co_await Sleep(kForegroundRetryDelay);
  }
}

}  // namespace

Task<Result<pb::ClassRegistry>> FetchClassRegistry(ShardRouter& router) {
  const pb::UpdateClassesRequest request;
  co_return co_await router.Call(kFirstShard, methods::kUpdateClasses, request, GetNow() + kJobOutageTimeout);
}

Task<Result<Fid>> FetchParentDirectory(ShardRouter& router, Fid directory) {
  return FetchParentUntil(router, directory, GetNow() + kJobOutageTimeout);
}

Status MakeMissingClassError(std::string_view name) {
  return {pb::NOT_FOUND, fmt::format("There is no class \"{}\"", EscapeName(name))};
}

Task<Status> ChangeClasses(ShardRouter& router, Fid directory, pb::ClassJob job) {
  FIRN_CO_RETURN_IF_ERROR(co_await StoreChange(router, directory, job));
  co_return co_await WaitForShards(router);
}

}  // namespace firn
