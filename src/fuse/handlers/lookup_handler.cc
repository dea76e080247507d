#include "fuse/handlers/lookup_handler.h"

#include <sys/stat.h>

#include <spdlog/spdlog.h>

#include "fuse/callers/reply_progress.h"

namespace firn {
namespace {

constexpr Duration kFormerNameTimeout = 1s;

// A thread that processes a lookup of the directory `fid` under another name than `key` would move its dentry back.
Task<> WaitForLookupsOfFormerNames(const CallTable& calls, const EntryKey& key, Fid fid, Future<bool> is_done) {
  for (TimePoint min_reply_time; !is_done.IsReady();) {
    TaskScope waits;
    bool has_lookup = false;
    calls.VisitRecords([&](const CallRecord& call) {
      const CallRecord::LookupResult& lookup = *call.ListLookups().front();
      if (lookup.fid != fid || lookup.key == key || call.running_request_count > 0 || call.reply_time < min_reply_time)
        return;
      has_lookup = true;
      waits.Spawn(WaitUntilEntryIsProcessed(call.GetThread(),
                                            [record = call.shared_from_this(), count = call.GetRequestCount()] {
                                              return record->GetRequestCount() != count;
                                            }));
    });
    min_reply_time = GetNow() + Duration(1);
    co_await waits.WaitUntilAtMost(0);
    if (!has_lookup) is_done.Set(true);
  }
}

}  // namespace

Task<> LookupHandler::Lookup(fuse_req_t handle, EntryKey key) {
  const Fid parent = nodes_.GetFid(key.first);
  Request request(handle, "lookup", parent);
  if (replier_.IsResize(request)) co_return replier_.ReplyToResizeLookup(request);
  if (const std::optional<Node> node = refresher_.FindRefreshedNode(request.GetThread())) {
    co_return co_await LookupForRefresher(request, std::move(key), *node);
  }
  if (collector_.IsOwnThread(request.GetThread())) {
    const std::optional<int> error_number = collector_.FindLookupError(request.GetThread(), key);
    if (!error_number) co_return co_await LookupOwnDirectory(request, std::move(key));
    if (*error_number == ENOENT) nodes_.RecordEntry(key, 0);
    co_return request.ReplyErrno(*error_number);
  }
  CallRecord& call = request.GetCall();
  co_await request.HoldLookupLocks(serial_lookups_.MayHaveQueue(key) ? LockMode::kSerialLookup : LockMode::kLookup);
  if (follower_.IsOwnThread(request)) co_return co_await LookupOwnDirectory(request, std::move(key));
  co_await request.ContinuePathWalk(key.second);
  kernel_cache_.GetDirectoryTimes().RecordLookup(key);
  kernel_cache_.RepeatMissedInvalidation(parent);
  if (prefetcher_.MayMissDirectory(parent, key.second))
    co_await prefetcher_.PrefetchDirectories(request, parent, key.second);

  // The retry of a removal ends the kernel's caching of its names; see RemovalHandlers.
  const bool is_retried_name = call.FindRetry(key.second) != nullptr;
  if (is_retried_name) co_await kernel_cache_.PrepareToEndGrant(key, call.GetThread());

  Result<InodeInfo> inode =
      co_await (call.MayBeInInodeRetry() ? LookupAndPin(request, parent, key.second)
                                         : client_.LookupForTraversal(request.GetCaller(), parent, key.second));
  if (!inode.ok()) {
    inode = MapRemovedParent(inode.status());
    serial_lookups_.RecordLookup(key, call.GetRequestTime(), request.IsRejected());
  }
  if (!inode.ok() && inode.code() != pb::NOT_FOUND) co_return co_await ReplyError(request, key, inode.status());
  if (inode.ok() && is_retried_name) inode->name_expiry = {};

  const pb::Attributes* attributes = inode.ok() ? &inode->attributes : nullptr;
  if (guard_.NeedsCheck(call, key, attributes)) {
    const LookupGuard::Reply reply = co_await guard_.ChooseReply(call, key, attributes);
    if (reply == LookupGuard::Reply::kStale) co_return request.ReplyErrno(ESTALE);
    if (reply == LookupGuard::Reply::kPlaceholder) co_return replier_.ReplyPlaceholder(request, key, *attributes);
    if (reply == LookupGuard::Reply::kAbsent) inode = pb::NOT_FOUND;
    if (inode.ok()) inode->attributes_expiry = inode->name_expiry = {};  // The leases may have been revoked meanwhile.
    // Each walk looks up a directory below a private one, and would otherwise follow that with a GETATTR.
    if (inode.ok() && S_ISDIR(inode->attributes.mode())) {
      const std::optional<InodeInfo> leased = client_.FindCachedEntry(request.GetCaller(), parent, key.second);
      if (leased && leased->attributes.fid() == inode->attributes.fid())
        inode = InodeInfo{.attributes = leased->attributes, .attributes_expiry = leased->attributes_expiry};
    }
  }
  if (inode.ok() && S_ISREG(inode->attributes.mode())) {
    const Fid fid = inode->attributes.fid();
    if (request.GetInodeLocks().MayBeLocked(fid, call.GetThread())) {
      // The call would be rejected only after its wait for the file's lock.
      if (request.IsRejected()) co_return co_await ReplyError(request, key, pb::UNAVAILABLE);
      if (co_await ShouldBypassInodeLock(request, key, fid))
        co_return replier_.ReplyPlaceholder(request, key, inode->attributes);
      inode->attributes_expiry = inode->name_expiry = {};  // The leases may have been revoked meanwhile.
    }
  }
  co_await replier_.ReplyEntry(request, std::move(key), std::move(inode), ReplyKind::kLookup);
}

// A placeholder replaces the file's dentry, which would detach a mount on it.
Task<bool> LookupHandler::ShouldBypassInodeLock(Request& request, const EntryKey& key, Fid fid) {
  const SystemCall call = co_await ReadSystemCall(request.GetThread());
  co_return call.IsRemoval() &&
      co_await request.GetInodeLocks().HasLongQueue(fid, nodes_.GetFid(key.first), call.IsRename()) &&
      !co_await submounts_.MayBeAtOrBelow(key.second);
}

Task<> LookupHandler::ReadSymlink(fuse_req_t handle, Fid fid) {
  Request request(handle, "readlink", fid);
  request.KeepPathWalk();
  const std::string* kept_target = symlink_targets_.Find(fid);
  Result<std::string> target = kept_target != nullptr ? *kept_target : std::string();
  if (kept_target == nullptr) target = co_await client_.ReadSymlink(request.GetCaller(), fid);
  if (!target.ok()) co_return request.ReplyToInodeRequest(target.status());
  fuse_reply_readlink(request.TakeHandle(), target->c_str());
}

Task<> LookupHandler::RefuseOpen(fuse_req_t handle, Fid fid) {
  Request(handle, "open", fid).ReplyToInodeRequest(pb::STALE);
  co_return;
}

// Needs no permission, follows no symbolic link, and lets the kernel cache nothing.
Task<> LookupHandler::LookupOwnDirectory(Request& request, EntryKey key) {
  Caller superuser;
  superuser.timeout = request.GetCaller().timeout;
  Result<InodeInfo> inode = co_await client_.LookupForTraversal(superuser, nodes_.GetFid(key.first), key.second);
  if (!inode.ok() && inode.code() != pb::NOT_FOUND) co_return co_await ReplyError(request, key, inode.status());
  if (inode.ok()) inode->attributes_expiry = inode->name_expiry = {};
  if (inode.ok() && !S_ISDIR(inode->attributes.mode())) co_return request.ReplyErrno(ENOTDIR);
  if (inode.ok() && follower_.IsOwnThread(request)) {
    const Future<bool> is_done;
    TaskScope waiter;
    waiter.Spawn(WaitForLookupsOfFormerNames(request.GetAllCalls(), key, inode->attributes.fid(), is_done));
    if (!co_await is_done.TakeUntil(GetNow() + kFormerNameTimeout))
      co_return co_await ReplyError(request, key, Status(pb::UNAVAILABLE, "a lookup of the former name has no CPU"));
  }
  co_await replier_.ReplyEntry(request, std::move(key), std::move(inode), ReplyKind::kLookup);
}

Task<> LookupHandler::LookupForRefresher(Request& request, EntryKey key, Node node) {
  if (key.second.size() <= kMaxNameLength) co_return co_await LookupOwnDirectory(request, std::move(key));
  Result<InodeInfo> inode = co_await client_.GetAttributes(Caller(), node);
  if (inode.ok()) inode->attributes_expiry = {};
  co_await replier_.ReplyEntry(request, std::move(key), std::move(inode), ReplyKind::kLookup);
}

Task<Result<InodeInfo>> LookupHandler::LookupAndPin(Request& request, Fid parent, std::string_view name) {
  const Caller& caller = request.GetCaller();
  const TimePoint deadline = GetNow() + caller.timeout;
  const SystemCall call = co_await ReadSystemCall(request.GetThread());
  request.GetCall().SetFinalRequestExpected(call.EndsWithInodeRequest() || call.ReadsAttributes());
  do {
    Result<InodeInfo> inode = co_await client_.LookupForTraversal(caller, parent, name);
    if (inode.ok() && !S_ISREG(inode->attributes.mode()) && request.GetCall().MayBeInXattrRetry()) {
      Result<XattrSnapshot> xattrs = XattrSnapshot{.permissions = inode->attributes};
      if (inode->attributes.xattr_version() != 0) {
        xattrs = co_await client_.ReadXattrs(caller, inode->attributes.fid());
        inode->attributes_expiry = inode->name_expiry = {};  // The leases may have been revoked meanwhile.
      }
      if (xattrs.code() == pb::STALE) continue;
      FIRN_CO_RETURN_IF_ERROR(xattrs);
      request.GetCall().RecordXattrs(*xattrs);
    }
    if (inode.ok() && S_ISLNK(inode->attributes.mode())) {
      Result<std::string> target = co_await client_.ReadSymlink(caller, inode->attributes.fid());
      if (target.code() == pb::STALE) continue;
      FIRN_CO_RETURN_IF_ERROR(target);
      symlink_targets_.Update(inode->attributes.fid()) = std::move(*target);
      co_return InodeInfo{.attributes = std::move(inode->attributes)};
    }
    if (!inode.ok() || !S_ISREG(inode->attributes.mode())) co_return inode;
    const Result<OpenedFile> pin = co_await client_.Open(caller, inode->attributes.fid(), /*access_bits=*/0);
    if (pin.code() == pb::STALE) continue;
    FIRN_CO_RETURN_IF_ERROR(pin);
    pins_.Spawn(CloseAfterRetry(pin->handle, request.GetCall().shared_from_this()));
    co_return InodeInfo{.attributes = pin->attributes};
  } while (GetNow() < deadline);
  co_return Status(pb::UNAVAILABLE, "the file keeps being replaced");
}

// Between the lookup and the open, the thread can wait for the shard, for the inode's lock or for a CPU.
Task<> LookupHandler::CloseAfterRetry(FileHandle handle, std::shared_ptr<const CallRecord> call) {
  const TimePoint deadline = GetNow() + CallRecord::kMaxCallDuration;
  do {
    co_await Sleep(CallRecord::kInodeRetryDuration);
  } while ((call->running_request_count > 0 || call->IsFinalRequestExpected()) && call->MayBeInInodeRetry() &&
           GetNow() < deadline);
  std::ignore = co_await client_.Close(handle);
}

// For an error that leaves the name in place. ENOMEM is the one that detaches no mount and that no program retries.
Task<> LookupHandler::ReplyError(Request& request, EntryKey key, Status status) {
  if (!KeepsDentryAfterError() && co_await submounts_.MayBeAtOrBelow(key.second)) {
    spdlog::warn("lookup by thread {} fails with ENOMEM, because this kernel would detach a mount after: {}",
                 request.GetThread(), status.ToString());
    co_return request.ReplyErrno(ENOMEM);
  }
  co_await replier_.ReplyEntry(request, std::move(key), std::move(status), ReplyKind::kLookup);
}

}  // namespace firn
