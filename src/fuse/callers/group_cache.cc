#include "fuse/callers/group_cache.h"

#include <linux/capability.h>

#include <iterator>
#include <sstream>

#include "common/permissions.h"
#include "runtime/proc_files.h"

namespace firn {
namespace {

// Bounds the effect of a thread id that another process with the same uid and gid reuses.
constexpr Duration kMaxSharingDuration = 30s;

// The numbers of `field` in the text of /proc/PID/status. Empty if it is absent.
std::vector<uint32_t> ParseNumbers(const std::string& status, const std::string& field) {
  const size_t position = status.find("\n" + field + ":");
  if (position == std::string::npos) return {};
  const size_t start = position + field.size() + 2;
  std::istringstream line(status.substr(start, status.find('\n', start) - start));
  return {std::istream_iterator<uint32_t>(line), {}};
}

}  // namespace

std::vector<uint32_t> ParseGroups(const std::string& status) {
  return status.empty() ? std::vector{kUnknownGroups} : ParseNumbers(status, "Groups");
}

const std::vector<uint32_t>& GroupCache::GetGroups(pid_t thread, uid_t uid, gid_t gid, ThreadEntry& entry) {
  const TimePoint now = GetNow();
  if (entry.identity == std::pair(uid, gid)) {
    if (now < entry.expiry) return entry.groups;
    const auto* shared =
        now < entry.sharing_expiry ? process_groups_.Find(std::tuple(entry.process, uid, gid)) : nullptr;
    if (shared != nullptr && *shared == entry.groups) return entry.groups;
  }
  const std::string status = ReadProcFile(thread, "status");
  const std::vector<uint32_t> process = ParseNumbers(status, "Tgid");
  entry = {{uid, gid}, ParseGroups(status), now + kLifetime};
  // Without this capability a thread changes its groups only through execve, which ends the other threads.
  const uint64_t capabilities = ParseStatusMask(status, "CapPrm").value_or(~uint64_t{0});
  if (process.empty()) return entry.groups;
  if ((capabilities >> CAP_SETGID & 1) != 0) {
    if (uid != 0) entry.expiry = {};  // The groups of root decide nothing.
    return entry.groups;
  }
  entry.process = static_cast<pid_t>(process.front());
  entry.sharing_expiry = now + kMaxSharingDuration;
  process_groups_.Update({entry.process, uid, gid}) = entry.groups;
  return entry.groups;
}

}  // namespace firn
