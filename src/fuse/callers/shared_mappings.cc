#include "fuse/callers/shared_mappings.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <bit>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "runtime/local_file.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kSearchTimeout = 1s;

// The kernel's procmap_query, since Linux 6.11.
struct MappingQuery {
  static constexpr uint64_t kWritable = 0x02;
  static constexpr uint64_t kShared = 0x08;
  static constexpr uint64_t kCoveringOrNext = 0x10;

  uint64_t size = sizeof(MappingQuery);
  uint64_t query_flags = kWritable | kShared | kCoveringOrNext;
  uint64_t query_address = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t flags = 0;
  uint64_t page_size = 0;
  uint64_t offset = 0;
  uint64_t inode_number = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  std::array<uint64_t, 3> name_and_build_id = {};
};
constexpr auto kMappingQueryCommand = _IOWR('f', 17, MappingQuery);  // PROCMAP_QUERY

dev_t ParseDevice(absl::string_view text) {
  const std::pair<absl::string_view, absl::string_view> numbers = absl::StrSplit(text, ':');
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  if (!absl::SimpleHexAtoi(numbers.first, &major_number) || !absl::SimpleHexAtoi(numbers.second, &minor_number))
    return 0;
  return makedev(major_number, minor_number);
}

}  // namespace

bool OverlapsWritableMapping(pid_t thread, const std::vector<iovec>& segments,
                             absl::FunctionRef<bool(dev_t, Fid)> is_selected) {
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
    if (absl::SimpleAtoi(fields[4], &fid) && absl::SimpleHexAtoi(addresses.first, &begin) &&
        absl::SimpleHexAtoi(addresses.second, &end) && std::ranges::any_of(segments, is_overlapping) &&
        is_selected(ParseDevice(fields[3]), fid)) {
      return true;
    }
  }
  return mappings.empty();
}

// The query formats no text, which takes milliseconds for thousands of mappings.
bool HasWritableMapping(pid_t thread, absl::FunctionRef<bool(dev_t, Fid)> is_selected) {
  const UniqueDescriptor maps(open(fmt::format("/proc/{0}/task/{0}/maps", thread).c_str(), O_RDONLY | O_CLOEXEC));
  if (!maps.IsOpen()) return true;
  for (MappingQuery query; ioctl(maps.Get(), kMappingQueryCommand, &query) == 0; query = {.query_address = query.end}) {
    if (is_selected(makedev(query.device_major, query.device_minor), query.inode_number)) return true;
  }
  // A thread of the kernel has no address space.
  if (errno == ENOENT || read(maps.Get(), std::array<char, 1>().data(), 1) == 0) return false;
  return OverlapsWritableMapping(thread, {iovec{nullptr, SIZE_MAX}}, is_selected);
}

// The search waits for the lock of the thread's address space, which a page fault on this mount may hold.
Task<bool> MayHaveWritableMapping(pid_t thread, Fid fid) {
  const auto search = [=] {
    return OverlapsWritableMapping(thread, {iovec{nullptr, SIZE_MAX}},
                                   [fid](dev_t, Fid mapped_fid) { return mapped_fid == fid; });
  };
  co_return (co_await RunBlockingUntil(GetNow() + kSearchTimeout, search)).value_or(true);
}

}  // namespace firn
