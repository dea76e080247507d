#include "client/file_locks.h"

#include <algorithm>

namespace firn {
namespace {

bool IsFullUnlock(const pb::FileLock& lock) {
  return lock.type() == pb::LOCK_NONE && lock.begin() == 0 && lock.end() == kLockEndOfFile;
}

}  // namespace

Future<Result<LockResult>> FileLocks::Set(FileHandle handle, pb::FileLock lock) {
  if (lock.type() != pb::LOCK_NONE) owners_[{lock.owner(), lock.is_flock()}].handles.insert(handle);
  return Enqueue(std::move(lock));
}

void FileLocks::UnlockOwner(uint64_t owner, bool is_flock) {
  const auto position = owners_.find({owner, is_flock});
  if (position == owners_.end()) return;
  position->second.handles.clear();
  pb::FileLock lock;
  lock.set_owner(owner);
  lock.set_is_flock(is_flock);
  lock.set_end(kLockEndOfFile);
  Enqueue(std::move(lock));
}

void FileLocks::UnlockHandle(FileHandle handle) {
  for (auto& [key, owner] : owners_) {
    if (owner.handles.erase(handle) != 0 && owner.handles.empty()) UnlockOwner(key.first, key.second);
  }
}

Future<Result<LockResult>> FileLocks::Enqueue(pb::FileLock lock) {
  Future<Result<LockResult>> result;
  if (const auto owner = owners_.find({lock.owner(), lock.is_flock()}); owner != owners_.end()) {
    ++owner->second.queued_count;
    lock.set_fid(fid_);
    lock.set_is_file_mapped(is_mapped_);
    changes_.push_back({std::move(lock), result});
  } else {
    result.Set(LockResult());
  }
  return result;
}

Task<> FileLocks::SendChanges(std::shared_ptr<void> /*file*/) {
  if (std::exchange(is_sending_, true)) co_return;
  for (; !changes_.empty(); changes_.pop_front()) {
    const Change& change = changes_.front();
    const OwnerKey key(change.lock.owner(), change.lock.is_flock());
    bool is_holder = owners_.at(key).is_holder;
    change.result.Set(co_await SendChange(change.lock, is_holder));
    FinishChange(key, is_holder);
  }
  is_sending_ = false;
}

Task<Result<LockResult>> FileLocks::SendChange(const pb::FileLock& lock, bool& is_holder) {
  // A failure of these writes is reported by their handles.
  std::ignore = co_await writer_.Flush(kNoDeadline);
  // The mapping may index other files, such as SQLite's write-ahead log, and the next holder may be on another mount.
  if (is_mapped_ && IsFullUnlock(lock) && !lock.is_flock()) co_await flush_all_files_();
  pb::Mutation mutation;
  *mutation.mutable_set_lock()->mutable_lock() = lock;
  mutation.mutable_set_lock()->set_lock_session_id(session_id_);
  const Caller caller;
  Result<pb::MutateResponse> response = pb::TIMED_OUT;
  // TIMED_OUT means that the session has ended, and whatever the request did has ended with it.
  while (response.code() == pb::TIMED_OUT) response = co_await context_.sessions.Mutate(caller, mutation, kNoDeadline);
  if (IsFullUnlock(lock)) is_holder = false;
  FIRN_CO_RETURN_IF_ERROR(response);

  const pb::LockOutcome& outcome = response->lock();
  is_holder = outcome.is_holder();
  if (is_holder) session_id_ = outcome.session_id();
  co_return LockResult{.is_granted = !outcome.has_conflict(),
                       .is_conflict_remote = outcome.has_conflict() && outcome.conflict().pid() == 0,
                       .attributes = response->attributes()};
}

void FileLocks::FinishChange(const OwnerKey& key, bool is_holder) {
  Owner& owner = owners_.at(key);
  owner.is_holder = is_holder;
  if (--owner.queued_count == 0 && !is_holder) owners_.erase(key);
  if (std::ranges::none_of(owners_, [](const auto& entry) { return entry.second.is_holder; })) session_id_ = 0;
  writer_.SetLockSession(session_id_);
  context_.sessions.SetLockSession(fid_, session_id_);
  change_sent_.NotifyAll();
}

Task<bool> FileLocks::WaitUntilSent(TimePoint deadline) {
  if (changes_.empty()) co_return true;
  const Future<Result<LockResult>> last_result = changes_.back().result;
  while (!last_result.IsReady()) {
    if (!co_await change_sent_.Wait(deadline)) co_return false;
  }
  co_return true;
}

Task<Result<pb::TestLockResponse>> FileLocks::Test(pb::FileLock lock, Duration wait_duration) {
  const TimePoint deadline = GetNow() + kFileIoTimeout;
  if (!co_await WaitUntilSent(deadline)) co_return Status(pb::TIMED_OUT, "an earlier change of a lock is pending");
  lock.set_fid(fid_);
  lock.set_is_file_mapped(is_mapped_);
  pb::TestLockRequest request;
  request.set_session_id(context_.sessions.GetSession(fid_).GetId());
  *request.mutable_lock() = std::move(lock);
  request.set_wait_ms(ToMilliseconds(wait_duration));
  co_return co_await context_.sessions.GetRouter().Call(GetShard(fid_), methods::kTestLock, request, deadline,
                                                        wait_duration + ShardRouter::kDefaultAttemptTimeout);
}

Status FileLocks::CheckLocksAreHeld() const {
  if (session_id_ == 0 || session_id_ == context_.sessions.GetSession(fid_).GetId()) return {};
  return {pb::LOCK_LOST, fmt::format("the locks on FID {:#x} ended with session {}", fid_, session_id_)};
}

}  // namespace firn
