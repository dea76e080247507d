#include "client/lock_requests.h"

#include "common/lock_flags.h"
#include "common/transient_errors.h"

namespace firn {
namespace {

// The kernel reports the last close of a descriptor after close(2) has returned. So a lock that another mount has
// already given up in its program's view may still be held for a moment.
constexpr Duration kLateUnlockTimeout = 200ms;

}  // namespace

Task<Result<LockResult>> LockRequests::ChangeLock(FileHandle handle, std::shared_ptr<ClientFile> file,
                                                  const pb::FileLock& lock, LockCanceller* canceller) {
  const std::shared_ptr<FileLocks::Change> change = file->locks.Set(handle, lock);
  if (canceller != nullptr) {
    *canceller = [this, file, change] {
      const bool takes_effect = file->locks.Cancel(change);
      tasks_.Spawn(file->locks.SendChanges(file));
      return takes_effect;
    };
  }
  tasks_.Spawn(file->locks.SendChanges(file));
  Result<LockResult> outcome = co_await change->result.Take();
  if (outcome.ok() && outcome->attributes.fid() != 0) file->writer.ApplyUncommittedWrites(outcome->attributes);
  co_return outcome;
}

// Waits until `lock` is free, or is held by an owner that has not closed the file.
Task<Result<pb::TestLockResponse>> LockRequests::WaitForLateUnlock(ClientFile& file, pb::FileLock lock) {
  const TimePoint deadline = GetNow() + kRequestTimeout;
  while (true) {
    Result<pb::TestLockResponse> test = co_await file.locks.Test(lock, kLateUnlockTimeout);
    if (!test.ok() || !test->may_unlock_be_pending() || GetNow() >= deadline) co_return test;
  }
}

Task<Result<LockResult>> LockRequests::SetLock(FileHandle handle, pb::FileLock lock, bool will_wait,
                                               LockCanceller* canceller) {
  const auto state = FindHandle(handles_, handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  const std::shared_ptr<ClientFile>& file = (*state)->GetFile();
  if (!will_wait && lock.type() != pb::LOCK_NONE) {
    // FileLocks would wait for the commit without a deadline. A request may wait that long only for the shard.
    while (!(co_await file->writer.Flush(GetNow() + kFileIoTimeout)).ok()) {
      if (context_.uploader.IsUploading(file->fid))
        co_return Status(pb::TIMED_OUT, "the writes that precede a non-blocking lock request are not stored yet");
    }
    FIRN_CO_RETURN_IF_ERROR(FindHandle(handles_, handle));
    AwaitUnmappedHandles(handle, *file);
  }
  const bool has_awaited_closes = file->locks.HasAwaitedCloses();
  Result<LockResult> result = co_await ChangeLock(handle, file, lock, canceller);
  if (will_wait || !result.ok() || result->is_granted) co_return result;
  if (has_awaited_closes && !result->is_conflict_remote) {
    co_await file->locks.WaitForCloses();
    if (handles_.contains(handle)) result = co_await ChangeLock(handle, file, lock, canceller);
  }
  if (!result.ok() || !result->is_conflict_remote) co_return result;
  const auto test = co_await WaitForLateUnlock(*file, lock);
  if (!test.ok() || test->has_conflict() || !handles_.contains(handle)) co_return result;
  co_return co_await ChangeLock(handle, file, lock, canceller);
}

Task<Status> LockRequests::WaitForLock(FileHandle handle, pb::FileLock lock) {
  const auto state = FindHandle(handles_, handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  while (true) {
    const auto test = co_await (*state)->GetFile()->locks.Test(lock, kLongPollDuration);
    if (IsTransient(test.code())) continue;
    if (!test.ok() || !test->has_timed_out()) co_return test.status();
  }
}

Task<Result<pb::FileLock>> LockRequests::TestLock(FileHandle handle, pb::FileLock lock) {
  const auto state = FindHandle(handles_, handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  FileLocks& locks = (*state)->GetFile()->locks;
  AwaitUnmappedHandles(handle, *(*state)->GetFile());
  const bool has_awaited_closes = locks.HasAwaitedCloses();
  auto test = co_await locks.Test(lock, 0s);
  if (test.ok() && test->has_conflict() && has_awaited_closes) {
    co_await locks.WaitForCloses();
    test = co_await locks.Test(lock, 0s);
  }
  FIRN_CO_RETURN_IF_ERROR(test);
  // The other holder may be waiting for this owner's lock, as a writer of SQLite does for a reader's. So the owner of a
  // lock waits only for one of an open file description.
  const bool may_wait = test->conflict().pid() == kDescriptionLockFlag ||
                        (test->conflict().pid() == 0 && !locks.HasOwner(lock.owner(), /*is_flock=*/false));
  if (test->has_conflict() && (test->may_unlock_be_pending() || may_wait))
    test = co_await WaitForLateUnlock(*(*state)->GetFile(), lock);
  FIRN_CO_RETURN_IF_ERROR(test);
  co_return test->conflict();
}

Task<> LockRequests::UnlockProcess(FileHandle handle, uint64_t owner) {
  const auto state = FindHandle(handles_, handle);
  if (!state.ok()) co_return;
  const std::shared_ptr<ClientFile>& file = (*state)->GetFile();
  file->locks.UnlockOwner(owner, /*is_flock=*/false);
  tasks_.Spawn(file->locks.SendChanges(file));
  co_await file->locks.WaitUntilSent(GetNow() + kRequestTimeout / 2);
}

void LockRequests::RecordFlush(FileHandle handle) {
  OpenHandle& state = *handles_.at(handle);
  const std::shared_ptr<ClientFile>& file = state.GetFile();
  if (file->locks.HasHandle(handle)) tasks_.Spawn(file->locks.AwaitClose(handle, state.RecordFlush(), file));
}

// munmap(2) sends no FLUSH.
void LockRequests::AwaitUnmappedHandles(FileHandle requester, const ClientFile& file) {
  for (const FileHandle handle : file.locks.ListHandles()) {
    const auto position = handles_.find(handle);
    if (handle != requester && position != handles_.end() && position->second->MayBeUnmapped()) RecordFlush(handle);
  }
}

bool LockRequests::IsOwnerOfOtherHandles(FileHandle handle, const pb::FileLock& lock) {
  const absl::btree_set<FileHandle> handles = handles_.at(handle)->GetFile()->locks.ListHandles(lock);
  return !handles.empty() && !handles.contains(handle);
}

Task<> LockRequests::EndEarlierOwner(FileHandle handle, pb::FileLock lock, bool is_certain) {
  const std::shared_ptr<ClientFile> file = handles_.at(handle)->GetFile();
  if (!IsOwnerOfOtherHandles(handle, lock)) co_return;
  if (is_certain) {
    file->locks.UnlockOwner(lock.owner(), lock.is_flock());
    tasks_.Spawn(file->locks.SendChanges(file));
  } else {
    AwaitUnmappedHandles(handle, *file);
    co_await file->locks.WaitForCloses();
  }
}

void LockRequests::RecordMapping(FileHandle handle) { handles_.at(handle)->GetFile()->locks.RecordMapping(); }

bool LockRequests::MayHoldLocks(FileHandle handle, std::optional<uint64_t> owner) {
  const auto state = handles_.find(handle);
  if (state == handles_.end()) return false;
  const FileLocks& locks = state->second->GetFile()->locks;
  return owner ? locks.HasOwner(*owner, /*is_flock=*/false) : !locks.IsEmpty();
}

}  // namespace firn
