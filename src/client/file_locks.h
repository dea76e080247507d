#pragma once

#include <functional>
#include <list>
#include <memory>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "client/file_writer.h"
#include "io/future.h"

namespace firn {

// One client's flock and fcntl locks on one file. The shard holds the ranges; this knows only which owners may have
// any, so that a close needs no request otherwise. The contracts are those of Client.
//
// Changes go to the shard in order, each after the writes before it, and without a deadline: an abandoned request could
// take a lock after the unlock that was meant to follow it.
class FileLocks {
 public:
  FileLocks(FileContext& context, Fid fid, FileWriter& writer, std::function<Task<>()> flush_all_files)
      : context_(context), fid_(fid), writer_(writer), flush_all_files_(std::move(flush_all_files)) {}

  void RecordMapping() { is_mapped_ = true; }

  // These only queue changes, which SendChanges sends. `file` must keep this object alive.
  Future<Result<LockResult>> Set(FileHandle handle, pb::FileLock lock);
  void UnlockOwner(uint64_t owner, bool is_flock);
  // Unlocks the owners that took their locks only through `handle`.
  void UnlockHandle(FileHandle handle);
  Task<> SendChanges(std::shared_ptr<void> file);

  // Returns false at `deadline`.
  Task<bool> WaitUntilSent(TimePoint deadline);

  Task<Result<pb::TestLockResponse>> Test(pb::FileLock lock, Duration wait_duration);

  bool IsEmpty() const { return owners_.empty(); }
  bool HasOwner(uint64_t owner, bool is_flock) const { return owners_.contains({owner, is_flock}); }

  // Fails if the session that held the locks has ended, until all their owners have closed the file.
  Status CheckLocksAreHeld() const;

 private:
  using OwnerKey = std::pair<uint64_t, bool>;
  struct Owner {
    absl::btree_set<FileHandle> handles;
    size_t queued_count = 0;
    bool is_holder = false;
  };
  struct Change {
    pb::FileLock lock;
    Future<Result<LockResult>> result;
  };

  Future<Result<LockResult>> Enqueue(pb::FileLock lock);
  Task<Result<LockResult>> SendChange(const pb::FileLock& lock, bool& is_holder);
  void FinishChange(const OwnerKey& key, bool is_holder);

  FileContext& context_;
  const Fid fid_;
  FileWriter& writer_;
  const std::function<Task<>()> flush_all_files_;
  absl::btree_map<OwnerKey, Owner> owners_;
  std::list<Change> changes_;
  uint64_t session_id_ = 0;  // The session that holds the locks; 0 if no owner is a holder.
  bool is_sending_ = false;
  bool is_mapped_ = false;
  Notifier change_sent_;
};

}  // namespace firn
