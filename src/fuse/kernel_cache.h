#pragma once

#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "client/client.h"
#include "fuse/kernel_notifier.h"
#include "fuse/reply_monitor.h"

namespace firn {

// Tracks the names and attributes that the kernel may cache under the client's leases, and removes them when a lease
// is revoked. A removal that blocks on a kernel lock is complete once the kernel's timeout has passed.
// See journal/kernel-caching.md.
class KernelCache final : public CacheObserver {
 public:
  using EntryKey = std::pair<Fid, std::string>;  // The parent and the name.

  KernelCache(KernelNotifier& notifier, bool cache_file_names);

  // Precedes the grants of a reply to `thread`. The reply must be sent without suspending in between.
  void BeginReply(pid_t thread) { reply_grants_ = &replies_.AddReply(thread); }

  // Each returns the timeout in seconds for that reply.
  double GrantAttributes(const InodeInfo& inode);
  double GrantEntry(Fid parent, std::string_view name, const InodeInfo& inode);

  // The kernel makes the same change to its dentries once it has the reply. A renamed dentry keeps its timeout.
  void RecordRemoval(const EntryKey& key) { entries_.erase(key); }
  void RecordRename(const Caller& caller, const EntryKey& source, const EntryKey& target);

  // Frees the dentry unless it is in use. Gives up at `deadline`.
  Task<> DropEntry(EntryKey key, TimePoint deadline) {
    std::ignore = co_await notifier_.InvalidateEntry(key.first, key.second, deadline);
  }

  // Runs before the reply to a mutation. The mutation may have cost the kernel's dentries their leases, and
  // holds the lock that their invalidation needs. This takes new leases for them, or else waits for their timeouts.
  Task<> RestoreLeases(Client& client, const Caller& caller);

  Task<> InvalidateLease(pb::Lease lease, uint64_t kernel_call_id) override;
  Task<> InvalidateShard(ShardId shard) override;

 private:
  struct Grant {
    TimePoint reply_time;
    TimePoint expiry;

    // By these times the kernel has processed the reply, and has dropped what it cached. ReplyMonitor
    // handles the replies for which that is not confirmed.
    TimePoint GetSettleTime() const { return reply_time + kLeaseMargin; }
    TimePoint GetEndTime() const { return expiry + kLeaseMargin; }
  };
  struct Entry : Grant {
    Fid fid = 0;
  };

  double Extend(Grant& grant, TimePoint lease_expiry);
  void RemoveEndedGrants();
  // The keys of the cached dentries whose parents are in [first_parent, last_parent].
  std::vector<EntryKey> ListEntries(Fid first_parent, Fid last_parent) const;

  Task<> InvalidateAttributes(Fid fid);
  // `may_unhash` allows the faster way, at the price that KernelNotifier::InvalidateEntry names.
  Task<> InvalidateEntry(EntryKey key, bool may_unhash);
  Task<> RestoreLease(Client& client, EntryKey key);
  Task<> InvalidateLateGrants(ReplyMonitor::Grants grants);

  KernelNotifier& notifier_;
  const bool cache_file_names_;
  absl::flat_hash_map<Fid, Grant> attributes_;
  absl::btree_map<EntryKey, Entry> entries_;
  absl::flat_hash_map<uint64_t, std::vector<EntryKey>> unleased_entries_;  // By kernel call; see RestoreLeases.
  TimePoint next_sweep_time_;
  ReplyMonitor::Grants* reply_grants_ = nullptr;
  ReplyMonitor replies_;
};

}  // namespace firn
