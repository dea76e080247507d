#include "fuse/callers/shared_mappings.h"

#include <absl/strings/str_split.h>

#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kSearchTimeout = 1s;

bool SearchMappings(pid_t thread, Fid fid) {
  const std::string mappings = ReadProcFile(thread, "maps");
  const std::string inode_number = std::to_string(fid);
  for (const absl::string_view line : absl::StrSplit(mappings, '\n')) {
    // The addresses, permissions, offset, device and inode number.
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::MaxSplits(' ', 5));
    if (fields.size() > 4 && fields[4] == inode_number && fields[1][1] == 'w' && fields[1][3] == 's') return true;
  }
  return mappings.empty();
}

}  // namespace

// The search waits for the lock of the thread's address space, which a page fault on this mount may hold.
Task<bool> MayHaveWritableMapping(pid_t thread, Fid fid) {
  const auto search = [=] { return SearchMappings(thread, fid); };
  co_return (co_await RunBlockingUntil(GetNow() + kSearchTimeout, search)).value_or(true);
}

}  // namespace firn
