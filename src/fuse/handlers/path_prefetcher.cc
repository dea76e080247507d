#include "fuse/handlers/path_prefetcher.h"

#include <fcntl.h>

#include <absl/strings/str_split.h>

#include "fuse/callers/thread_memory.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kInspectionTimeout = 50ms;
constexpr Duration kPrefetchTimeout = 1s;
constexpr uint32_t kLeafLinkCount = 2;
// Bounds the work for each component of a very deep path.
constexpr size_t kMaxNameCount = 32;

// The components of each argument of `call` that may be a path.
std::vector<std::vector<std::string>> ReadPathArguments(pid_t thread, const SystemCall& call) {
  std::vector<std::vector<std::string>> paths;
  const size_t argument_count = call.IsRename() || call.IsLink() ? 4 : 2;
  for (const uint64_t address : std::span(call.arguments).first(argument_count)) {
    if (static_cast<int>(address) == AT_FDCWD || address < GetPageSize()) continue;
    paths.push_back(
        absl::StrSplit(ReadPath(thread, address), '/', [](auto name) { return !name.empty() && name != "."; }));
  }
  return paths;
}

}  // namespace

bool PathPrefetcher::MayMissDirectory(Fid parent, const std::string& name) {
  const pb::Attributes* permissions = client_.FindLeasedPermissions(parent);
  if (permissions != nullptr && permissions->link_count() == kLeafLinkCount) return false;
  const std::optional<Fid> child = client_.FindDirectoryHint(parent, name);
  if (child == 0) return false;
  const Fid missing = child && client_.GetNameExpiry(parent, name, *child) > GetNow() ? *child : parent;
  if (missing != parent && client_.FindLeasedPermissions(missing) != nullptr) return false;
  return fetches_.contains(missing) ||
         (final_directories_.Find(parent) == nullptr && refusing_shards_.Find(GetShard(missing)) == nullptr);
}

bool PathPrefetcher::MayMissPermissions(Fid directory) {
  return client_.FindLeasedPermissions(directory) == nullptr && refusing_shards_.Find(GetShard(directory)) == nullptr;
}

Fid PathPrefetcher::FindKnownDirectory(Fid parent, const std::string& name) {
  if (const std::optional<Fid> hint = client_.FindDirectoryHint(parent, name)) return *hint;
  // The kernel keeps dentries for longer than the client keeps hints.
  for (const Node node : nodes_.FindNodes({parent, name})) {
    if (nodes_.IsHashed(node)) return nodes_.GetFid(node);
  }
  return 0;
}

Task<PathPrefetcher::Names> PathPrefetcher::ReadRemainingNames(pid_t thread, Fid directory, const std::string& name) {
  const auto find_remaining_names = [&](const Names& path) {
    const auto first = std::ranges::find_if(path, [&](const std::string& each) {
      return name.empty() ? FindKnownDirectory(directory, each) != 0 : each == name;
    });
    const auto last = std::find(first, path.end(), "..");
    return Names(first, first + std::min<ptrdiff_t>(last - first, kMaxNameCount));
  };
  if (const Names* path = remaining_names_.Find(thread)) {
    if (Names names = find_remaining_names(*path); !names.empty()) co_return names;
  }
  const SystemCall call = co_await ReadSystemCall(thread);
  if (call.IsUnknown()) co_return {};
  const auto read_paths = [thread, call] { return ReadPathArguments(thread, call); };
  const auto paths = co_await RunBlockingUntil(GetNow() + kInspectionTimeout, read_paths);
  for (const Names& path : paths.value_or(std::vector<Names>())) {
    if (Names names = find_remaining_names(path); names.size() > 1) co_return names;
  }
  co_return {};
}

void PathPrefetcher::StartFetches(Fid directory, std::span<const std::string> names) {
  std::vector<Fid> run;  // From the first directory on the current shard that lacks a lease.
  size_t run_index = 0;
  for (size_t index = 0; directory != 0; ++index) {
    const Fid child = index < names.size() ? FindKnownDirectory(directory, names[index]) : 0;
    // The last component is not worth a request that its lookup may have to repeat.
    const bool lacks_name =
        index + 1 < names.size() && client_.GetNameExpiry(directory, names[index], child) <= GetNow();
    if (!run.empty() || (!fetches_.contains(directory) && refusing_shards_.Find(GetShard(directory)) == nullptr &&
                         (lacks_name || client_.FindLeasedPermissions(directory) == nullptr))) {
      if (run.empty()) run_index = index;
      run.push_back(directory);
    }
    if (!run.empty() && (child == 0 || GetShard(child) != GetShard(directory))) {
      const std::span<const std::string> run_names = names.subspan(run_index);
      tasks_.Spawn(FetchDirectories(std::exchange(run, {}), {run_names.begin(), run_names.end()}));
    }
    directory = child;
  }
}

Task<> PathPrefetcher::FetchDirectories(std::vector<Fid> directories, Names names) {
  const Fid first = directories.front();
  const Future<bool> is_done;
  std::erase_if(directories, [&](Fid directory) { return !fetches_.try_emplace(directory, is_done).second; });
  co_await client_.PrefetchPath(first, names, GetNow() + kPrefetchTimeout);
  if (client_.FindLeasedPermissions(first) == nullptr) refusing_shards_.Update(GetShard(first));
  for (const Fid directory : directories) fetches_.erase(directory);
  is_done.Set(true);
}

Task<> PathPrefetcher::WaitForFetch(Fid directory, TimePoint deadline) {
  const auto position = fetches_.find(directory);
  if (position == fetches_.end()) co_return;
  const Future<bool> is_done = position->second;
  co_await is_done.TakeUntil(deadline);
}

Task<> PathPrefetcher::PrefetchDirectories(Request& request, Fid directory, std::string name) {
  if (request.IsRejected()) co_return;
  const TimePoint deadline = GetNow() + request.GetCaller().timeout;
  const TimePoint wait_deadline = GetNow() + request.GetCaller().timeout / 2;
  const Names names = co_await ReadRemainingNames(request.GetThread(), directory, name);
  if (names.size() > 1) {
    remaining_names_.Update(request.GetThread()).assign(names.begin() + (name.empty() ? 0 : 1), names.end());
    StartFetches(directory, names);
  } else if (!name.empty()) {
    final_directories_.Update(directory);
  }
  co_await WaitForFetch(directory, wait_deadline);
  if (const Fid child = name.empty() ? 0 : FindKnownDirectory(directory, name)) {
    if (names.size() > 1) StartFetches(child, std::span(names).subspan(1));
    co_await WaitForFetch(child, wait_deadline);
  }
  request.SetDeadline(deadline);
}

}  // namespace firn
