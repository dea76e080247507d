#include "client/file_locks.h"

#include <algorithm>

#include "common/lease_terms.h"
#include "common/lock_flags.h"
#include "common/retry_delays.h"
#include "common/transient_errors.h"

namespace firn {
namespace {

// Well within the time for which a request on another mount waits for an unlock that it has not heard of.
constexpr Duration kUnlockReportDelay = 50ms;
// How long after a close(2) and its reads the kernel may take to report that it was the last one.
constexpr Duration kLateCloseTimeout = 100ms;
// After slow reads, whose replies precede the report. Such a handle is rare, so a wrong guess may cost more.
constexpr Duration kCloseAfterReadsTimeout = 1s;
constexpr Duration kReadPollInterval = 10ms;

bool IsFullUnlock(const pb::FileLock& lock) {
  return lock.type() == pb::LOCK_NONE && lock.begin() == 0 && lock.end() == kLockEndOfFile;
}

bool HasExclusiveLock(const LockRanges& ranges) {
  return std::ranges::find(ranges, pb::LOCK_EXCLUSIVE, &pb::FileLock::type) != ranges.end();
}

}  // namespace

std::shared_ptr<FileLocks::Change> FileLocks::Set(FileHandle handle, pb::FileLock lock) {
  if (lock.type() != pb::LOCK_NONE) owners_[GetOwnerKey(lock)].handles.insert(handle);
  return Enqueue(std::move(lock), changes_.end());
}

bool FileLocks::Cancel(const std::shared_ptr<Change>& change) {
  auto position = std::ranges::find(changes_, change);
  if (!change->previous) {
    if (position == changes_.end()) return true;  // An unlock by an owner without locks.
    changes_.erase(position);
    change->result.Set(pb::CANCELED);
    FinishChange(GetOwnerKey(change->lock));
    return false;
  }
  const auto is_raised = [&](const pb::FileLock& part) { return part.type() < change->lock.type(); };
  if (std::ranges::none_of(*change->previous, is_raised)) return true;
  const auto owner = owners_.find(GetOwnerKey(change->lock));
  if (owner == owners_.end() || owner->second.handles.empty()) return false;  // Its locks end anyway.
  if (position != changes_.end()) ++position;
  for (const pb::FileLock& part : *change->previous) {
    if (part.type() != change->lock.type()) Enqueue(part, position);
  }
  return false;
}

void FileLocks::UnlockOwner(uint64_t owner, bool is_flock) {
  const auto position = owners_.find({owner, is_flock});
  if (position == owners_.end()) return;
  position->second.handles.clear();
  pb::FileLock lock;
  lock.set_owner(owner);
  lock.set_is_flock(is_flock);
  lock.set_end(kLockEndOfFile);
  Enqueue(std::move(lock), changes_.end());
}

void FileLocks::UnlockHandle(FileHandle handle) {
  for (auto& [key, owner] : owners_) {
    if (owner.handles.erase(handle) != 0 && owner.handles.empty()) UnlockOwner(key.first, key.second);
  }
  close_ended_.NotifyAll();
}

bool FileLocks::HasHandle(FileHandle handle) const {
  return std::ranges::any_of(owners_, [handle](const auto& entry) { return entry.second.handles.contains(handle); });
}

absl::btree_set<FileHandle> FileLocks::ListHandles() const {
  absl::btree_set<FileHandle> handles;
  for (const auto& [key, owner] : owners_) handles.insert(owner.handles.begin(), owner.handles.end());
  return handles;
}

absl::btree_set<FileHandle> FileLocks::ListHandles(const pb::FileLock& lock) const {
  const auto owner = owners_.find(GetOwnerKey(lock));
  return owner == owners_.end() ? absl::btree_set<FileHandle>() : owner->second.handles;
}

std::shared_ptr<FileLocks::Change> FileLocks::Enqueue(pb::FileLock lock, Changes::iterator position) {
  lock.set_fid(fid_);
  lock.set_is_file_mapped(is_mapped_);
  auto change = std::make_shared<Change>(std::move(lock));
  if (const auto owner = owners_.find(GetOwnerKey(change->lock)); owner != owners_.end()) {
    ++owner->second.queued_count;
    changes_.insert(position, change);
  } else {
    change->result.Set(LockResult());
  }
  return change;
}

Task<> FileLocks::SendChanges(std::shared_ptr<void> /*file*/) {
  if (changes_.empty() || std::exchange(is_sending_, true)) co_return;
  TaskScope reporter;
  reporter.Spawn(ReportLateUnlocks());
  for (; !changes_.empty(); changes_.pop_front()) {
    Change& change = *changes_.front();
    change.previous = GetLockRange(owners_.at(GetOwnerKey(change.lock)).ranges, change.lock);
    change.result.Set(co_await SendChange(change.lock));
    FinishChange(GetOwnerKey(change.lock));
  }
  is_sending_ = false;
}

Task<> FileLocks::ReportLateUnlocks() {
  const auto is_unlock = [](const auto& change) { return change->lock.type() == pb::LOCK_NONE; };
  TaskScope report;
  while (true) {
    co_await Sleep(kUnlockReportDelay);
    if (std::ranges::none_of(changes_, is_unlock)) {
      report.CancelAll();
    } else if (report.GetTaskCount() == 0) {
      report.Spawn(context_.sessions.GetSession(fid_).ReportPendingUnlock(fid_));
    }
  }
}

// The locks of an owner that has closed the file end as those of a host that is cut off, and so do the writes, which
// must not follow another holder's. The close has failed by then.
Task<> FileLocks::FlushWrites() {
  const auto has_closed = [](const auto& entry) {
    return entry.second.handles.empty() && !entry.second.ranges.empty();
  };
  while (true) {
    const bool was_closed = std::ranges::any_of(owners_, has_closed);
    if ((co_await writer_.Flush(GetNow() + kMinSessionTimeout)).ok()) co_return;
    if (was_closed && context_.uploader.IsUploading(fid_) && !context_.uploader.IsMakingProgress())
      writer_.DiscardUnsentWrites(
          {pb::TIMED_OUT, "no data node has accepted them since a holder of a lock closed the file"});
  }
}

Task<Result<LockResult>> FileLocks::SendChange(const pb::FileLock& lock) {
  co_await FlushWrites();
  pb::Mutation mutation;
  *mutation.mutable_set_lock()->mutable_lock() = lock;
  mutation.mutable_set_lock()->set_lock_session_id(session_id_);
  const Caller caller;
  Result<pb::MutateResponse> response = pb::TIMED_OUT;
  // TIMED_OUT means that the session has ended, and whatever the request did has ended with it. An unlock that an
  // overloaded shard has refused has no caller that could repeat it.
  while (true) {
    response = co_await context_.sessions.Mutate(caller, mutation, kNoDeadline);
    if (!IsTransient(response.code())) break;
    co_await Sleep(kForegroundRetryDelay);
  }
  Owner& owner = owners_.at(GetOwnerKey(lock));
  LockRanges& ranges = owner.ranges;
  if (!HasExclusiveLock(ranges)) owner.write_error_count = writer_.GetErrorCount();
  const bool ends_exclusive_lock = lock.type() != pb::LOCK_EXCLUSIVE && HasExclusiveLock(GetLockRange(ranges, lock));
  if (IsFullUnlock(lock)) ranges.Clear();
  FIRN_CO_RETURN_IF_ERROR(response);

  const pb::LockOutcome& outcome = response->lock();
  if (outcome.has_conflict() && MayDeadlock(lock, outcome.conflict())) co_return pb::NO_LOCKS;
  Status write_error;
  if (!outcome.has_conflict() && ends_exclusive_lock)
    write_error = writer_.GetErrorSince(std::exchange(owner.write_error_count, writer_.GetErrorCount()));
  if (!outcome.has_conflict()) ranges = ReplaceLockRange(ranges, lock);
  if (outcome.is_holder()) {
    session_id_ = outcome.session_id();
  } else {
    ranges.Clear();
  }
  co_return LockResult{.is_granted = !outcome.has_conflict(),
                       .is_conflict_remote = outcome.has_conflict() && outcome.conflict().pid() == 0,
                       .attributes = response->attributes(),
                       .write_error = write_error};
}

// A conflict that only a mapping causes. The shard refuses an owner that holds a lock, but a process can be several.
bool FileLocks::MayDeadlock(const pb::FileLock& lock, const pb::FileLock& conflict) const {
  return !AreLocksInConflict(lock, conflict) && std::ranges::any_of(owners_, [&](const auto& entry) {
    const LockRanges& ranges = entry.second.ranges;
    return !ranges.empty() && !ranges[0].is_flock() && ((ranges[0].pid() ^ lock.pid()) & ~kDescriptionLockFlag) == 0;
  });
}

void FileLocks::FinishChange(const OwnerKey& key) {
  Owner& owner = owners_.at(key);
  if (--owner.queued_count == 0 && owner.ranges.empty()) owners_.erase(key);
  if (std::ranges::all_of(owners_, [](const auto& entry) { return entry.second.ranges.empty(); })) session_id_ = 0;
  writer_.SetLockSession(session_id_);
  context_.sessions.SetLockSession(fid_, session_id_);
  change_sent_.NotifyAll();
}

Task<bool> FileLocks::WaitUntilSent(TimePoint deadline) {
  if (changes_.empty()) co_return true;
  // A cancelled change ends before the earlier ones.
  const Changes changes = changes_;
  for (const std::shared_ptr<Change>& change : changes) {
    while (!change->result.IsReady()) {
      if (!co_await change_sent_.Wait(deadline)) co_return false;
    }
  }
  co_return true;
}

Task<> FileLocks::AwaitClose(FileHandle handle, std::weak_ptr<void> reads, std::shared_ptr<void> /*file*/) {
  const uint64_t number = ++close_count_;
  awaited_closes_.insert(number);
  const TimePoint start_time = GetNow();
  TaskScope report;
  while (HasHandle(handle) && !reads.expired() && GetNow() < start_time + kRequestTimeout) {
    if (report.GetTaskCount() == 0 && GetNow() >= start_time + kUnlockReportDelay) {
      report.Spawn(context_.sessions.GetSession(fid_).ReportPendingUnlock(fid_));
    }
    co_await close_ended_.Wait(GetNow() + kReadPollInterval);
  }
  const TimePoint deadline = GetNow() + (report.GetTaskCount() != 0 ? kCloseAfterReadsTimeout : kLateCloseTimeout);
  while (HasHandle(handle) && co_await close_ended_.Wait(deadline)) continue;
  awaited_closes_.erase(number);
  close_ended_.NotifyAll();
  // Leaves no gap before ReportLateUnlocks.
  if (report.GetTaskCount() != 0 && !HasHandle(handle)) co_await WaitUntilSent(GetNow() + 2 * kUnlockReportDelay);
}

Task<> FileLocks::WaitForCloses() {
  const uint64_t last_number = close_count_;
  while (!awaited_closes_.empty() && *awaited_closes_.begin() <= last_number) co_await close_ended_.Wait();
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

}  // namespace firn
