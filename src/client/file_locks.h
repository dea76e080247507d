#pragma once

#include <functional>
#include <list>
#include <memory>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "client/file_writer.h"
#include "common/lock_ranges.h"
#include "io/future.h"

namespace firn {

// One client's flock and fcntl locks on one file. The shard decides; this mirrors the ranges, so that a close needs no
// request without any, and so that an interrupted change can be reversed. The contracts are those of Client.
//
// Changes go to the shard in order, each after the writes before it, and without a deadline: an abandoned request could
// take a lock after the unlock that was meant to follow it.
class FileLocks {
 public:
  struct Change {
    pb::FileLock lock;
    Future<Result<LockResult>> result;
    std::optional<LockRanges> previous;  // Set when it is sent: what the owner had on its range.
  };

  FileLocks(FileContext& context, Fid fid, FileWriter& writer) : context_(context), fid_(fid), writer_(writer) {}

  void RecordMapping() { is_mapped_ = true; }

  // These only queue changes, which SendChanges sends. `file` must keep this object alive.
  std::shared_ptr<Change> Set(FileHandle handle, pb::FileLock lock);
  // See LockCanceller.
  bool Cancel(const std::shared_ptr<Change>& change);
  void UnlockOwner(uint64_t owner, bool is_flock);
  // Unlocks the owners that took their locks only through `handle`.
  void UnlockHandle(FileHandle handle);
  Task<> SendChanges(std::shared_ptr<void> file);

  // Returns false at `deadline`.
  Task<bool> WaitUntilSent(TimePoint deadline);

  // The kernel reports the last close of a descriptor after close(2) has returned, and after the reads that it had
  // started, which hold `reads`. This runs until `handle` has been closed, or is known to have another descriptor.
  Task<> AwaitClose(FileHandle handle, std::weak_ptr<void> reads, std::shared_ptr<void> file);
  bool HasAwaitedCloses() const { return !awaited_closes_.empty(); }
  // Waits for the calls of AwaitClose that are running now.
  Task<> WaitForCloses();

  Task<Result<pb::TestLockResponse>> Test(pb::FileLock lock, Duration wait_duration);

  bool IsEmpty() const { return owners_.empty(); }
  bool HasHandle(FileHandle handle) const;
  // The handles through which any owner, or that of `lock`, has taken its locks.
  absl::btree_set<FileHandle> ListHandles() const;
  absl::btree_set<FileHandle> ListHandles(const pb::FileLock& lock) const;
  bool HasOwner(uint64_t owner, bool is_flock) const { return owners_.contains({owner, is_flock}); }

  // Fails if the session that held the locks has ended, until all their owners have closed the file.
  Status CheckLocksAreHeld() const { return context_.sessions.CheckLocksAreHeld(fid_); }

  // Only while no change is queued.
  void Transfer(auto& archive) { archive(owners_, session_id_, is_mapped_); }

 private:
  using OwnerKey = std::pair<uint64_t, bool>;
  struct Owner {
    absl::btree_set<FileHandle> handles;
    size_t queued_count = 0;
    LockRanges ranges;
    uint64_t write_error_count = 0;  // The writer's, when the owner took its exclusive locks or last lowered one.

    void Transfer(auto& archive) { archive(handles, ranges, write_error_count); }
  };
  using Changes = std::list<std::shared_ptr<Change>>;

  static OwnerKey GetOwnerKey(const pb::FileLock& lock) { return {lock.owner(), lock.is_flock()}; }
  std::shared_ptr<Change> Enqueue(pb::FileLock lock, Changes::iterator position);
  // A failure of the writes is reported by their handles.
  Task<> FlushWrites();
  Task<Result<LockResult>> SendChange(const pb::FileLock& lock);
  bool MayDeadlock(const pb::FileLock& lock, const pb::FileLock& conflict) const;
  void FinishChange(const OwnerKey& key);
  Task<> ReportLateUnlocks();

  FileContext& context_;
  const Fid fid_;
  FileWriter& writer_;
  absl::btree_map<OwnerKey, Owner> owners_;
  Changes changes_;
  absl::btree_set<uint64_t> awaited_closes_;  // The numbers of the running calls of AwaitClose.
  uint64_t close_count_ = 0;
  uint64_t session_id_ = 0;  // The session that holds the locks; 0 if no owner is a holder.
  bool is_sending_ = false;
  bool is_mapped_ = false;
  Notifier change_sent_;
  Notifier close_ended_;
};

}  // namespace firn
