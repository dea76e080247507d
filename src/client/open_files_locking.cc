// The part of OpenFiles that serves file locks.
#include "client/open_files.h"

#include "common/transient_errors.h"

namespace firn {
namespace {

// The kernel reports the last close of a descriptor after close(2) has returned. So a lock that another mount has
// already given up in its program's view may still be held for a moment.
constexpr Duration kLateUnlockTimeout = 200ms;

}  // namespace

Task<Result<LockResult>> OpenFiles::ChangeLock(FileHandle handle, std::shared_ptr<File> file,
                                               const pb::FileLock& lock) {
  const Future<Result<LockResult>> result = file->locks.Set(handle, lock);
  tasks_.Spawn(file->locks.SendChanges(file));
  return result.Take();
}

Task<Result<LockResult>> OpenFiles::SetLock(FileHandle handle, pb::FileLock lock, bool will_wait) {
  const auto state = FindHandle(handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  const std::shared_ptr<File>& file = (*state)->file;
  Result<LockResult> result = co_await ChangeLock(handle, file, lock);
  if (will_wait || !result.ok() || !result->is_conflict_remote) co_return result;
  const auto test = co_await file->locks.Test(lock, kLateUnlockTimeout);
  if (!test.ok() || test->has_conflict() || !handles_.contains(handle)) co_return result;
  co_return co_await ChangeLock(handle, file, lock);
}

Task<Status> OpenFiles::WaitForLock(FileHandle handle, pb::FileLock lock) {
  const auto state = FindHandle(handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  while (true) {
    const auto test = co_await (*state)->file->locks.Test(lock, kLongPollDuration);
    if (IsTransient(test.code())) continue;
    if (!test.ok() || !test->has_timed_out()) co_return test.status();
  }
}

Task<Result<pb::FileLock>> OpenFiles::TestLock(FileHandle handle, pb::FileLock lock) {
  const auto state = FindHandle(handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  const auto test = co_await (*state)->file->locks.Test(std::move(lock), 0s);
  FIRN_CO_RETURN_IF_ERROR(test);
  co_return test->conflict();
}

Task<> OpenFiles::UnlockProcess(FileHandle handle, uint64_t owner) {
  const auto state = FindHandle(handle);
  if (!state.ok()) co_return;
  const std::shared_ptr<File>& file = (*state)->file;
  file->locks.UnlockOwner(owner, /*is_flock=*/false);
  tasks_.Spawn(file->locks.SendChanges(file));
  co_await file->locks.WaitUntilSent(GetNow() + kRequestTimeout / 2);
}

void OpenFiles::RecordMapping(FileHandle handle) { handles_.at(handle)->file->locks.RecordMapping(); }

bool OpenFiles::MayHoldLocks(FileHandle handle, std::optional<uint64_t> owner) {
  const auto state = handles_.find(handle);
  if (state == handles_.end()) return false;
  const FileLocks& locks = state->second->file->locks;
  return owner ? locks.HasOwner(*owner, /*is_flock=*/false) : !locks.IsEmpty();
}

}  // namespace firn
