#include "fuse/callers/shared_mappings.h"

#include <algorithm>
#include <bit>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kSearchTimeout = 1s;

}  // namespace

bool OverlapsWritableMapping(pid_t thread, const std::vector<iovec>& segments, const std::vector<Fid>& fids) {
  const std::string mappings = ReadProcFile(thread, "maps");
  for (const absl::string_view line : absl::StrSplit(mappings, '\n')) {
    // The addresses, permissions, offset, device and inode number.
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::MaxSplits(' ', 5));
    if (fields.size() <= 4 || fields[1][1] != 'w' || fields[1][3] != 's') continue;
    const std::pair<absl::string_view, absl::string_view> addresses = absl::StrSplit(fields[0], '-');
    Fid fid = 0;
    uintptr_t begin = 0;
    uintptr_t end = 0;
    const auto is_overlapping = [&](const iovec& segment) {
      const auto address = std::bit_cast<uintptr_t>(segment.iov_base);
      return address < end && begin < address + segment.iov_len;
    };
    if (absl::SimpleAtoi(fields[4], &fid) && std::ranges::find(fids, fid) != fids.end() &&
        absl::SimpleHexAtoi(addresses.first, &begin) && absl::SimpleHexAtoi(addresses.second, &end) &&
        std::ranges::any_of(segments, is_overlapping)) {
      return true;
    }
  }
  return mappings.empty();
}

// The search waits for the lock of the thread's address space, which a page fault on this mount may hold.
Task<bool> MayHaveWritableMapping(pid_t thread, Fid fid) {
  const auto search = [=] { return OverlapsWritableMapping(thread, {iovec{nullptr, SIZE_MAX}}, {fid}); };
  co_return (co_await RunBlockingUntil(GetNow() + kSearchTimeout, search)).value_or(true);
}

}  // namespace firn
