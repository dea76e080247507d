// The part of NamespaceHandlers that serves the GETATTR requests with which the kernel checks permissions.
#include <sys/stat.h>
#include <sys/syscall.h>

#include "common/permissions.h"
#include "fuse/callers/permission_check.h"
#include "fuse/handlers/namespace_handlers.h"

namespace firn {
namespace {

// The kernel lets uid 0 pass, and sends no further request for access(2), chdir(2) and a watch.
bool IsDeniedAfterSquash(const Caller& caller, const PermissionCheck& check, const pb::Attributes& attributes) {
  std::optional<uint32_t> access_bits = check.call.IsDirectoryChange() ? kExecuteAccess : check.call.FindAccessBits();
  if (check.call.number == SYS_inotify_add_watch || check.call.number == SYS_fanotify_mark) access_bits = kReadAccess;
  if (check.use == AttributeUse::kPathWalk) access_bits = kExecuteAccess;
  if (access_bits && check.use == AttributeUse::kUnknown && S_ISDIR(attributes.mode())) *access_bits &= kExecuteAccess;
  return access_bits && !caller.HasAccess(attributes, *access_bits);
}

// Gives the next call of the client only what the earlier ones have left until `deadline`.
void KeepDeadline(Request& request, TimePoint deadline) {
  request.SetDeadline(GetNow() < deadline ? deadline : std::max(deadline, request.GetCaller().cold_start_deadline));
}

}  // namespace

// A read of a file's size recalls another mount's write buffer. The shard does not lease the size in that case, and
// only then is the caller worth inspecting.
Task<Result<InodeInfo>> NamespaceHandlers::ReadAttributesOrReply(Request& request, Node node) {
  const Fid fid = nodes_.GetFid(node);
  if (node == kRootFid || nodes_.FindLocation(node) != nullptr)
    co_return co_await ReadDirectoryAttributes(request, node);
  if (!client_.HasLeasedAttributes(fid)) {
    const TimePoint deadline = GetNow() + request.GetCaller().timeout;
    Result<pb::Attributes> permissions = co_await client_.FetchPermissions(request.GetCaller(), fid);
    FIRN_CO_RETURN_IF_ERROR(permissions);
    InodeInfo inode{.attributes = std::move(*permissions)};
    if (S_ISREG(inode.attributes.mode()) && node == fid && !client_.HasLeasedAttributes(fid)) {
      const PermissionCheck check = co_await ReadPermissionCheck(request.GetThread());
      // During truncate(2) the kernel gives stat(2) its own size, which the reply to the check must therefore update.
      if (check.IsCheck() && check.call.number != SYS_truncate &&
          (co_await HandlePermissionCheck(request, node, inode) || replier_.ConfirmPermissions(request, inode))) {
        co_return inode;
      }
    }
    KeepDeadline(request, deadline);
  }
  co_return co_await client_.GetAttributes(request.GetCaller(), fid);
}

// A read of the times needs a request, which waits for pending changes of the directory's names. A permission check
// gets older times instead, and no timeout.
Task<Result<InodeInfo>> NamespaceHandlers::ReadDirectoryAttributes(Request& request, Node node) {
  const Fid fid = nodes_.GetFid(node);
  kernel_cache_.EraseCheckStatus(node);
  if (!replier_.IsOwnThread(request) && prefetcher_.MayMissPermissions(fid))
    co_await prefetcher_.PrefetchDirectories(request, fid, /*name=*/{});
  if (!client_.HasLeasedAttributes(fid)) {
    const TimePoint deadline = GetNow() + request.GetCaller().timeout;
    // A relative path does not renew this lease.
    if (const EntryKey* location = nodes_.FindLocation(node);
        location != nullptr && nodes_.IsKnown(location->first) && GetLocationExpiry(node) <= GetNow()) {
      kernel_cache_.StartNameRenewal(*location, fid);
    }
    const pb::Attributes* leased = client_.FindLeasedPermissions(fid);
    Result<pb::Attributes> permissions = leased != nullptr ? *leased : pb::Attributes();
    DirectoryTimes& times = kernel_cache_.GetDirectoryTimes();
    if (leased == nullptr || (times.GetOutdatedTimesExpiry(node) <= GetNow() && times.ShouldRequestLease(node))) {
      const TimePoint request_time = GetNow();
      permissions = co_await client_.FetchPermissions(request.GetCaller(), fid);
      FIRN_CO_RETURN_IF_ERROR(permissions);
      // The cache lacks a response that a revocation has overtaken.
      leased = client_.FindLeasedPermissions(fid);
      if (leased != nullptr && leased->ctime() == permissions->ctime()) times.RecordResponse(node, request_time);
    }
    if (std::optional<InodeInfo> inode = FindOutdatedDirectory(node)) co_return std::move(*inode);
    if (!client_.HasLeasedAttributes(fid) && GetLocationExpiry(node) > GetNow() &&
        co_await kernel_cache_.GetReplyCache().GetCheckDetector().IsPermissionCheck(request.GetThread()) &&
        GetLocationExpiry(node) > GetNow()) {
      co_return InodeInfo{.attributes = CompleteDirectory(node, std::move(*permissions))};
    }
    KeepDeadline(request, deadline);
  }
  Result<InodeInfo> inode = co_await client_.GetAttributes(request.GetCaller(), fid);
  if (inode.ok() && (node == kRootFid || nodes_.FindKey(node))) inode->name_expiry = GetLocationExpiry(node);
  co_return inode;
}

std::optional<InodeInfo> NamespaceHandlers::FindOutdatedDirectory(Node node) {
  const TimePoint times_expiry = kernel_cache_.GetDirectoryTimes().GetOutdatedTimesExpiry(node);
  if (times_expiry <= GetNow() || (node != kRootFid && !nodes_.FindKey(node))) return std::nullopt;
  const Fid fid = nodes_.GetFid(node);
  const TimePoint expiry = std::min({times_expiry, client_.GetPermissionsExpiry(fid), GetLocationExpiry(node)});
  const pb::Attributes* permissions = client_.FindLeasedPermissions(fid);
  if (permissions == nullptr || expiry <= GetNow()) return std::nullopt;
  return InodeInfo{CompleteDirectory(node, *permissions), expiry, expiry};
}

void NamespaceHandlers::CacheCheckReply(Node node) {
  const Fid fid = nodes_.GetFid(node);
  if ((node != kRootFid && !nodes_.FindKey(node)) || client_.HasLeasedAttributes(fid)) return;
  const TimePoint expiry = std::min(client_.GetPermissionsExpiry(fid), GetLocationExpiry(node));
  const pb::Attributes* permissions = client_.FindLeasedPermissions(fid);
  if (permissions != nullptr && expiry > GetNow())
    replier_.CacheCheckReply(node, CompleteDirectory(node, *permissions), expiry);
}

// Older attributes can have another parent, and those from a lookup in the directory have no link count.
pb::Attributes NamespaceHandlers::CompleteDirectory(Node node, pb::Attributes permissions) const {
  if (node != kRootFid) permissions.set_parent(nodes_.GetFid(nodes_.FindLocation(node)->first));
  permissions.set_link_count(std::max<uint32_t>(permissions.link_count(), 1));
  return permissions;
}

TimePoint NamespaceHandlers::GetLocationExpiry(Node node) const {
  const EntryKey* location = nodes_.FindLocation(node);
  if (location == nullptr || !nodes_.IsKnown(location->first)) return node == kRootFid ? kNoDeadline : TimePoint();
  return client_.GetNameExpiry(nodes_.GetFid(location->first), location->second, nodes_.GetFid(node));
}

Task<bool> NamespaceHandlers::HandlePermissionCheck(Request& request, Node node, InodeInfo& inode) {
  if (replier_.IsOwnThread(request)) co_return false;
  const pid_t thread = request.GetThread();
  const Fid parent = inode.attributes.parent();
  const bool is_directory = S_ISDIR(inode.attributes.mode());
  const bool is_contested = is_directory && follower_.HasOtherUsedNode(node);
  const bool has_moved = is_directory && follower_.HasOutdatedParent(node, parent);
  const bool may_deny_root = request.IsSquashed() && IsRestrictedAfterSquash(inode.attributes);
  PermissionCheck check;
  if (is_contested || may_deny_root || has_moved) {
    inode.attributes_expiry = {};
    check = co_await ReadPermissionCheck(thread);
  }
  if (may_deny_root && IsDeniedAfterSquash(request.GetCaller(), check, inode.attributes)) {
    request.Reply(pb::ACCESS_DENIED);
    co_return true;
  }
  if (!is_directory) co_return false;

  // The next component of the path may be `..`. The move needs kernel locks, which any other check may be holding.
  const bool may_be_walk =
      check.use == AttributeUse::kUnknown &&
      (!check.call.LocksParent() || (has_moved && co_await HasDotDotComponent(thread, check.call)));
  if (has_moved && (check.use == AttributeUse::kPathWalk || may_be_walk)) {
    const bool has_followed = co_await follower_.UpdateParent(node, /*may_hold_lock=*/check.call.IsUnknown());
    if (!has_followed && follower_.HasOutdatedParent(node, parent) && co_await HasDotDotComponent(thread, check.call)) {
      request.ReplyErrno(ESTALE);
      co_return true;
    }
  }
  // The kernel does not retry fchdir, and a call that changes a directory may need its one retry.
  if (is_contested && check.call.EntersPath() && !check.call.LocksParent() &&
      co_await follower_.RedirectToUsedNode(request, node)) {
    co_return true;
  }
  if (!is_contested || check.call.IsDirectoryChange()) follower_.RecordSearchAccess(thread, node);
  if (inode.attributes_expiry <= GetNow()) CacheCheckReply(node);
  co_return false;
}

}  // namespace firn
