#include "fuse/kernel/lookup_guard.h"

#include <sys/stat.h>

#include <ranges>

#include "fuse/callers/thread_status.h"

namespace firn {
namespace {

constexpr Duration kCheckTimeout = 1s;

// If the caller may not be renaming, the placeholder must not be usable. The kernel opens other types by itself.
bool CanRefuseOpen(const pb::Attributes& attributes) {
  return S_ISREG(attributes.mode()) || S_ISLNK(attributes.mode());
}

// After a stall, the mount can get a revocation before it reads an older request.
bool IsConcurrent(const KernelCache::RevokedEntry& entry, const CallRecord& call) {
  return call.GetRequestTime() < entry.time + kLeaseMargin;
}

// The thread may have taken a name from the kernel's cache, and then have got no CPU until that name's lease ended.
bool MayHaveStalled(const CallRecord& call, const ReplyCache& cache) {
  return GetNow() - std::max(call.reply_time, cache.GetReplyTime(call.GetThread())) > kLeaseMargin;
}

// A retry uses no cached dentry.
bool IsRetriedLookup(const CallRecord& call, const EntryKey& key) {
  return call.IsRetryOfSource(key) || (call.IsRetryOfRemoval(key) && call.HasLookups());
}

}  // namespace

bool LookupGuard::NeedsCheck(CallRecord& call, const EntryKey& key, const pb::Attributes* attributes) {
  if (call.stale_lookup || call.HasUnidentifiedRetry(key) || call.FindRefusedRetry(key) != nullptr ||
      loops_.NeedsCheck(key))
    return true;
  return attributes != nullptr && (call.IsRetryOfRemoval(key) || MayHaveLostSource(call, key, attributes->fid()) ||
                                   FindLostCachedName(call, key, attributes->fid()) || HasConcurrentRevocation(call) ||
                                   MayHaveStalled(call, kernel_cache_.GetReplyCache()));
}

Task<LookupGuard::Reply> LookupGuard::ChooseReply(CallRecord& call, EntryKey key, const pb::Attributes* attributes) {
  // After ESTALE from a revalidation, the kernel looks up the name again instead of retrying the call.
  if (std::exchange(call.stale_lookup, {}) == key) co_return Reply::kStale;
  if (const CallRecord::Change* retry = call.FindRefusedRetry(key)) {
    const EntryKey source = *retry->source;
    const std::optional<RenamedNames> names = co_await ReadRenamedNames(call.GetThread());
    if (names && !names->is_in_path_walk && names->source.MayBe(source) && !names->source.MayBe(key) &&
        names->target.MayBe(key)) {
      call.ResumeRefusedRetry();
    }
  }
  if (call.HasUnidentifiedRetry(key)) {
    const std::optional<RenamedNames> names = co_await ReadRenamedNames(call.GetThread());
    if (attributes == nullptr || !names || !names->is_in_path_walk) call.IdentifyRetriedName(key);
  }
  const RenameLoopGuard::Action action = co_await loops_.ChooseAction(call, key);
  if (action == RenameLoopGuard::Action::kRetry) co_return Reply::kStale;
  if (attributes == nullptr) co_return Reply::kResult;

  const Fid fid = attributes->fid();
  // Each path through a private directory revalidates a directory's name. A rename would hold the parent's lock.
  if (action == RenameLoopGuard::Action::kNone && !call.IsRetryOfRemoval(key) && nodes_.IsHashed(fid) &&
      nodes_.FindKey(fid) == key && co_await IsUnlockedPrivateDirectory(key.first)) {
    if (MayHaveLostSource(call, key, fid)) call.ExcludeSource(call.GetLookupBefore(key).fid);
    co_return Reply::kResult;
  }
  co_await RecordCachedSource(call, key, fid);
  const bool is_removed_name = call.IsRetryOfRemoval(key);
  const bool has_lost_source = MayHaveLostSource(call, key, fid);
  const SystemCall system_call =
      is_removed_name || has_lost_source ? co_await ReadSystemCall(call.GetThread()) : SystemCall();
  if (has_lost_source && !system_call.IsRename() && !system_call.IsUnknown())
    call.ExcludeSource(call.GetLookupBefore(key).fid);
  const bool is_directory = S_ISDIR(attributes->mode());
  const CallRecord::LookupResult source = call.GetLookupBefore(key);
  const bool may_have_other_type =
      source.IsUnidentifiedSource() || (source.fid != fid && source.is_directory != is_directory);
  // In these cases the kernel would give EEXIST, EISDIR or ENOTDIR without a request.
  if (system_call.IsRenameNoReplace() || (system_call.IsRename() && may_have_other_type)) {
    const Reply reply = has_lost_source ? co_await ChooseReplyForExistingTarget(call, key, fid) : Reply::kResult;
    // The retry ends here, and the thread's next rename may swap these names. But the kernel repeats a lookup that
    // replaces its dentry, and with equal names that repeat looks like the first lookup of such a rename.
    const bool is_repeated = source.key.second == key.second && HasOtherDentry(key, fid);
    if (reply == Reply::kResult && action == RenameLoopGuard::Action::kNone && source.fid != 0 && !is_repeated &&
        call.IsRetryOfRemoval(key) && call.IsRetryOfSource(source.key)) {
      call.RecordRefusedRetry();
      call.ExcludeSource(source.fid);
      co_return reply;
    }
    if (has_lost_source) co_return reply;
  }
  if (is_directory) {
    co_return co_await NeedsDirectoryPlaceholder(call, key, fid, action) ? Reply::kPlaceholder : Reply::kResult;
  }
  if (!is_removed_name && !(has_lost_source && source.fid == fid)) co_return Reply::kResult;
  const bool needs_placeholder =
      system_call.IsUnknown() ? CanRefuseOpen(*attributes) && !call.MayBeInInodeRetry() : system_call.IsRemoval();
  co_return needs_placeholder ? Reply::kPlaceholder : Reply::kResult;
}

// A lookup that holds the lock itself keeps it for the whole timeout of the probe, so busy directories get few probes.
Task<bool> LookupGuard::IsUnlockedPrivateDirectory(Node directory) {
  constexpr mode_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  const NodeTable::LastStatus* last = nodes_.FindStatus(directory);
  const bool is_public =
      last != nullptr && (last->status.st_mode & kSearchBits) == kSearchBits && last->access_acl.empty();
  if (is_public || locked_directories_.Find(directory) != nullptr) co_return false;
  if (!co_await kernel_cache_.MayBeLocked(directory)) co_return true;
  locked_directories_.Update(directory) = true;
  co_return false;
}

bool LookupGuard::MayHaveLostSource(const CallRecord& call, const EntryKey& key, Fid fid) {
  const CallRecord::LookupResult& previous = call.GetLookupBefore(key);
  const bool is_relevant = previous.fid == fid || previous.may_be_source;
  return is_relevant && !IsCurrentName(previous.key, previous.fid);
}

std::optional<EntryKey> LookupGuard::FindLostCachedName(const CallRecord& call, const EntryKey& key, Fid fid) {
  const EntryKey* name = kernel_cache_.FindGrantedName(fid);
  if (name == nullptr || *name == key || IsCurrentName(*name, fid)) return std::nullopt;
  const CallRecord::LookupResult& previous = call.GetLookupBefore(key);
  const bool is_known = previous.key == *name && (previous.fid == fid || IsCurrentName(*name, previous.fid));
  return is_known ? std::nullopt : std::optional(*name);
}

bool LookupGuard::HasConcurrentRevocation(const CallRecord& call) const {
  const auto& entries = kernel_cache_.GetRevokedEntries();
  return !entries.empty() && IsConcurrent(entries.back(), call);
}

Task<> LookupGuard::RecordCachedSource(CallRecord& call, const EntryKey& key, Fid fid) {
  std::optional<EntryKey> source = FindLostCachedName(call, key, fid);
  const bool may_have_stalled = MayHaveStalled(call, kernel_cache_.GetReplyCache());
  if (!source && !HasConcurrentRevocation(call) && !may_have_stalled) co_return;
  const std::optional<RenamedNames> names = co_await ReadRenamedNames(call.GetThread());
  if (!names || !names->target.MayBe(key)) co_return;
  call.DiscardRetryOfOtherNames(names->source.name, names->target.name);
  if (IsRetriedLookup(call, key)) co_return;
  if (source && names->source.MayBe(*source)) {
    // The thread may have looked up another inode under that name.
    const bool is_ambiguous = call.GetLookupBefore(key).key == *source;
    co_return call.RecordLookup({.key = *source, .fid = is_ambiguous ? 0 : fid, .may_be_source = is_ambiguous});
  }
  const CallRecord::LookupResult& previous = call.GetLookupBefore(key);
  if (names->source.MayBe(previous.key) && IsCurrentName(previous.key, previous.fid)) co_return;
  for (const KernelCache::RevokedEntry& entry : std::views::reverse(kernel_cache_.GetRevokedEntries())) {
    if (!IsConcurrent(entry, call)) break;
    if (entry.key == key || !names->source.MayBe(entry.key) || IsCurrentName(entry.key, entry.fid)) continue;
    co_return call.RecordLookup({.key = entry.key, .may_be_source = true});
  }
  if (!may_have_stalled) co_return;
  if (std::optional<EntryKey> changed = co_await FindChangedGrantedName(names->source, key))
    call.RecordLookup({.key = std::move(*changed), .may_be_source = true});
}

Task<std::optional<EntryKey>> LookupGuard::FindChangedGrantedName(const RenamedName& name, const EntryKey& target) {
  std::vector<std::pair<EntryKey, Fid>> grants;
  kernel_cache_.VisitGrantedNames([&](Fid fid, const EntryKey& key) {
    if (name.MayBe(key) && key != target) grants.emplace_back(key, fid);
  });
  const TimePoint deadline = GetNow() + kCheckTimeout;
  for (const auto& [key, fid] : std::views::reverse(grants)) {
    if (!nodes_.IsKnown(key.first)) continue;
    Caller superuser;
    superuser.timeout = std::max(deadline - GetNow(), Duration::zero());
    const Result<InodeInfo> inode =
        co_await client_.LookupForTraversal(superuser, nodes_.GetFid(key.first), key.second);
    if (inode.ok() && inode->attributes.fid() == fid) continue;
    if (key.first == target.first || co_await kernel_cache_.MayBeLocked(key.first)) co_return key;
  }
  co_return std::nullopt;
}

bool LookupGuard::IsCurrentName(const EntryKey& key, Fid fid) {
  return fid != 0 && nodes_.IsKnown(key.first) && client_.FindLeasedName(nodes_.GetFid(key.first), key.second) == fid;
}

Task<LookupGuard::Reply> LookupGuard::ChooseReplyForExistingTarget(CallRecord& call, const EntryKey& key, Fid fid) {
  const std::optional<RenamedNames> names = co_await ReadRenamedNames(call.GetThread());
  const EntryKey source = call.GetLookupBefore(key).key;
  if (!names || names->is_in_path_walk || !names->source.MayBe(source) || !names->target.MayBe(key))
    co_return Reply::kResult;
  call.DiscardRetryOfOtherNames(names->source.name, names->target.name);
  // The other replies would detach such a mount. Its dentry is older than the rename's lookup of the source.
  if (co_await HasMountAtOrBelow(key, fid)) co_return Reply::kResult;
  // With equal names, this can be the source's lookup after one of an earlier call. A retry starts without those. An
  // absent directory would also lose the mounts below it, if the kernel has a dentry for it.
  const bool is_target = !names->source.MayBe(key) || call.IsRetryOfRemoval(key);
  const bool may_have_mounts =
      std::ranges::any_of(nodes_.FindNodes(key), [&](Node node) { return nodes_.GetFid(node) == fid; });
  // For an absent target below the source, the kernel gives EINVAL without a request.
  const bool is_below_source = std::ranges::any_of(
      loops_.ListPathNodes(key.first), [&](Node ancestor) { return *nodes_.FindLocation(ancestor) == source; });
  if (is_target && !may_have_mounts && !is_below_source && !names->is_target_name_traversed) co_return Reply::kAbsent;
  // There is no second retry. A dentry of the target is older than the retry's lookup of the source, so both names have
  // existed at once.
  if (call.IsRetryOfRemoval(key) || call.IsRetryOfSource(key)) co_return Reply::kResult;
  if (is_target) {
    call.BeginRetry({.removed = key, .source = source});
  } else {
    call.BeginRetryOfEqualNames(key.second);
  }
  call.stale_lookup = key;
  co_return Reply::kStale;
}

bool LookupGuard::HasOtherDentry(const EntryKey& key, Fid fid) const {
  return std::ranges::any_of(nodes_.FindNodes(key),
                             [&](Node node) { return nodes_.IsHashed(node) && nodes_.GetFid(node) != fid; });
}

Task<bool> LookupGuard::HasMountAtOrBelow(const EntryKey& key, Fid fid) {
  const std::optional<std::filesystem::path> parent = nodes_.FindPath(key.first);
  if (!parent || HasOtherDentry(key, fid)) co_return false;
  co_return co_await submounts_.IsAtOrBelow((*parent / key.second).lexically_normal());
}

Task<bool> LookupGuard::NeedsDirectoryPlaceholder(CallRecord& call, const EntryKey& key, Fid fid,
                                                  RenameLoopGuard::Action action) {
  if (action == RenameLoopGuard::Action::kPlaceholder) co_return true;
  const std::optional<EntryKey> source = call.IsRetryOfRemoval(key) ? call.FindRetry(key.second)->source : std::nullopt;
  if (!source && action != RenameLoopGuard::Action::kPlaceholderIfEmpty) co_return false;
  const SystemCall system_call = co_await ReadSystemCall(call.GetThread());
  const bool follows_source = source && call.GetLookupBefore(key).key == *source;
  if (system_call.IsUnknown() ? !follows_source : !system_call.IsRename()) co_return false;
  if (source && nodes_.IsSameName(*source, key)) co_return true;

  // getcwd does not work in a directory whose dentry a placeholder has replaced. So one that will stay gets none.
  co_return !co_await CheckTargetHasEntries(call, key, fid);
}

Task<bool> LookupGuard::CheckTargetHasEntries(CallRecord& call, const EntryKey& key, Fid fid) {
  const Result<bool> has_entries = co_await HasEntries(fid, kCheckTimeout);
  if (!has_entries.ok() || !*has_entries) co_return false;
  call.RecordNonEmptyTarget(key, fid);
  co_return true;
}

Task<Result<bool>> LookupGuard::HasEntries(Fid directory, Duration timeout) {
  Caller superuser;
  superuser.timeout = timeout;
  const auto page = co_await client_.ReadDirectory(superuser, directory, "", Client::Listing::kNames, /*limit=*/1);
  FIRN_CO_RETURN_IF_ERROR(page);
  co_return !page->entries.empty();
}

}  // namespace firn
