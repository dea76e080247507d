#include "fuse/kernel/kernel_cache.h"

#include <sys/stat.h>

#include "fuse/callers/thread_status.h"

namespace firn {
namespace {

constexpr Duration kMaxKernelTimeout = 1s;
constexpr Duration kRetryInterval = 1ms;
constexpr Duration kBlockedInvalidationTime = 2 * kLeaseMargin;

// A thread that never runs must not keep the mount from attaching to a new leader.
constexpr Duration kLateReplyTimeout = 3s;

}  // namespace

KernelCache::Suspension::~Suspension() {
  for (const EntryKey& name : suspended_names_) cache_.suspended_names_.erase(cache_.suspended_names_.find(name));
  if (changed_permissions_) cache_.changed_permissions_.erase(cache_.changed_permissions_.find(*changed_permissions_));
}

void KernelCache::Suspension::AddName(const EntryKey& key) {
  const Fid parent = cache_.nodes_.GetFid(key.first);
  cache_.suspended_names_.insert(suspended_names_.emplace_back(parent, key.second));
  const auto entry = cache_.entries_.find(key);
  if (entry != cache_.entries_.end() && thread_ != 0 && entry->second.ending_thread == thread_) {
    cache_.entries_.erase(entry);
  }
  std::ranges::move(cache_.FindEntries(parent, key.second), std::back_inserter(cached_keys_));
}

void KernelCache::Suspension::AddPermissions(Fid fid, bool may_deny_search) {
  cache_.changed_permissions_.insert(changed_permissions_.emplace(fid));
  if (may_deny_search) AddName({fid, ""});
}

Task<> KernelCache::Suspension::InvalidateEntries() {
  TaskScope invalidations;
  for (EntryKey& key : std::exchange(cached_keys_, {})) {
    invalidations.Spawn(cache_.InvalidateEntry(std::move(key), /*may_unhash=*/false));
  }
  co_await invalidations.WaitUntilAtMost(0);
}

KernelCache::KernelCache(KernelNotifier& notifier, const NodeTable& nodes, bool cache_file_names)
    : notifier_(notifier),
      nodes_(nodes),
      cache_file_names_(cache_file_names),
      replies_(GetCpuTicksIfRunnable,
               [this](ReplyMonitor::Grants grants) { return InvalidateLateGrants(std::move(grants)); }) {}

void KernelCache::BeginReply(pid_t thread) {
  reply_thread_ = thread;
  reply_grants_ = &replies_.AddReply(thread);
}

double KernelCache::Extend(Grant& grant, TimePoint lease_expiry) {
  grant.reply_time = GetNow();
  const Duration timeout = std::clamp(lease_expiry - grant.reply_time, Duration::zero(), kMaxKernelTimeout);
  grant.expiry = std::max(grant.expiry, grant.reply_time + timeout);
  return std::chrono::duration<double>(timeout).count();
}

double KernelCache::GrantAttributes(const InodeInfo& inode) {
  if (inode.attributes_expiry <= GetNow()) return 0;
  RemoveEndedGrants();
  reply_grants_->attributes.push_back(inode.attributes.fid());
  return Extend(attributes_[inode.attributes.fid()], inode.attributes_expiry);
}

double KernelCache::GrantEntry(const EntryKey& key, const InodeInfo& inode) {
  const bool is_directory = S_ISDIR(inode.attributes.mode());
  if (!cache_file_names_ && !is_directory) return 0;
  const Fid parent = nodes_.GetFid(key.first);
  if (const std::optional<TimePoint> end_time = FindContentionEnd(parent)) {
    if (is_directory) RecordContention(inode.attributes.fid(), *end_time);
    return 0;
  }
  // The mount can neither tell the threads outside its PID namespace apart, nor see them process a reply.
  if (reply_thread_ == 0 || inode.name_expiry <= GetNow()) return 0;
  if (suspended_names_.contains({parent, key.second}) || suspended_names_.contains({parent, ""})) return 0;
  RemoveEndedGrants();
  Entry& entry = entries_[key];
  if (entry.is_ending && GetNow() < entry.GetEndTime()) return 0;
  entry.is_ending = false;
  entry.ending_thread = 0;
  reply_grants_->entries.push_back(key);
  return Extend(entry, inode.name_expiry);
}

bool KernelCache::IsCached(const EntryKey& key) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() && GetNow() < entry->second.GetEndTime();
}

Task<> KernelCache::PrepareToEndGrant(EntryKey key, pid_t thread) {
  Entry& entry = entries_[key];
  entry.is_ending = true;
  entry.expiry = std::max(entry.expiry, GetNow());
  const TimePoint reply_time = entry.reply_time;
  if (!co_await replies_.WaitForRepliesOfOthers(key, thread, entry.GetEndTime())) co_return;
  const auto current = entries_.find(key);
  if (current != entries_.end() && current->second.reply_time == reply_time) current->second.ending_thread = thread;
}

void KernelCache::RemoveEndedGrants() {
  const TimePoint now = GetNow();
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kMaxKernelTimeout;
  const auto has_ended = [now](const auto& entry) { return entry.second.GetEndTime() <= now; };
  absl::erase_if(attributes_, has_ended);
  absl::erase_if(entries_, has_ended);
}

void KernelCache::RecordContention(Fid directory, TimePoint end_time) {
  TimePoint& recorded_end = contention_ends_.Update(directory);
  recorded_end = std::max(recorded_end, end_time);
}

Task<> KernelCache::RecordContentionLater(Fid directory) {
  co_await Sleep(kBlockedInvalidationTime);
  RecordContention(directory, GetNow() + kContentionDuration);
}

std::optional<TimePoint> KernelCache::FindContentionEnd(Fid directory) {
  const TimePoint* end_time = contention_ends_.Find(directory);
  return end_time != nullptr && GetNow() < *end_time ? std::optional(*end_time) : std::nullopt;
}

std::vector<EntryKey> KernelCache::ListEntries(Node first_parent, Node last_parent) const {
  std::vector<EntryKey> keys;
  for (auto entry = entries_.lower_bound({first_parent, ""});
       entry != entries_.end() && entry->first.first <= last_parent; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

std::vector<EntryKey> KernelCache::FindEntries(Fid directory, std::string_view name) const {
  std::vector<EntryKey> keys;
  for (const Node parent : nodes_.ListNodes(directory)) {
    if (name.empty()) {
      std::ranges::move(ListEntries(parent, parent), std::back_inserter(keys));
    } else if (EntryKey key(parent, name); IsCached(key)) {
      keys.push_back(std::move(key));
    }
  }
  return keys;
}

Task<> KernelCache::InvalidateLease(pb::Lease lease, uint64_t kernel_call_id) {
  const bool is_name = (lease.bits() & pb::LEASE_LOOKUP) != 0;
  if (is_name && name_observer_) name_observer_({lease.fid(), lease.name()});
  const bool keeps_permissions = kernel_call_id != 0 && changed_permissions_.contains(lease.fid());
  TaskScope invalidations;
  if ((lease.bits() & (pb::LEASE_ATTR | pb::LEASE_PERM)) != 0) invalidations.Spawn(InvalidateAttributes(lease.fid()));
  if (is_name || ((lease.bits() & pb::LEASE_PERM) != 0 && !keeps_permissions)) {
    for (EntryKey& key : FindEntries(lease.fid(), lease.name())) {
      invalidations.Spawn(InvalidateEntry(std::move(key), is_name));
    }
  }
  if (is_name && FindContentionEnd(lease.fid())) RecordContention(lease.fid(), GetNow() + kContentionDuration);
  TaskScope contention_timer;
  if (invalidations.GetTaskCount() > 0) contention_timer.Spawn(RecordContentionLater(lease.fid()));
  co_await invalidations.WaitUntilAtMost(0);
  contention_timer.CancelAll();
  const TimePoint deadline = GetNow() + kLateReplyTimeout;
  for (const Node node : nodes_.ListNodes(lease.fid())) co_await replies_.WaitForLateReplies(node, node, deadline);
}

Task<> KernelCache::InvalidateShard(ShardId shard) {
  std::vector<Fid> fids;
  for (const auto& [fid, grant] : attributes_) {
    if (GetShard(fid) == shard) fids.push_back(fid);
  }
  TaskScope invalidations;
  for (EntryKey& key : ListEntries(MakeFid(shard, 0), MakeFid(shard + 1, 0) - 1)) {
    invalidations.Spawn(InvalidateEntry(std::move(key), /*may_unhash=*/false));
  }
  for (const Fid fid : fids) invalidations.Spawn(InvalidateAttributes(fid));
  co_await invalidations.WaitUntilAtMost(0);
  co_await replies_.WaitForLateReplies(MakeFid(shard, 0), MakeFid(shard + 1, 0) - 1, GetNow() + kLateReplyTimeout);
}

// The kernel has processed the reply, so nothing undoes these invalidations.
Task<> KernelCache::InvalidateLateGrants(ReplyMonitor::Grants grants) {
  const TimePoint end_time = GetNow() + kMaxKernelTimeout + kLeaseMargin;
  for (const Fid fid : grants.attributes) notifier_.InvalidateAttributes(fid);
  for (const auto& [parent, name] : grants.entries) {
    const int error_number = co_await notifier_.ExpireEntry(parent, name, end_time);
    if (error_number != 0 && error_number != ENOENT) co_await SleepUntil(end_time);
  }
}

Task<> KernelCache::InvalidateAttributes(Fid fid) {
  const auto position = attributes_.find(fid);
  if (position == attributes_.end() || position->second.GetEndTime() <= GetNow()) co_return;
  const Grant grant = position->second;
  // ENOENT can mean that the kernel has yet to create the inode from a reply that is already on its way.
  while (notifier_.InvalidateAttributes(fid) == ENOENT && GetNow() < grant.GetSettleTime())
    co_await Sleep(kRetryInterval);
  const auto current = attributes_.find(fid);
  if (current != attributes_.end() && current->second.reply_time == grant.reply_time) attributes_.erase(current);
}

Task<> KernelCache::InvalidateEntry(EntryKey key, bool may_unhash) {
  if (!IsCached(key)) co_return;
  const Grant grant = entries_.at(key);
  const auto& [parent, name] = key;
  int error_number = ENOSYS;
  if (!may_unhash && GetNow() < grant.GetSettleTime()) co_await SleepUntil(grant.GetSettleTime());
  if (GetNow() >= grant.GetSettleTime())
    error_number = co_await notifier_.ExpireEntry(parent, name, grant.GetEndTime());
  if (error_number == ENOSYS && may_unhash) {
    error_number = co_await notifier_.InvalidateEntry(parent, name, grant.GetEndTime());
  }
  if (error_number != 0 && error_number != ENOENT) co_await SleepUntil(grant.GetEndTime());
  const auto current = entries_.find(key);
  if (current != entries_.end() && current->second.reply_time == grant.reply_time) entries_.erase(current);
}

}  // namespace firn
