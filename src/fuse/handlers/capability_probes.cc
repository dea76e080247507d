#include "fuse/handlers/capability_probes.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

#include <fmt/core.h>

#include "common/limits.h"
#include "io/event_loop.h"
#include "runtime/proc_files.h"

namespace firn {
namespace {

// No inode has this FID, so any other request on a probe fails with ESTALE.
constexpr Fid kProbeFid = MakeFid(GetShard(kRootFid), 0);
constexpr double kAttributeTimeoutSeconds = 24 * 3600;

// `map_name` is uid_map or gid_map.
uint32_t ReadHighestId(std::string_view map_name) {
  std::ifstream map(fmt::format("/proc/self/{}", map_name));
  uint32_t end_id = 0;
  for (uint32_t first_id = 0, outer_id = 0, id_count = 0; map >> first_id >> outer_id >> id_count;) {
    end_id = std::max(end_id, first_id + id_count);
  }
  return (end_id != 0 ? end_id : UINT32_MAX) - 1;
}

}  // namespace

std::string CapabilityProbes::AddProbe(uint64_t handle) {
  if (probes_.contains(handle)) return {};
  return probes_[handle].name = fmt::format("{:p>{}x}", GetRandom(), kMaxNameLength + 1);
}

bool CapabilityProbes::ServeLookup(fuse_req_t request, std::string_view name) {
  if (name.size() <= kMaxNameLength) return false;
  const auto probe = std::ranges::find_if(probes_, [name](const auto& entry) { return entry.second.name == name; });
  if (probe == probes_.end()) return false;
  const Node node = probe->second.node = nodes_.AddPlaceholder(kProbeFid);
  fuse_entry_param entry = {};
  entry.ino = entry.attr.st_ino = ToNodeId(node);
  entry.attr.st_mode = S_IFREG;
  entry.attr.st_nlink = 1;
  entry.attr.st_uid = ReadHighestId("uid_map");
  entry.attr.st_gid = ReadHighestId("gid_map");
  entry.attr_timeout = kAttributeTimeoutSeconds;
  if (fuse_reply_entry(request, &entry) != 0) nodes_.Forget(node, 1);
  return true;
}

bool CapabilityProbes::ServeOpen(fuse_req_t request, Node node, int flags) {
  if (nodes_.GetFid(node) != kProbeFid) return false;
  for (auto& [handle, probe] : probes_) {
    if (probe.node == node) probe.has_passed = fuse_req_ctx(request)->uid == 0 && (flags & O_NOATIME) != 0;
  }
  fuse_reply_err(request, EACCES);
  return true;
}

}  // namespace firn
