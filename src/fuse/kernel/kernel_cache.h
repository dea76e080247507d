#pragma once

#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/client.h"
#include "client/expiring_map.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/node_table.h"
#include "fuse/kernel/reply_monitor.h"

namespace firn {

// Tracks the names and attributes that the kernel may cache under the client's leases, and removes them when a lease
// is revoked. A removal that blocks on a kernel lock is complete once the kernel's timeout has passed.
// See journal/kernel-caching.md.
class KernelCache final : public CacheObserver {
 public:
  // While it exists, the kernel gets no timeout for the dentries that a running request of `thread` will change.
  class Suspension {
   public:
    Suspension(KernelCache& cache, pid_t thread) : cache_(cache), thread_(thread) {}
    Suspension(const Suspension&) = delete;
    ~Suspension();

    void AddName(const EntryKey& key);
    // For a change to the permissions of `fid`. The shard keeps the mount's lease on them, so the dentries in that
    // directory stay valid unless `may_deny_search`.
    void AddPermissions(Fid fid, bool may_deny_search);

    bool HasCachedEntries() const { return !cached_keys_.empty(); }
    // Takes until their timeouts if the request holds the lock of their parent.
    Task<> InvalidateEntries();

   private:
    KernelCache& cache_;
    const pid_t thread_;
    absl::InlinedVector<EntryKey, 2> suspended_names_;
    std::optional<Fid> changed_permissions_;
    std::vector<EntryKey> cached_keys_;
  };

  KernelCache(KernelNotifier& notifier, const NodeTable& nodes, bool cache_file_names);

  // Precedes the grants of a reply to `thread`. The reply must be sent without suspending in between.
  void BeginReply(pid_t thread);

  // Each returns the timeout in seconds for that reply.
  double GrantAttributes(const InodeInfo& inode);
  double GrantEntry(const EntryKey& key, const InodeInfo& inode);

  // Whether the kernel may use the dentry without a lookup.
  bool IsCached(const EntryKey& key) const;

  // Precedes the reply to a lookup of `key` by `thread`, and makes it the last one to set the dentry's timeout, to 0.
  Task<> PrepareToEndGrant(EntryKey key, pid_t thread);

  // `observer` gets each name whose lease is revoked, with the FID of its directory. It may be empty.
  void SetNameObserver(Function<void(const EntryKey&)> observer) { name_observer_ = std::move(observer); }

  Task<> InvalidateLease(pb::Lease lease, uint64_t kernel_call_id) override;
  Task<> InvalidateShard(ShardId shard) override;

 private:
  static constexpr Duration kContentionDuration = 10s;
  static constexpr size_t kMaxContendedDirectoryCount = 4096;

  struct Grant {
    TimePoint reply_time;
    TimePoint expiry;

    // By these times the kernel has processed the reply, and has dropped what it cached. ReplyMonitor
    // handles the replies for which that is not confirmed.
    TimePoint GetSettleTime() const { return reply_time + kLeaseMargin; }
    TimePoint GetEndTime() const { return expiry + kLeaseMargin; }
  };
  struct Entry : Grant {
    pid_t ending_thread = 0;  // The dentry is invalid once this thread has made its next request.
    bool is_ending = false;
  };

  double Extend(Grant& grant, TimePoint lease_expiry);
  void RemoveEndedGrants();
  // A change waits until the dentry's timeout if its invalidation blocks, and these waits add up in the queue for the
  // directory's lock. So after one of them, no dentry in or below `directory` is cached while its names keep changing.
  void RecordContention(Fid directory, TimePoint end_time);
  Task<> RecordContentionLater(Fid directory);
  std::optional<TimePoint> FindContentionEnd(Fid directory);
  // The keys of the cached dentries whose parents are in [first_parent, last_parent].
  std::vector<EntryKey> ListEntries(Node first_parent, Node last_parent) const;
  // The same for `name` in all nodes of `directory`. An empty `name` matches all.
  std::vector<EntryKey> FindEntries(Fid directory, std::string_view name) const;

  Task<> InvalidateAttributes(Fid fid);
  // `may_unhash` allows the faster way, at the price that KernelNotifier::InvalidateEntry names.
  Task<> InvalidateEntry(EntryKey key, bool may_unhash);
  Task<> InvalidateLateGrants(ReplyMonitor::Grants grants);

  KernelNotifier& notifier_;
  const NodeTable& nodes_;
  const bool cache_file_names_;
  absl::flat_hash_map<Fid, Grant> attributes_;
  absl::btree_map<EntryKey, Entry> entries_;
  absl::btree_multiset<EntryKey> suspended_names_;  // By FID, as for FindEntries.
  absl::btree_multiset<Fid> changed_permissions_;
  ExpiringMap<Fid, TimePoint> contention_ends_{kMaxContendedDirectoryCount, kContentionDuration};
  Function<void(const EntryKey&)> name_observer_;
  TimePoint next_sweep_time_;
  pid_t reply_thread_ = 0;
  ReplyMonitor::Grants* reply_grants_ = nullptr;
  ReplyMonitor replies_;
};

}  // namespace firn
