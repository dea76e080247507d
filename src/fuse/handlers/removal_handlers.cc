#include "fuse/handlers/removal_handlers.h"

#include <cstdio>

namespace firn {

Task<> RemovalHandlers::Remove(fuse_req_t handle, EntryKey key, bool is_directory) {
  const Fid parent = nodes_.GetFid(key.first);
  Request request(handle, is_directory ? "rmdir" : "unlink", parent);
  request.HoldLocks({parent}, LockMode::kExclusive);
  const auto send_mutation = [&] {
    return is_directory ? RemoveDirectory(request, parent, key.second)
                        : client_.Unlink(request.GetCaller(), parent, key.second);
  };
  co_await Apply(request, {.removed = key}, send_mutation);
}

Task<> RemovalHandlers::Rename(fuse_req_t handle, EntryKey source, EntryKey target, unsigned flags) {
  const Fid source_parent = nodes_.GetFid(source.first);
  const Fid target_parent = nodes_.GetFid(target.first);
  Request request(handle, "rename", source_parent);
  if ((flags & ~RENAME_NOREPLACE) != 0) co_return request.ReplyErrno(EINVAL);
  if (source_parent == target_parent) {
    request.HoldLocks({source_parent}, LockMode::kExclusive);
  } else {
    request.HoldLocks({source_parent, target_parent, LockQueueMonitor::kRenameLock}, LockMode::kExclusive);
  }
  const auto send_mutation = [&] {
    return client_.Rename(request.GetCaller(), source_parent, source.second, target_parent, target.second,
                          (flags & RENAME_NOREPLACE) != 0);
  };
  co_await Apply(request, {.removed = target, .source = source}, send_mutation);
}

Task<> RemovalHandlers::Apply(Request& request, Change change, absl::FunctionRef<Task<Status>()> send_mutation) {
  CallRecord& call = request.GetCall();
  for (const std::optional<EntryKey>& key : {std::optional(change.removed), change.source}) {
    if (const CallRecord::LookupResult* lookup = key ? call.FindLookup(*key) : nullptr)
      request.EndInodeWait(lookup->fid);
  }
  if (request.IsRejected()) co_return request.Reply(pb::UNAVAILABLE);
  call.has_removed_name = true;
  const CallRecord::Attempt attempt = call.EndRetry(change);
  if (!attempt.may_be_last && NeedsNewLookups(call, change)) co_return RequestRetry(request, std::move(change));

  const auto find_lookup = [&](const EntryKey& key) {
    const CallRecord::LookupResult* lookup = call.FindLookup(key);
    return lookup != nullptr ? *lookup : CallRecord::LookupResult();
  };
  const CallRecord::LookupResult removed = find_lookup(change.removed);
  const Node moved_node = change.source ? find_lookup(*change.source).node : 0;
  // A rename to its own name replaces nothing, but the kernel would mark the target as dead.
  const bool keeps_target = change.source && nodes_.IsSameName(*change.source, change.removed);
  if (keeps_target && removed.fid != 0) co_return RequestRetry(request, std::move(change));
  request.SetExpectedInode(removed.fid);
  if (attempt.may_be_first && removed.file_link_count > 1) co_return RequestRetry(request, std::move(change));
  if (attempt.may_be_first && removed.file_link_count == 1) request.ExpectLastLink();

  KernelCache::Suspension suspension(kernel_cache_, call);
  suspension.AddName(change.removed);
  if (change.source) suspension.AddName(*change.source);
  if (suspension.HasCachedEntries()) co_await suspension.InvalidateEntries();

  const TimePoint deadline = GetNow() + request.GetCaller().timeout;
  Status status = co_await send_mutation();
  const bool is_known_directory = removed.is_directory && removed.fid != 0;
  if (status.code() == pb::ENTRY_CHANGED && attempt.may_be_last && change.source && is_known_directory)
    status = co_await RenameOverChangedDirectory(request, attempt, deadline, send_mutation);
  if (status.code() == pb::ENTRY_CHANGED) co_return RequestRetry(request, std::move(change));
  if (status.ok() && change.source) {
    nodes_.RecordRename(moved_node, *change.source, change.removed);
    kernel_cache_.RecordOwnChange(*change.source, find_lookup(*change.source).fid);
    kernel_cache_.RecordOwnMove(*change.source, change.removed);
  }
  if (status.ok() && nodes_.IsKnown(removed.node))
    kernel_cache_.RecordOwnChange(change.removed, nodes_.GetFid(removed.node));
  if (status.ok() && !change.source) nodes_.RecordRemoval(change.removed);
  if (status.ok()) call.ClearLookups();
  request.Reply(MapRemovedParent(status));
}

Task<Status> RemovalHandlers::RenameOverChangedDirectory(Request& request, const CallRecord::Attempt& attempt,
                                                         TimePoint deadline,
                                                         absl::FunctionRef<Task<Status>()> send_mutation) {
  const Fid directory = request.GetCaller().expected_inode;
  // In this case the call takes effect at the time of its lookups.
  if (directory == attempt.non_empty_target) co_return pb::NOT_EMPTY;
  const Result<bool> has_entries = co_await guard_.HasEntries(directory, deadline - GetNow());
  if (has_entries.code() != pb::STALE) {
    FIRN_CO_RETURN_IF_ERROR(has_entries);
    co_return pb::ENTRY_CHANGED;
  }
  // `directory` has been removed, so the kernel may mark it as dead, whichever inode the rename replaces.
  request.SetExpectedInode(0);
  request.SetDeadline(deadline);
  co_return co_await send_mutation();
}

bool RemovalHandlers::NeedsNewLookups(const CallRecord& call, const Change& change) const {
  return !call.HasLookedUpAllNames(change) || kernel_cache_.IsCachedForThread(change.removed, call.GetThread()) ||
         (change.source && kernel_cache_.IsCachedForThread(*change.source, call.GetThread()));
}

void RemovalHandlers::RequestRetry(Request& request, Change change) {
  request.GetCall().BeginRetry(std::move(change));
  request.ReplyErrno(ESTALE);
}

// If another directory has taken the name, the one that the kernel saw was moved or removed during this call. In the
// first case the name was absent for a moment, and in the second the kernel may mark that directory as dead.
Task<Status> RemovalHandlers::RemoveDirectory(Request& request, Fid parent, std::string name) {
  const Caller& caller = request.GetCaller();
  const TimePoint deadline = GetNow() + caller.timeout;
  const Status status = co_await client_.RemoveDirectory(caller, parent, name);
  if (status.code() != pb::ENTRY_CHANGED) co_return status;
  request.SetDeadline(deadline);
  const Result<InodeInfo> seen = co_await client_.GetAttributes(caller, caller.expected_inode);
  if (seen.code() != pb::STALE) co_return seen.ok() ? Status(pb::NOT_FOUND) : seen.status();
  request.SetExpectedInode(0);
  request.SetDeadline(deadline);
  co_return co_await client_.RemoveDirectory(caller, parent, name);
}

}  // namespace firn
