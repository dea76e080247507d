#include "fuse/kernel_cache.h"

#include <sys/stat.h>

#include "fuse/thread_status.h"

namespace firn {
namespace {

constexpr Duration kMaxKernelTimeout = 1s;
constexpr Duration kRetryInterval = 1ms;

// A thread that never runs must not keep the mount from attaching to a new leader.
constexpr Duration kLateReplyTimeout = 3s;

}  // namespace

KernelCache::KernelCache(KernelNotifier& notifier, bool cache_file_names)
    : notifier_(notifier),
      cache_file_names_(cache_file_names),
      replies_(GetCpuTicksIfRunnable,
               [this](ReplyMonitor::Grants grants) { return InvalidateLateGrants(std::move(grants)); }) {}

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

double KernelCache::GrantEntry(Fid parent, std::string_view name, const InodeInfo& inode) {
  if ((!cache_file_names_ && !S_ISDIR(inode.attributes.mode())) || inode.name_expiry <= GetNow()) return 0;
  RemoveEndedGrants();
  Entry& entry = entries_[reply_grants_->entries.emplace_back(parent, name)];
  entry.fid = inode.attributes.fid();
  return Extend(entry, inode.name_expiry);
}

void KernelCache::RemoveEndedGrants() {
  const TimePoint now = GetNow();
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kMaxKernelTimeout;
  const auto has_ended = [now](const auto& entry) { return entry.second.GetEndTime() <= now; };
  absl::erase_if(attributes_, has_ended);
  absl::erase_if(entries_, has_ended);
}

std::vector<KernelCache::EntryKey> KernelCache::ListEntries(Fid first_parent, Fid last_parent) const {
  std::vector<EntryKey> keys;
  for (auto entry = entries_.lower_bound({first_parent, ""});
       entry != entries_.end() && entry->first.first <= last_parent; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

void KernelCache::RecordRename(const Caller& caller, const EntryKey& source, const EntryKey& target) {
  const auto node = entries_.extract(source);
  entries_.erase(target);
  if (!node) return;
  entries_[target] = node.mapped();
  unleased_entries_[caller.kernel_call_id].push_back(target);
}

Task<> KernelCache::RestoreLeases(Client& client, const Caller& caller) {
  auto node = unleased_entries_.extract(caller.kernel_call_id);
  if (!node) co_return;
  TaskScope lookups;
  for (EntryKey& key : node.mapped()) lookups.Spawn(RestoreLease(client, std::move(key)));
  co_await lookups.WaitUntilAtMost(0);
}

Task<> KernelCache::RestoreLease(Client& client, EntryKey key) {
  const auto position = entries_.find(key);
  if (position == entries_.end() || position->second.GetEndTime() <= GetNow()) co_return;
  const Entry entry = position->second;
  Caller superuser;
  superuser.timeout = entry.GetEndTime() - GetNow();
  const Result<InodeInfo> inode = co_await client.LookupForTraversal(superuser, key.first, key.second);
  const bool is_leased = inode.ok() && inode->attributes.fid() == entry.fid && inode->name_expiry >= entry.expiry;
  if (!is_leased) co_await SleepUntil(entry.GetEndTime());
}

Task<> KernelCache::InvalidateLease(pb::Lease lease, uint64_t kernel_call_id) {
  const bool is_name = (lease.bits() & pb::LEASE_LOOKUP) != 0;
  std::vector<EntryKey> keys;
  if ((lease.bits() & pb::LEASE_PERM) != 0) keys = ListEntries(lease.fid(), lease.fid());
  if (is_name && entries_.contains({lease.fid(), lease.name()})) keys.emplace_back(lease.fid(), lease.name());

  TaskScope invalidations;
  if ((lease.bits() & (pb::LEASE_ATTR | pb::LEASE_PERM)) != 0) invalidations.Spawn(InvalidateAttributes(lease.fid()));
  for (EntryKey& key : keys) {
    if (kernel_call_id != 0) {
      unleased_entries_[kernel_call_id].push_back(std::move(key));
    } else {
      invalidations.Spawn(InvalidateEntry(std::move(key), is_name));
    }
  }
  co_await invalidations.WaitUntilAtMost(0);
  co_await replies_.WaitForLateReplies(lease.fid(), lease.fid(), GetNow() + kLateReplyTimeout);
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
  const Grant grant = entries_.at(key);
  if (grant.GetEndTime() <= GetNow()) co_return;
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
