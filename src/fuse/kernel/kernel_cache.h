#pragma once

#include <deque>
#include <list>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/client.h"
#include "client/expiring_map.h"
#include "fuse/kernel/call_record.h"
#include "fuse/kernel/directory_times.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/node_table.h"
#include "fuse/kernel/reply_cache.h"
#include "fuse/kernel/submounts.h"
#include "io/notifier.h"
#include "io/task_scope.h"

namespace firn {

// Tracks the names and attributes that the kernel may cache under the client's leases, and removes them when a lease
// is revoked. A removal that blocks on a kernel lock is complete once the kernel's timeout has passed.
// See journal/kernel-caching.md.
class KernelCache final : public CacheObserver {
 public:
  // While it exists, the kernel gets no timeout for the dentries that a running request of `call` will change.
  class Suspension {
   public:
    Suspension(KernelCache& cache, const CallRecord& call) : cache_(cache), thread_(call.GetThread()) {}
    Suspension(const Suspension&) = delete;
    ~Suspension();

    void AddName(const EntryKey& key);
    // For a change to the permissions of `fid`. The shard keeps the mount's lease on them, so the dentries in that
    // directory stay valid, except with `may_deny_search`.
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

  // While it exists, its function gets each name whose lease is revoked, with the FID of its directory.
  class NameObserver {
   public:
    using Callback = Function<void(const EntryKey& name, bool is_own_change)>;

    NameObserver(KernelCache& cache, Callback callback)
        : callbacks_(cache.name_callbacks_), position_(callbacks_.insert(callbacks_.end(), std::move(callback))) {}
    NameObserver(const NameObserver&) = delete;
    ~NameObserver() { callbacks_.erase(position_); }

   private:
    std::list<Callback>& callbacks_;
    const std::list<Callback>::iterator position_;
  };

  // Only names in a directory that every user may search are cached, so they end with any change of its permissions.
  KernelCache(KernelNotifier& notifier, const NodeTable& nodes, bool cache_file_names)
      : notifier_(notifier), nodes_(nodes), cache_file_names_(cache_file_names) {}

  DirectoryTimes& GetDirectoryTimes() { return directory_times_; }
  ReplyCache& GetReplyCache() { return reply_cache_; }

  // `checker` renews the leases on a name, and returns false if it no longer has `fid`.
  using NameChecker = Function<Task<bool>(Fid parent, std::string name, Fid fid)>;
  void SetNameChecker(NameChecker checker) { name_checker_ = std::move(checker); }
  // `source` returns the end of the lease on the permissions of an inode.
  void SetPermissionsExpirySource(Function<TimePoint(Fid)> source) { get_permissions_expiry_ = std::move(source); }
  // Runs the NameChecker in the background, unless it is running for `fid`.
  void StartNameRenewal(const EntryKey& key, Fid fid);
  // Ends all tasks, which may be using those functions.
  void CancelTasks() { tasks_.CancelAll(); }

  // Each returns the timeout in seconds for a reply, which must be sent without suspending.
  // For a directory, InodeInfo::name_expiry is that of the name of its dentry.
  double GrantAttributes(const CallRecord& call, const InodeInfo& inode);
  // The name of a file gets a brief timeout if `is_listed`, and otherwise none, unless `cache_file_names` is set.
  double GrantEntry(const CallRecord& call, const EntryKey& key, const InodeInfo& inode, bool is_listed);

  // Precedes a reply with an ACL or its absence. The kernel keeps that without a timeout, until an invalidation.
  void GrantAcl(Node node, TimePoint lease_expiry);
  // These let the ReplyCache repeat a reply. The first follows GrantAcl, and the second has the conditions of
  // GrantAttributes for a directory with a leased name, apart from a lease on its times.
  void CacheAccessAcl(Node node, std::optional<std::string_view> acl, TimePoint lease_expiry);
  void CacheCheckStatus(Node node, const struct stat& status, TimePoint lease_expiry);
  // For a lookup of a closed regular file whose lease is too short for a timeout.
  void CacheFileStatus(Fid fid, CallRecord& call, const struct stat& status, TimePoint lease_expiry);
  // For what changes a file before a revocation, or without one.
  void EraseFileStatus(Fid fid) { reply_cache_.EraseFileStatus(fid); }
  // For a GETATTR that the ReplyCache has not answered.
  void EraseCheckStatus(Node node) { directory_times_.RecordChecks(node, reply_cache_.EraseCheckStatus(node)); }

  // The kernel has forgotten all lookups of `fid`, so no reply with its attributes is on its way.
  void RecordEviction(Fid fid) {
    attributes_.erase(fid);
    EraseCheckStatus(fid);
    EraseFileStatus(fid);
  }

  // For an open of `fid` or a lookup in it. A thread without CPU may have created the inode after its invalidation.
  void RepeatMissedInvalidation(Fid fid);

  // Ends the caching of the names that lead to the directory `fid`.
  Task<> InvalidateNamesOf(Fid fid);

  // See KernelNotifier. Returns false if the kernel does not support it.
  Task<bool> PruneInodes(std::vector<Node> nodes) { co_return co_await notifier_.PruneInodes(std::move(nodes)) == 0; }

  // The last name under which the kernel could cache `fid`, if a running call can have used it. Valid until the next
  // grant.
  const EntryKey* FindGrantedName(Fid fid) { return granted_names_.Find(fid); }
  void VisitGrantedNames(FunctionRef<void(Fid, const EntryKey&)> visit) const {
    granted_names_.VisitUnexpiredEntries(visit);
  }
  void EraseGrantedName(Fid fid) { granted_names_.Erase(fid); }
  // This mount has changed `name` with its directory locked, so no running rename has taken that name from the cache.
  void RecordOwnChange(const EntryKey& name, Fid fid);
  // Precedes the reply to a rename. A thread without CPU may start the timeout of the dentry that the kernel moves.
  void RecordOwnMove(const EntryKey& source, const EntryKey& target);
  // False if no running rename has taken a name in `directory` from the cache, because the directory's lock was free.
  Task<bool> MayBeLocked(Node directory) {
    co_return !co_await notifier_.ProbeInodeLock(directory, GetNow() + kLeaseMargin);
  }

  struct RevokedEntry {
    EntryKey key;
    Fid fid = 0;
    TimePoint time;

    void Transfer(auto& archive) { archive(key, fid, time); }
  };
  // The cached names that other mounts may have changed lately, oldest first. Valid until the next revocation.
  const std::deque<RevokedEntry>& GetRevokedEntries() const { return revoked_entries_; }

  // Whether the kernel may have a valid dentry in `directory` for a name that has changed. No path may pass then.
  bool MayHaveStaleEntry(Fid directory) const { return stale_directories_.contains(directory); }
  // Returns false if that still holds at `deadline`.
  Task<bool> WaitForStaleEntries(Fid directory, TimePoint deadline);

  // Whether the kernel may use the dentry without a lookup.
  bool IsCached(const EntryKey& key) const;
  // The same for the call of the running request of `thread`, whose earlier lookup may have ended the grant.
  bool IsCachedForThread(const EntryKey& key, pid_t thread) const;

  // Precedes the reply to a lookup of `key` by `thread`, and makes it the last one to set the dentry's timeout, to 0.
  Task<> PrepareToEndGrant(EntryKey key, pid_t thread);

  Task<> InvalidateLease(pb::Lease lease, uint64_t kernel_call_id) override;
  Task<> InvalidateShard(ShardId shard) override;

  // While grants are off, replies have no timeouts and the kernel keeps no ACL.
  void SetGranting(bool is_granting);
  bool HasGrants();
  // Only without grants.
  void Transfer(auto& archive) { archive(directory_times_, granted_names_, revoked_entries_, missed_invalidations_); }

 private:
  static constexpr Duration kMaxKernelTimeout = 1s;
  static constexpr Duration kContentionDuration = 10s;
  static constexpr size_t kMaxContendedDirectoryCount = 4096;
  static constexpr Duration kMaxCallDuration = 30s;
  static constexpr size_t kMaxGrantedNameCount = 16384;
  static constexpr size_t kMaxRevokedEntryCount = 1024;
  static constexpr size_t kMaxRecipientCount = 32;

  struct Grant {
    TimePoint reply_time;
    TimePoint expiry;
    TimePoint lease_expiry;

    // By these times the kernel has processed the reply, and has dropped what it cached.
    TimePoint GetSettleTime() const { return reply_time + kLeaseMargin; }
    TimePoint GetEndTime() const { return expiry + kLeaseMargin; }
  };
  // A thread processes a reply before it makes another request.
  struct Recipient {
    std::shared_ptr<const CallRecord> call;
    uint64_t request_count = 0;

    bool HasNextRequest() const { return call->GetRequestCount() != request_count; }
  };
  struct AttributeGrant : Grant {
    // Of the replies for a directory that the kernel may not have processed.
    absl::InlinedVector<Recipient, 1> recipients;
    // Until then a revocation of LEASE_ATTR must invalidate the permissions too, because `recipients` is incomplete, or
    // because no lease on the directory's name would report a move.
    TimePoint full_invalidation_end;
    bool is_directory = false;
  };
  // A reply that grants names.
  struct Reply : Recipient {
    struct Name {
      EntryKey key;
      Fid fid = 0;
      Duration timeout;
    };

    TimePoint time;
    std::vector<Name> names;
    Future<bool> is_awaited;
    Future<bool> is_processed;
  };
  struct Entry : Grant {
    Fid fid = 0;
    std::vector<pid_t> ending_threads;            // The dentry is invalid once one of these has made its next request.
    TimePoint next_grant_time;                    // Set by PrepareToEndGrant.
    std::vector<std::shared_ptr<Reply>> replies;  // That the kernel may not have processed.

    bool HasEnded(TimePoint now) const { return replies.empty() && GetEndTime() <= now; }
  };

  double ExtendGrant(Grant& grant, TimePoint lease_expiry);
  // The kernel starts a timeout when it gets the reply. If the mount may have stalled since a grant, this postpones the
  // end of that grant, and invalidates it if it would outlast its lease.
  void PostponeLateGrants();
  Task<> CheckRepliesLater();
  // The reply to the running request of `call`.
  std::shared_ptr<Reply> GetReply(const CallRecord& call);
  // Invalidates the names of `reply` if its thread has started their timeouts late.
  Task<> FollowReply(std::shared_ptr<Reply> reply);
  // Keeps the names leased, so that their changes wait for this mount, and invalidates those that have changed.
  Task<> CheckNames(const Reply& reply);
  // Returns whether the kernel has processed the replies that have granted `entry`.
  static Task<bool> WaitForReplies(Entry entry, TimePoint deadline);
  void RemoveEndedGrants();
  void EraseCachedReplies(Fid fid);
  void RecordRevokedName(Fid directory, const std::string& name);
  void RecordRevokedEntry(const EntryKey& key);
  // A change waits until the dentry's timeout if its invalidation blocks, and these waits add up in the queue for the
  // directory's lock. So after one of them, no dentry in or below `directory` is cached while its names keep changing.
  void RecordContention(Fid directory, TimePoint end_time);
  Task<> RecordContentionLater(Fid directory);
  std::optional<TimePoint> FindContentionEnd(Fid directory);
  // The keys of the cached dentries whose parents are in [first_parent, last_parent].
  std::vector<EntryKey> ListEntries(Node first_parent, Node last_parent) const;
  // The same for `name` in all nodes of `directory`. An empty `name` matches all.
  std::vector<EntryKey> FindEntries(Fid directory, std::string_view name) const;

  Task<> InvalidateAttributes(Fid fid, bool includes_ended_grant = false);
  // Lets the kernel keep the permissions of a directory, if possible.
  Task<> InvalidateTimes(Fid fid, bool includes_ended_grant);
  // Only a dentry whose name has changed is ever unhashed.
  Task<> InvalidateEntry(EntryKey key, bool has_name_changed = false);
  // For a dentry whose timeout a thread without CPU has yet to start. Returns whether the kernel can no longer find it.
  Task<bool> UnhashEntry(EntryKey key, Entry entry);
  // The notification needs the directory's lock, but the invalidation of its attributes does not. So until the dentry
  // is unhashed or has expired, each path through the directory sends a GETATTR, which waits.
  Task<> UnhashEntryOrBlockPaths(EntryKey key, Entry entry, Future<bool> is_unhashed);
  Task<> BlockPathsUntilExpiry(Fid directory, Entry entry);
  Task<> InvalidateAclAt(Node node, TimePoint time);
  Task<> RenewName(EntryKey key, Fid fid);

  KernelNotifier& notifier_;
  const NodeTable& nodes_;
  const bool cache_file_names_;
  bool is_granting_ = true;
  DirectoryTimes directory_times_{notifier_};
  ReplyCache reply_cache_;
  absl::flat_hash_map<Fid, AttributeGrant> attributes_;
  absl::btree_map<EntryKey, Entry> entries_;
  absl::flat_hash_set<Node> nodes_with_acl_;
  absl::btree_multiset<EntryKey> suspended_names_;  // By FID, as for FindEntries.
  absl::btree_multiset<Fid> changed_permissions_;
  absl::btree_multiset<Fid> stale_directories_;
  Notifier stale_entry_ended_;
  ExpiringMap<Fid, TimePoint> contention_ends_{kMaxContendedDirectoryCount, kContentionDuration};
  ExpiringMap<Fid, EntryKey> granted_names_{kMaxGrantedNameCount, kMaxCallDuration};
  std::deque<RevokedEntry> revoked_entries_;
  ExpiringMap<Fid, bool> missed_invalidations_{kMaxGrantedNameCount, kMaxCallDuration};
  std::list<NameObserver::Callback> name_callbacks_;
  NameChecker name_checker_;
  Function<TimePoint(Fid)> get_permissions_expiry_;
  absl::flat_hash_set<Fid> renewed_directories_;
  std::weak_ptr<Reply> last_reply_;
  std::list<std::shared_ptr<Reply>> awaited_replies_;  // Those whose threads FollowReply is inspecting.
  Submounts submounts_;
  TimePoint next_sweep_time_;
  std::optional<TimePoint> first_unchecked_time_;  // Replies with earlier grants are known to have been written.
  TaskScope tasks_;
};

}  // namespace firn
