#include "fuse/callers/permission_check.h"

#include <algorithm>
#include <span>

#include "fuse/callers/thread_memory.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {

AttributeUse ParseAttributeUse(std::string_view stack) {
  const auto has_function = [stack](std::string_view name) { return stack.find(name) != std::string_view::npos; };
  if (!has_function("fuse_")) return AttributeUse::kUnknown;
  if (!has_function("fuse_permission")) return AttributeUse::kStatus;
  return has_function("link_path_walk") ? AttributeUse::kPathWalk : AttributeUse::kPermissionCheck;
}

Task<PermissionCheck> ReadPermissionCheck(pid_t thread) {
  const SystemCall call = co_await ReadSystemCall(thread);
  if (call.IsUnknown()) co_return PermissionCheck{call};
  co_return PermissionCheck{call, ParseAttributeUse(ReadProcFile(thread, "stack"))};
}

Task<bool> HasDotDotComponent(pid_t thread, SystemCall call) {
  // No call has a path in a later argument.
  constexpr size_t kArgumentCount = 4;
  if (call.IsUnknown()) co_return false;
  const auto read_paths = [thread, call] {
    return std::ranges::any_of(std::span(call.arguments).first(kArgumentCount), [thread](uint64_t address) {
      return ("/" + ReadPath(thread, address) + "/").find("/../") != std::string::npos;
    });
  };
  co_return (co_await RunBlockingUntil(GetNow() + kMemoryReadTimeout, read_paths)).value_or(false);
}

}  // namespace firn
