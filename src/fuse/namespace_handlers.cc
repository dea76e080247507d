#include "fuse/namespace_handlers.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cstdio>

namespace firn {
namespace {

constexpr uint64_t kFreeInodeCount = uint64_t{1} << 40;
constexpr Duration kDentryMoveTimeout = 500ms;
constexpr Duration kDentryDropTimeout = 50ms;
// From the reply to a rename until the kernel has released its locks.
constexpr Duration kRenameLockReleaseDelay = 1ms;

// Times outside the years 1678 to 2261 are clamped, as on other file systems with a limited range.
WallTime ToWallTime(const timespec& time) {
  constexpr int64_t kMaxSeconds = std::chrono::floor<std::chrono::seconds>(Duration::max()).count() - 1;
  return Duration(std::chrono::seconds(std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds))).count() +
         time.tv_nsec;
}

pb::SetAttributes ToChange(Fid fid, const struct stat& values, int selected_fields) {
  const auto is_selected = [&](int field) { return (selected_fields & field) != 0; };
  pb::SetAttributes change;
  change.set_fid(fid);
  if (is_selected(FUSE_SET_ATTR_MODE)) change.set_mode(values.st_mode & ALLPERMS);
  if (is_selected(FUSE_SET_ATTR_UID)) change.set_uid(values.st_uid);
  if (is_selected(FUSE_SET_ATTR_GID)) change.set_gid(values.st_gid);
  if (is_selected(FUSE_SET_ATTR_SIZE)) change.set_size(values.st_size);
  change.set_set_atime_to_now(is_selected(FUSE_SET_ATTR_ATIME_NOW));
  change.set_set_mtime_to_now(is_selected(FUSE_SET_ATTR_MTIME_NOW));
  if (is_selected(FUSE_SET_ATTR_ATIME) && !change.set_atime_to_now()) change.set_atime(ToWallTime(values.st_atim));
  if (is_selected(FUSE_SET_ATTR_MTIME) && !change.set_mtime_to_now()) change.set_mtime(ToWallTime(values.st_mtim));
  return change;
}

Result<InodeInfo> ToUnleasedInode(Result<pb::Attributes> attributes) {
  FIRN_RETURN_IF_ERROR(attributes);
  return InodeInfo{.attributes = std::move(*attributes)};
}

// A directory that was removed on another mount has no entries, as one that was removed on this mount.
template <typename Outcome>
Outcome MapRemovedParent(Outcome outcome) {
  return outcome.code() == pb::STALE ? Outcome(pb::NOT_FOUND) : std::move(outcome);
}

}  // namespace

Task<> NamespaceHandlers::Lookup(fuse_req_t handle, Fid parent, std::string name) {
  Request request(handle, "lookup", parent);
  request.HoldLocks(context_.lock_queues, {parent}, /*is_exclusive=*/false);
  DentryTracker::Lookup lookup{.key = {parent, std::move(name)},
                               .thread = request.GetThread(),
                               .start_time = GetNow(),
                               .is_retry = context_.stale_retries.IsRetrying(request.GetThread())};
  if (DentryTracker::IsPlaceholder(parent)) {
    context_.dentries.RecordLookup(lookup);
    co_return context_.stale_retries.Reply(request, pb::STALE);
  }
  Result<InodeInfo> inode =
      MapRemovedParent(co_await context_.stale_retries.Lookup(request, parent, lookup.key.second));
  if (inode.ok()) {
    lookup.fid = inode->attributes.fid();
    lookup.is_directory = S_ISDIR(inode->attributes.mode());
  } else {
    context_.dentries.RecordEntry(lookup.key, 0, lookup.thread);
  }
  const bool is_retried_removal = inode.ok() && S_ISREG(inode->attributes.mode()) && lookup.is_retry &&
                                  context_.dentries.IsRetriedRemoval(lookup.key, lookup.thread);
  if (is_retried_removal || (inode.ok() && context_.dentries.WasSeenUnderOtherName(lookup))) {
    if (co_await (is_retried_removal ? IsRemoving(lookup.thread) : IsRenaming(lookup.thread))) {
      co_return MountContext::ReplyPlaceholder(request, context_.dentries.CreatePlaceholder(lookup), inode->attributes);
    }
    inode->attributes_expiry = inode->name_expiry = {};  // The leases may have been revoked meanwhile.
  }
  if (const std::optional<KernelCache::EntryKey> old_name = context_.dentries.FindOldName(lookup)) {
    co_await PrepareDentryMove(*old_name, lookup.fid, std::min(request.GetCaller().timeout, kDentryMoveTimeout));
    inode->attributes_expiry = inode->name_expiry = {};
  }
  context_.dentries.RecordLookup(lookup);
  co_await context_.ReplyEntry(request, parent, lookup.key.second, std::move(inode));
}

// A directory has one dentry. The kernel moves it to another parent only if the mount's rename lock and the old
// parent's lock are free, and otherwise fails the lookup with ESTALE. A dentry that has been freed needs no move.
Task<> NamespaceHandlers::PrepareDentryMove(KernelCache::EntryKey old_name, Fid directory, Duration timeout) {
  const TimePoint deadline = GetNow() + timeout;
  if (context_.dentries.HasDirectory(old_name, directory)) {
    // The holder of the old parent's lock may be waiting for the lock that this lookup holds.
    co_await context_.kernel_cache.DropEntry(old_name, std::min(deadline, GetNow() + kDentryDropTimeout));
  }
  while (GetNow() < std::min(deadline, rename_lock_release_time_)) co_await Sleep(kRenameLockReleaseDelay);
}

Task<> NamespaceHandlers::GetAttributes(fuse_req_t handle, Fid fid, bool has_open_file) {
  Request request(handle, "getattr", fid);
  Result<InodeInfo> inode = co_await client_.GetAttributes(request.GetCaller(), fid);
  // A read that reaches the end of the file asks for the size, and fails with the error of this request.
  if (has_open_file && inode.code() == pb::UNAVAILABLE) co_return request.ReplyToDataRequest(inode.status());
  co_await context_.ReplyAttributes(request, std::move(inode));
}

Task<> NamespaceHandlers::SetAttributes(fuse_req_t handle, Fid fid, struct stat values, int selected_fields,
                                        bool has_open_file) {
  Request request(handle, "setattr", fid);
  request.HoldLocks(context_.lock_queues, {fid}, /*is_exclusive=*/true);
  pb::SetAttributes change = ToChange(fid, values, selected_fields);
  change.set_is_open_for_writing(has_open_file && change.has_size());
  if (change.has_size()) context_.page_cache.RecordTruncate(fid);
  Result<pb::Attributes> attributes = co_await client_.SetAttributes(request.GetCaller(), std::move(change));
  co_await context_.kernel_cache.RestoreLeases(client_, request.GetCaller());
  co_await context_.ReplyAttributes(request, ToUnleasedInode(std::move(attributes)));
}

Task<> NamespaceHandlers::CheckAccess(fuse_req_t handle, Fid fid, int access_bits) {
  Request request(handle, "access", fid);
  const Status status = co_await client_.CheckAccess(request.GetCaller(), fid, access_bits & (R_OK | W_OK | X_OK));
  context_.stale_retries.Reply(request, status);
}

Task<> NamespaceHandlers::ReadSymlink(fuse_req_t handle, Fid fid) {
  Request request(handle, "readlink", fid);
  const Result<std::string> target = co_await client_.ReadSymlink(request.GetCaller(), fid);
  if (!target.ok()) co_return request.Reply(target.status());
  fuse_reply_readlink(request.TakeHandle(), target->c_str());
}

Task<> NamespaceHandlers::GetStatistics(fuse_req_t handle) {
  Request request(handle, "statfs", kRootFid);
  const Result<FileSystemStatistics> statistics = co_await client_.GetStatistics();
  if (!statistics.ok()) co_return request.Reply(statistics.status());
  struct statvfs reply = {};
  reply.f_bsize = reply.f_frsize = kPageSize;
  reply.f_blocks = statistics->total_bytes / kPageSize;
  reply.f_bfree = reply.f_bavail = statistics->available_bytes / kPageSize;
  reply.f_files = statistics->inode_count + kFreeInodeCount;
  reply.f_ffree = reply.f_favail = kFreeInodeCount;
  reply.f_namemax = kMaxNameLength;
  fuse_reply_statfs(request.TakeHandle(), &reply);
}

Task<> NamespaceHandlers::Create(fuse_req_t handle, Fid parent, std::string name, mode_t mode, dev_t device,
                                 std::string target) {
  Request request(handle, S_ISDIR(mode) ? "mkdir" : S_ISLNK(mode) ? "symlink" : "mknod", parent);
  request.HoldLocks(context_.lock_queues, {parent}, /*is_exclusive=*/true);
  const Caller& caller = request.GetCaller();
  Task<Result<pb::Attributes>> creation = S_ISDIR(mode)   ? client_.CreateDirectory(caller, parent, name, mode)
                                          : S_ISLNK(mode) ? client_.CreateSymlink(caller, parent, name, target)
                                                          : client_.CreateNode(caller, parent, name, mode, device);
  Result<pb::Attributes> attributes = co_await creation;
  co_await context_.kernel_cache.RestoreLeases(client_, caller);
  co_await context_.ReplyEntry(request, parent, name, MapRemovedParent(ToUnleasedInode(std::move(attributes))));
}

Task<> NamespaceHandlers::Link(fuse_req_t handle, Fid fid, Fid parent, std::string name) {
  Request request(handle, "link", parent);
  request.HoldLocks(context_.lock_queues, {parent}, /*is_exclusive=*/true);
  Result<pb::Attributes> attributes = co_await client_.Link(request.GetCaller(), fid, parent, name);
  co_await context_.kernel_cache.RestoreLeases(client_, request.GetCaller());
  co_await context_.ReplyEntry(request, parent, name, ToUnleasedInode(std::move(attributes)));
}

Task<> NamespaceHandlers::Remove(fuse_req_t handle, KernelCache::EntryKey key, bool is_directory) {
  const auto& [parent, name] = key;
  Request request(handle, is_directory ? "rmdir" : "unlink", parent);
  request.HoldLocks(context_.lock_queues, {parent}, /*is_exclusive=*/true);
  if (!ExpectSeenInode(request, key)) co_return;
  const Status status = co_await (is_directory ? client_.RemoveDirectory(request.GetCaller(), parent, name)
                                               : client_.Unlink(request.GetCaller(), parent, name));
  if (status.ok()) context_.kernel_cache.RecordRemoval(key);
  if (status.ok() && is_directory) context_.dentries.RecordRemoval(key);
  co_await ReplyToRemoval(request, key, status);
}

Task<> NamespaceHandlers::Rename(fuse_req_t handle, KernelCache::EntryKey source, KernelCache::EntryKey target,
                                 unsigned flags) {
  Request request(handle, "rename", source.first);
  if ((flags & ~RENAME_NOREPLACE) != 0) co_return request.ReplyErrno(EINVAL);
  if (source.first == target.first) {
    request.HoldLocks(context_.lock_queues, {source.first}, /*is_exclusive=*/true);
  } else {
    request.HoldLocks(context_.lock_queues, {source.first, target.first, LockQueueMonitor::kRenameLock},
                      /*is_exclusive=*/true);
  }
  if (!ExpectSeenInode(request, target)) co_return;
  if (source.first != target.first) rename_lock_release_time_ = kNoDeadline;
  const Status status = co_await client_.Rename(request.GetCaller(), source.first, source.second, target.first,
                                                target.second, (flags & RENAME_NOREPLACE) != 0);
  if (status.ok()) {
    context_.kernel_cache.RecordRename(request.GetCaller(), source, target);
    context_.dentries.RecordRename(source, target, request.GetThread());
  }
  co_await ReplyToRemoval(request, target, status);
  if (source.first != target.first) rename_lock_release_time_ = GetNow() + kRenameLockReleaseDelay;
}

bool NamespaceHandlers::ExpectSeenInode(Request& request, const KernelCache::EntryKey& key) {
  const Result<Fid> fid = context_.dentries.GetSeenInode(key, request.GetThread());
  context_.dentries.EndRemovalRetry(request.GetThread());
  if (fid.ok()) {
    request.SetExpectedInode(*fid);
  } else {
    context_.stale_retries.Reply(request, fid.status());
  }
  return fid.ok();
}

Task<> NamespaceHandlers::ReplyToRemoval(Request& request, const KernelCache::EntryKey& key, Status status) {
  co_await context_.kernel_cache.RestoreLeases(client_, request.GetCaller());
  if (status.code() == pb::ENTRY_CHANGED) context_.dentries.BeginRemovalRetry(key, request.GetThread());
  context_.stale_retries.Reply(request, status.code() == pb::ENTRY_CHANGED ? pb::STALE : MapRemovedParent(status));
}

}  // namespace firn
