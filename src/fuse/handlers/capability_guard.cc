#include "fuse/handlers/capability_guard.h"

#include <linux/capability.h>

#include <sstream>

#include <fmt/core.h>

#include "client/caller.h"
#include "common/permissions.h"
#include "fuse/callers/group_cache.h"
#include "fuse/kernel/working_directories.h"
#include "runtime/kernel.h"
#include "runtime/mount_info.h"
#include "runtime/proc_files.h"

namespace firn {
namespace {

constexpr uint32_t kSearchCapabilities = CAP_TO_MASK(CAP_DAC_READ_SEARCH) | CAP_TO_MASK(CAP_DAC_OVERRIDE);

// `map_name` is uid_map or gid_map.
bool IsMappedId(pid_t thread, std::string_view map_name, uint32_t id) {
  const std::string map = ReadProcFile(thread, map_name);
  if (map == ReadProcFile(gettid(), map_name)) return true;  // The second column is then of the parent namespace.
  std::istringstream ranges(map);
  for (uint64_t inner_id = 0, first_id = 0, id_count = 0; ranges >> inner_id >> first_id >> id_count;) {
    if (first_id <= id && id < first_id + id_count) return true;
  }
  return false;
}

// A capability applies only to an inode whose owner and group exist in the thread's user namespace.
bool NeedsCapabilityToSearch(const Caller& caller, pid_t thread, const NodeTable::LastStatus& directory) {
  pb::Attributes attributes;
  attributes.set_mode(directory.status.st_mode);
  attributes.set_uid(directory.status.st_uid);
  attributes.set_gid(directory.status.st_gid);
  attributes.set_access_acl(directory.access_acl);
  return !caller.HasAccess(attributes, kExecuteAccess) && IsMappedId(thread, "uid_map", attributes.uid()) &&
         IsMappedId(thread, "gid_map", attributes.gid());
}

// Whether `thread` has a bind mount below the directory `ancestor` that contains `descendant`.
bool HasMountBetween(pid_t thread, const std::filesystem::path& ancestor, const std::filesystem::path& descendant) {
  std::istringstream mountinfo(ReadProcFile(thread, "mountinfo"));
  return std::ranges::any_of(ParseMountInfo(mountinfo), [&](const auto& entry) {
    const std::filesystem::path root = "." / entry.second.root.relative_path();
    return entry.second.IsFirn() && entry.second.root != "/" && RemovePathPrefix(descendant, root) &&
           !RemovePathPrefix(ancestor, root);
  });
}

}  // namespace

// The last cached name may be another link or a former name, so the thread's own lookup takes precedence.
const EntryKey* CapabilityGuard::FindFileName(Fid fid, pid_t thread, CallTable* calls) {
  const EntryKey* granted_name = kernel_cache_.FindGrantedName(fid);
  const CallRecord* call = granted_name != nullptr && calls != nullptr ? calls->FindRecord(thread) : nullptr;
  if (call == nullptr) return granted_name;
  for (const CallRecord::LookupResult* lookup : call->ListLookups()) {
    if (lookup->fid == fid) return &lookup->key;
  }
  return granted_name;
}

bool CapabilityGuard::IsDenied(const fuse_ctx& caller, Node node, CallTable* calls) {
  if (caller.uid == 0 || root_squash_ || (GetKernel().ReadCapabilities(caller.pid) & kSearchCapabilities) == 0)
    return false;
  const EntryKey* name = nodes_.Contains(node) ? nodes_.FindLocation(node) : FindFileName(node, caller.pid, calls);
  if (name == nullptr) return false;
  const Caller user(caller.uid, caller.gid, [&caller] { return ParseGroups(ReadProcFile(caller.pid, "status")); });
  std::vector<Node> descendants = {node};  // Of `ancestor`. One of them may be the root of a chroot.
  const EntryKey* location = name;
  for (size_t depth = 0; location != nullptr && depth < NodeTable::kMaxDepth; ++depth) {
    const Node ancestor = location->first;
    const NodeTable::LastStatus* status = nodes_.FindStatus(ancestor);
    if (status != nullptr && NeedsCapabilityToSearch(user, caller.pid, *status)) {
      if (std::ranges::count(descendants, GetNodeOfPath(fmt::format("/proc/{}/root", caller.pid))) > 0) return false;
      const auto parent_path = nodes_.FindPath(name->first);
      return !parent_path || !HasMountBetween(caller.pid, *nodes_.FindPath(ancestor), *parent_path / name->second);
    }
    descendants.push_back(ancestor);
    location = nodes_.FindLocation(ancestor);
  }
  return false;
}

bool CapabilityGuard::IsDenied(const fuse_in_header& header, CallTable& calls) {
  const auto is_denied = [&](uint64_t node_id) {
    return IsDenied({.uid = header.uid, .gid = header.gid, .pid = static_cast<pid_t>(header.pid)}, ToNode(node_id),
                    &calls);
  };
  switch (header.opcode) {
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return is_denied(header.nodeid) || is_denied(reinterpret_cast<const fuse_rename_in*>(&header + 1)->newdir);
    case FUSE_LINK:  // Like every creation, it follows a lookup of the new name.
      return is_denied(reinterpret_cast<const fuse_link_in*>(&header + 1)->oldnodeid);
    case FUSE_SETATTR:
      return (reinterpret_cast<const fuse_setattr_in*>(&header + 1)->valid & FATTR_FH) == 0 && is_denied(header.nodeid);
    case FUSE_GETXATTR:  // An ACL is part of the attributes, which the kernel may have cached anyway.
      return !std::string_view(reinterpret_cast<const char*>(&header + 1) + sizeof(fuse_getxattr_in))
                  .starts_with("system.") &&
             is_denied(header.nodeid);
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_READLINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_LISTXATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return is_denied(header.nodeid);
    default:
      return false;
  }
}

}  // namespace firn
