#include "fuse/kernel/renamed_names.h"

#include <fcntl.h>

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "fuse/callers/thread_memory.h"
#include "fuse/callers/thread_status.h"
#include "fuse/kernel/working_directories.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

// Appends the other components of the path to `traversed_names`.
RenamedName ReadName(pid_t thread, PathArgument argument, std::vector<std::string>& traversed_names) {
  const std::string path = ReadPath(thread, argument.address);
  const std::vector<std::string> components =
      absl::StrSplit(path, '/', [](auto name) { return !name.empty() && name != "."; });
  if (components.empty()) return {};
  traversed_names.insert(traversed_names.end(), components.begin(), components.end() - 1);
  if (components.size() > 1 || path.starts_with('/')) return {.name = components.back()};
  const std::string link = argument.directory == AT_FDCWD ? "cwd" : fmt::format("fd/{}", argument.directory);
  return {.parent = GetNodeOfPath(fmt::format("/proc/{}/{}", thread, link)), .name = components.back()};
}

// The kernel looks up the last components of a rename after both walks. Unset without CAP_SYS_ADMIN.
std::optional<bool> IsInPathWalk(pid_t thread) {
  const std::string stack = ReadProcFile(thread, "stack");
  if (stack.find("fuse_") == std::string::npos) return std::nullopt;
  return stack.find("link_path_walk") != std::string::npos;
}

}  // namespace

// The read waits for the lock of the thread's address space, which a page fault on this mount may hold.
Task<std::optional<RenamedNames>> ReadRenamedNames(pid_t thread) {
  const auto paths = co_await ReadRenameArguments(thread);
  if (!paths) co_return std::nullopt;
  co_return co_await RunBlockingUntil(GetNow() + kMemoryReadTimeout, [thread, paths = *paths] {
    std::vector<std::string> traversed_names;
    RenamedNames names{ReadName(thread, paths.first, traversed_names), ReadName(thread, paths.second, traversed_names)};
    const std::optional<bool> is_in_path_walk = IsInPathWalk(thread);
    names.is_target_name_traversed =
        std::ranges::count(traversed_names, names.target.name) > 0 && is_in_path_walk.value_or(true);
    names.is_in_path_walk = is_in_path_walk.value_or(false);
    return names;
  });
}

}  // namespace firn
