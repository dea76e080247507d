#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "client/expiring_map.h"
#include "client/xattr_snapshot.h"
#include "common/function.h"
#include "common/limits.h"
#include "fuse/callers/group_cache.h"
#include "fuse/callers/path_walk_timer.h"
#include "fuse/callers/thread_status.h"
#include "fuse/kernel/node_table.h"

namespace firn {

// What the mount knows about the current system call of one thread. FUSE does not mark the requests that belong to one
// call, so the record outlives the call, and a user of it must tolerate data from an earlier one.
class CallRecord : public std::enable_shared_from_this<CallRecord> {
 public:
  struct LookupResult {
    EntryKey key;
    Node node = 0;                 // 0 if the name was absent.
    Fid fid = 0;                   // Also 0 for a placeholder.
    uint32_t file_link_count = 0;  // 0 for a directory or a placeholder.
    bool is_directory = false;
    bool may_be_source = false;  // Of a running rename.

    // The rename may have taken any inode that the name has had from the dentry cache.
    bool IsUnidentifiedSource() const { return may_be_source && node == 0; }

    void Transfer(auto& archive) { archive(key, node, fid, file_link_count, is_directory, may_be_source); }
  };

  // The names of an unlink, rmdir or rename.
  struct Change {
    EntryKey removed;
    std::optional<EntryKey> source;  // Of a rename, whose target is `removed`.
    Fid non_empty_target = 0;        // A directory with entries that the retry has found under `removed`.
    // The request at which the retry has found its source, or else `removed`, absent. It then ends without a change.
    uint64_t absence_request_count = UINT64_MAX;

    void Transfer(auto& archive) { archive(removed, source, non_empty_target, absence_request_count); }
  };

  // After ESTALE the kernel retries a call once. This is what is known about the attempt that has sent a request.
  struct Attempt {
    bool may_be_last = false;
    // Both can be true: a retry that ends without a request leaves its Change, which a later call may match.
    bool may_be_first = true;
    Fid non_empty_target = 0;  // See Change.
  };

  // Less than the time for which a release waits for a close.
  static constexpr Duration kInodeRetryDuration = 500ms;
  static constexpr Duration kMaxCallDuration = 30s;

  explicit CallRecord(pid_t thread) : thread_(thread) {}

  pid_t GetThread() const { return thread_; }

  // Counts a request that arrives at `now`, and returns the time since the previous one or Duration::max().
  Duration RecordRequest(TimePoint now);
  TimePoint GetRequestTime() const { return request_time_; }
  uint64_t GetRequestCount() const { return request_count_; }

  // ---- The last two names that the thread has looked up. A result is valid until the next change of the record.

  void RecordLookup(LookupResult lookup);
  void ClearLookups() { last_lookup_ = lookup_of_previous_name_ = {}; }
  // For evidence that no running rename has looked up `fid` as its source.
  void ExcludeSource(Fid fid);
  // The same from any thread, with effect from this thread's next request.
  void ExcludeSourceLater(Fid fid) { excluded_source_ = fid; }
  const LookupResult* FindLookup(const EntryKey& key) const;
  // The last lookup of a name other than `key`.
  const LookupResult& GetLookupBefore(const EntryKey& key) const {
    return last_lookup_.key != key ? last_lookup_ : lookup_of_previous_name_;
  }
  using Lookups = std::array<const LookupResult*, 2>;
  // The latest is first.
  Lookups ListLookups() const { return {&last_lookup_, &lookup_of_previous_name_}; }
  bool HasLookups() const { return last_lookup_.key.first != 0; }
  bool HasLookedUpAllNames(const Change& change) const;
  // The last lookup has found no entry, as that of a link's new name does.
  bool HasAbsentName() const { return HasLookups() && last_lookup_.node == 0; }
  // The last regular file among all lookups. A link's source precedes those of the path of its new name.
  Fid last_regular_file = 0;

  // ---- The retry of a call that changes names.

  // For a request that fails with ESTALE. Clears the lookups.
  void BeginRetry(Change change);
  // The same for a rename whose source and target are both `name`, in unknown directories.
  void BeginRetryOfEqualNames(const std::string& name) {
    BeginRetry({.removed = {0, name}, .source = EntryKey(0, name)});
  }
  bool HasUnidentifiedRetry(const EntryKey& key) const {
    return retried_change_ && retried_change_->removed.first == 0 && retried_change_->removed.second == key.second;
  }
  // Finds those directories: after its path walks, the retry looks up the source and then the target.
  void IdentifyRetriedName(const EntryKey& key);
  // The change that the thread may be retrying, if `name` is one of its names. The kernel may have found other parents.
  Change* FindRetry(std::string_view name);
  bool IsRetryOfRemoval(const EntryKey& key) const { return retried_change_ && retried_change_->removed == key; }
  bool IsRetryOfSource(const EntryKey& key) const { return retried_change_ && retried_change_->source == key; }
  // Sets Change::non_empty_target of the retry that has looked up `key`, if there is one.
  void RecordNonEmptyTarget(const EntryKey& key, Fid fid);
  // For a lookup of the target that makes the kernel refuse the retried rename. If its result differs from the dentry,
  // the kernel first looks up that name again.
  void RecordRefusedRetry() { refused_retry_ = {*std::exchange(retried_change_, std::nullopt), request_count_}; }
  // That rename, if the current request is the next one and a lookup of its target `key`.
  const Change* FindRefusedRetry(const EntryKey& key) const {
    const bool is_repeat = refused_retry_ && refused_retry_->request_count + 1 == request_count_;
    return is_repeat && refused_retry_->change.removed == key ? &refused_retry_->change : nullptr;
  }
  void ResumeRefusedRetry() { retried_change_ = refused_retry_->change; }
  // For a retry that has ended without a request.
  void DiscardRetry() { retried_change_.reset(); }
  // Does that unless the retry is a rename with the last components of the thread's current one.
  void DiscardRetryOfOtherNames(std::string_view source, std::string_view target);
  // For the request that makes `change`.
  Attempt EndRetry(const Change& change);

  // ---- The retry of a call whose inode another mount has removed after the lookup.

  // The retry begins with the thread's next request, however long that waits for a lock or a CPU. It lasts until an
  // expected final request, and otherwise for kInodeRetryDuration.
  void BeginInodeRetry();
  void EndInodeRetry() { inode_retry_end_ = inode_retry_deadline_ = {}; }
  // For a lookup of the retry. `is_expected` means that a request that is no part of a path walk will end the call.
  void SetFinalRequestExpected(bool is_expected) { is_final_request_expected_ = is_expected; }
  bool IsFinalRequestExpected() const { return is_final_request_expected_ && is_in_path_walk; }
  bool MayBeInInodeRetry() const { return request_time_ < inode_retry_end_; }
  // For the end of a request that arrived at `start_time`. The time that a retry waits for the mount does not count,
  // because on a slow link one lookup outlasts kInodeRetryDuration.
  void ExtendInodeRetry(TimePoint start_time) {
    if (start_time >= inode_retry_end_) return;
    inode_retry_end_ = GetNow() + std::min(kInodeRetryDuration, inode_retry_end_ - start_time);
  }

  // ---- The same for a call on extended attributes. No handle can keep a directory or a special file, so the retry's
  // lookup reads them, and the call takes effect at that time if the inode is then removed.

  void BeginXattrRetry() { retry_xattrs_ = std::make_unique<XattrSnapshot>(); }
  void EndXattrRetry() {
    retry_xattrs_.reset();
    is_final_request_expected_ = false;
  }
  bool MayBeInXattrRetry() const { return retry_xattrs_ != nullptr; }
  void RecordXattrs(const XattrSnapshot& xattrs) {
    if (retry_xattrs_) *retry_xattrs_ = xattrs;
  }
  const XattrSnapshot* FindXattrs(Fid fid) const {
    return retry_xattrs_ && retry_xattrs_->permissions.fid() == fid && MayBeInInodeRetry() ? retry_xattrs_.get()
                                                                                           : nullptr;
  }

  GroupCache::ThreadEntry groups;
  int running_request_count = 0;
  TimePoint reply_time;  // Of the latest reply.
  PathWalkTimer path_walk;
  // The latest series of slow requests that can precede the wait for a file's lock. It may include earlier calls.
  struct SlowRequests {
    TimePoint start_time = kNoDeadline;
    TimePoint end_time;
  } slow_requests;
  // The latest GETATTR of a cached read, which a page fill of the same call may follow.
  struct SizeRequest {
    uint64_t request_count = 0;
    TimePoint start_time;
  } size_request;
  bool is_in_path_walk = false;     // The latest request can be part of one.
  bool may_wait_for_inode = false;  // The call of the latest request may go on to lock the file that it has found.
  // The thread has sent an unlink, rmdir or rename, which costs a retry if the kernel has cached the name.
  bool has_removed_name = false;
  // An open or chdir that DirectoryFollower has failed with ESTALE, and until when the thread may be retrying it.
  struct Redirection {
    SystemCall call;
    TimePoint end_time;

    void Transfer(auto& archive) { archive(call, end_time); }
  };
  std::optional<Redirection> redirection;
  // The last request was a lookup of this name, and has failed with ESTALE.
  std::optional<EntryKey> stale_lookup;

  void Transfer(auto& archive) {
    if (excluded_source_ != 0) ExcludeSource(excluded_source_.exchange(0));
    archive(last_regular_file, reply_time, is_in_path_walk, may_wait_for_inode, has_removed_name, redirection,
            stale_lookup, request_count_, request_time_, last_lookup_, lookup_of_previous_name_, retried_change_,
            refused_retry_, inode_retry_end_, inode_retry_deadline_, is_first_request_expected_,
            is_final_request_expected_, path_walk, slow_requests.start_time, slow_requests.end_time);
    if (archive.GetVersion() >= 2) archive(size_request.request_count, size_request.start_time);
    if (archive.TransferNumber(MayBeInXattrRetry() ? 1 : 0) == 0) return;
    if (archive.IsReading()) BeginXattrRetry();
    archive(*retry_xattrs_);
  }

 private:
  const pid_t thread_;
  uint64_t request_count_ = 0;
  TimePoint request_time_;
  // The kernel looks up a name twice if it has an outdated dentry, and the answers can differ.
  LookupResult last_lookup_;
  LookupResult lookup_of_previous_name_;
  std::atomic<Fid> excluded_source_ = 0;
  std::optional<Change> retried_change_;
  struct RefusedRetry {
    Change change;
    uint64_t request_count = 0;  // At its last request.

    void Transfer(auto& archive) { archive(change, request_count); }
  };
  std::optional<RefusedRetry> refused_retry_;
  TimePoint inode_retry_end_;
  TimePoint inode_retry_deadline_;
  bool is_first_request_expected_ = false;
  bool is_final_request_expected_ = false;
  std::unique_ptr<XattrSnapshot> retry_xattrs_;
};

// The records of the threads that have made a request recently.
class CallTable {
 public:
  std::shared_ptr<CallRecord> GetRecord(pid_t thread) {
    std::shared_ptr<CallRecord>& record = records_.Update(thread);
    if (!record) record = std::make_shared<CallRecord>(thread);
    return record;
  }
  const CallRecord* FindRecord(pid_t thread) {
    const std::shared_ptr<CallRecord>* record = records_.Find(thread);
    return record != nullptr ? record->get() : nullptr;
  }
  void VisitRecords(FunctionRef<void(const CallRecord&)> visit) const {
    records_.VisitValues([&](const std::shared_ptr<CallRecord>& record) { visit(*record); });
  }

  // The mount has answered no new request since `start_time`.
  void ExcludePause(TimePoint start_time) {
    records_.VisitValues([&](const std::shared_ptr<CallRecord>& record) { record->ExtendInodeRetry(start_time); });
  }
  void Transfer(StateArchive& archive);

 private:
  static constexpr Duration kRetention = 60s;  // Longer than a namespace call lasts.
  static constexpr size_t kMaxThreadCount = 16384;

  ExpiringMap<pid_t, std::shared_ptr<CallRecord>> records_{kMaxThreadCount, kRetention};
};

}  // namespace firn
