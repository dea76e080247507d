#pragma once

#include "client/open_handle.h"

namespace firn {

// Serves the calls on file locks, which can depend on the closes of other handles. The contracts are those of Client.
class LockRequests {
 public:
  LockRequests(FileContext& context, const OpenHandleMap& handles, TaskScope& tasks)
      : context_(context), handles_(handles), tasks_(tasks) {}

  Task<Result<LockResult>> SetLock(FileHandle handle, pb::FileLock lock, bool will_wait, LockCanceller* canceller);
  Task<Status> WaitForLock(FileHandle handle, pb::FileLock lock);
  Task<Result<pb::FileLock>> TestLock(FileHandle handle, pb::FileLock lock);
  Task<> UnlockProcess(FileHandle handle, uint64_t owner);
  void RecordFlush(FileHandle handle);
  bool IsOwnerOfOtherHandles(FileHandle handle, const pb::FileLock& lock);
  Task<> EndEarlierOwner(FileHandle handle, pb::FileLock lock, bool is_certain);
  void RecordMapping(FileHandle handle);
  bool MayHoldLocks(FileHandle handle, std::optional<uint64_t> owner);

 private:
  Task<Result<LockResult>> ChangeLock(FileHandle handle, std::shared_ptr<ClientFile> file, const pb::FileLock& lock,
                                      LockCanceller* canceller);
  // Awaits the close of each handle other than `requester` that munmap(2) may have ended during its reads.
  void AwaitUnmappedHandles(FileHandle requester, const ClientFile& file);
  static Task<Result<pb::TestLockResponse>> WaitForLateUnlock(ClientFile& file, pb::FileLock lock);

  FileContext& context_;
  const OpenHandleMap& handles_;
  TaskScope& tasks_;
};

}  // namespace firn
