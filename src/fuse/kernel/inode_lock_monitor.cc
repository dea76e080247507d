#include "fuse/kernel/inode_lock_monitor.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>

namespace firn {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kProcessSearchInterval = 2s;
// A call on an inherited descriptor or a cached name sends no request, so only a search of all threads finds it.
constexpr Duration kFullSearchInterval = 5s;
// Covers the detection of a stall, and the search that follows it.
constexpr Duration kMaxLinkSearchDelay = 10s;
// A lock without a request for this long has no queue.
constexpr Duration kMinWait = 200ms;
constexpr Duration kStallDuration = 1s;
// Covers the drain of one queue, after which the file's callers can stall it again.
constexpr Duration kStallRetention = 3s;
// A waiter for pages runs between two of them.
constexpr int kMaxMissCount = 4;
constexpr Duration kMinClusterWait = 20ms;
// Bounds the part of a waiter's age that may belong to its thread's earlier calls.
constexpr Duration kMaxSlowRequestsDuration = 5s;

// Not all programs repeat a short write, so the holders are disturbed as late as the waiter's own request allows.
constexpr Duration kUrgentWait = 13s;
constexpr Duration kMaxWait = 16s;
// Applies while the holders' requests succeed. The drain of the queue and the call's own request follow.
constexpr Duration kMaxWaitWithProgress = 21s;
// The holders in front of an overdue waiter share this time.
constexpr Duration kMaxDrainDuration = 2s;
// For the calls that wait for a waiter's directory. Any other waiter allows kRequestTimeout between two successes.
constexpr Duration kMaxProgressInterval = 3s;
constexpr Duration kMaxDirectoryWait = 25s;
// The descriptors of a file that is renamed through a placeholder keep its old name.
constexpr Duration kMaxRenameWait = 6s;
// Beyond this wait in its directory's queue, a removal does not measure its file's.
constexpr Duration kMaxWaitBeforeProbe = 2 * LockQueueMonitor::kProbeInterval;
// For the remaining writebacks of a truncation. No request shows the end of that call.
constexpr Duration kOverdueHolderDuration = 2s;

// The call of `thread`, if it is blocked and may be a link.
Task<std::vector<BlockedCall>> ListBlockedLinks(pid_t thread, std::filesystem::path mount_point) {
  std::vector<BlockedCall> calls =
      co_await ListBlockedCalls(thread, /*includes_process=*/false, std::move(mount_point));
  std::erase_if(calls, [](const BlockedCall& blocked) { return !blocked.call.IsLink() && !blocked.call.IsUnknown(); });
  co_return calls;
}

}  // namespace

bool InodeLockMonitor::File::IsIdle() const {
  return request_start_times.empty() && GetNow() - last_end_time >= kMinWait;
}

void InodeLockMonitor::BeginRequest(const Holder& holder) {
  File& file = files_[holder.fid];
  if (file.IsIdle()) file.busy_start_time = GetNow();
  file.request_start_times.push_back(holder.start_time);
  if (holder.is_writeback) file.last_writeback_time = GetNow();
  if (holder.thread != 0) file.last_thread = holder.thread;
  if (checker_.GetTaskCount() == 0) checker_.Spawn(CheckFiles());
}

void InodeLockMonitor::EndRequest(const Holder& holder, bool has_failed) {
  File& file = files_.at(holder.fid);
  file.request_start_times.erase(std::ranges::find(file.request_start_times, holder.start_time));
  file.last_end_time = GetNow();
  if (!has_failed && GetNow() - holder.start_time >= kMinClusterWait) file.progress_time = GetNow();
  if (has_failed) {
    if (holder.start_time >= file.failure_end + kMinWait) file.failure_start = holder.start_time;
    file.failure_end = GetNow();
  }
  if (holder.holds_inode_lock) file.last_holder = holder.thread;
}

void InodeLockMonitor::RecordOverdueHolder(Fid fid) {
  files_.at(fid).overdue_holder_end = GetNow() + kOverdueHolderDuration;
  UpdateContention(fid, files_.at(fid));
}

LockContention InodeLockMonitor::GetContention(Fid fid) const {
  const auto file = files_.find(fid);
  return file == files_.end() ? LockContention::kNone : file->second.contention;
}

Task<> InodeLockMonitor::WaitUntilOverdue(Fid fid) {
  File& file = files_.at(fid);
  while (file.contention != LockContention::kOverdue) co_await file.contention_changed.Wait();
}

Task<> InodeLockMonitor::WaitWhileOverdue(Fid fid) {
  while (GetContention(fid) == LockContention::kOverdue) co_await files_.at(fid).contention_changed.Wait();
}

Task<> InodeLockMonitor::WaitUntilWriterIsOverdue(pid_t thread) {
  const Holder holder = {co_await FindWrittenFile(thread, mount_point_), thread, GetNow(), /*holds_inode_lock=*/true};
  if (holder.fid == 0) co_await SleepUntil(kNoDeadline);
  BeginRequest(holder);
  const absl::Cleanup end_request = [&] { EndRequest(holder, /*has_failed=*/true); };
  co_await WaitUntilOverdue(holder.fid);
}

Duration InodeLockMonitor::GetBusyDuration(Fid fid) const {
  const auto file = files_.find(fid);
  return file == files_.end() || file->second.IsIdle() ? 0s : GetNow() - file->second.busy_start_time;
}

Duration InodeLockMonitor::GetFailureDuration(Fid fid) const {
  const File& file = files_.at(fid);
  return GetNow() < file.failure_end + kMinWait ? GetNow() - file.failure_start : 0s;
}

bool InodeLockMonitor::MayBeLocked(Fid fid, pid_t thread) const {
  const auto position = files_.find(fid);
  if (position == files_.end()) return false;
  const File& file = position->second;
  return !file.request_start_times.empty() ||
         (file.last_thread != thread && !file.IsIdle() && page_cache_.files.IsOpen(fid));
}

Task<bool> InodeLockMonitor::HasLongQueue(Fid fid, Fid parent, bool is_rename) {
  const Duration rename_wait = is_rename ? queues_.GetMaxWait(LockQueueMonitor::kRenameLock) : 0s;
  if (std::max(queues_.GetMaxWait(parent), rename_wait) > kMaxWaitBeforeProbe) co_return true;
  co_return !co_await notifier_.ProbeInodeLock(fid, GetNow() + (is_rename ? kMaxRenameWait : kMinWait));
}

TimePoint InodeLockMonitor::EndWait(Fid fid, pid_t thread) {
  const auto file = files_.find(fid);
  if (file == files_.end()) return kNoDeadline;
  const auto waiter = file->second.waiters.extract(thread);
  if (!waiter) return kNoDeadline;
  if (file->second.waiters.empty()) file->second.directory_wait_start = kNoDeadline;
  UpdateContention(fid, file->second);
  return waiter.mapped().GetCallStartTime();
}

Task<> InodeLockMonitor::CheckFiles() {
  while (!files_.empty()) {
    co_await Sleep(kCheckInterval);
    bool has_stalled_file = false;
    for (auto& [fid, file] : files_) {
      if (GetNow() >= file.stall_end) file.stall_start = GetNow();
      const auto is_old = [](TimePoint start_time) { return GetNow() - start_time >= kStallDuration; };
      if (std::ranges::any_of(file.request_start_times, is_old) || queues_.GetProbeAge(fid) >= kStallDuration)
        file.stall_end = GetNow() + kStallRetention;
      // A file whose holders fail at once remains stalled for as long as it has a waiter.
      if (file.contention == LockContention::kOverdue) file.stall_end = std::max(file.stall_end, GetNow() + kMinWait);
      has_stalled_file |= GetNow() < file.stall_end;
      if (GetNow() >= file.stall_end) {
        file.waiters.clear();
        file.directory_wait_start = kNoDeadline;
      }
      UpdateContention(fid, file);
    }
    std::erase_if(files_, [](const auto& entry) {
      const File& file = entry.second;
      return file.IsIdle() && GetNow() >= file.stall_end && file.contention == LockContention::kNone;
    });
    if (has_stalled_file && search_.GetTaskCount() == 0) search_.Spawn(SearchAmongCallers());
  }
}

void InodeLockMonitor::UpdateContention(Fid fid, File& file) {
  using enum LockContention;
  TimePoint wait_start = file.directory_wait_start;
  for (const auto& [thread, waiter] : file.waiters) wait_start = std::min(wait_start, waiter.GetCallStartTime());
  const Duration wait = GetNow() - std::min(GetNow(), wait_start);
  const bool blocks_directory = file.directory_wait_start <= GetNow() - kUrgentWait;
  const bool has_progress = GetNow() - file.progress_time < (blocks_directory ? kMaxProgressInterval : kRequestTimeout);
  // Beside a mapping, the queue drains slowly: its writes also wait for fills and writebacks of their pages.
  const bool has_dirty_mapping = file.last_writeback_time && GetNow() - *file.last_writeback_time < kRequestTimeout;
  const Duration max_wait = has_progress && !has_dirty_mapping ? kMaxWaitWithProgress : kMaxWait;
  LockContention contention = wait >= kUrgentWait ? kUrgent : file.waiters.empty() ? kNone : kWaiting;
  if (wait >= max_wait || GetNow() < file.overdue_holder_end) contention = kOverdue;
  file.drain_deadline =
      contention == kOverdue ? std::min(file.drain_deadline, GetNow() + kMaxDrainDuration) : kNoDeadline;
  // The client forgets the contention of a file that is closed.
  if (contention != kNone || file.contention != kNone) client_.SetLockContention(fid, contention);
  if (std::exchange(file.contention, contention) != contention) file.contention_changed.NotifyAll();
}

Task<> InodeLockMonitor::SearchAmongCallers() {
  const TimePoint search_time = GetNow();
  const std::vector<BlockedCall> calls = co_await ListCandidates();
  TimePoint stall_start = kNoDeadline;
  for (auto& [fid, file] : files_) {
    if (GetNow() >= file.stall_end) continue;
    UpdateWaiters(fid, file, calls, search_time, search_time - kProcessSearchInterval);
    stall_start = std::min(stall_start, file.stall_start);
  }
  if (full_search_.GetTaskCount() == 0 && GetNow() - kFullSearchInterval >= std::max(stall_start, full_search_time_))
    full_search_.Spawn(SearchAmongAllProcesses());
}

Task<> InodeLockMonitor::SearchAmongAllProcesses() {
  const TimePoint search_time = GetNow();
  const TimePoint previous_time = std::exchange(full_search_time_, search_time);
  const std::vector<BlockedCall> calls = co_await ListCandidatesOfAllProcesses();
  for (auto& [fid, file] : files_) {
    if (GetNow() >= file.stall_end) continue;
    UpdateWaiters(fid, file, calls, search_time, std::max(previous_time, file.stall_start - 2 * kStallDuration));
  }
}

Task<std::vector<BlockedCall>> InodeLockMonitor::ListCandidates() {
  absl::btree_set<pid_t> threads;
  absl::btree_set<pid_t> users;
  for (const auto& [fid, file] : files_) {
    if (GetNow() >= file.stall_end) continue;
    users.insert(file.last_thread);
    for (const auto& [thread, waiter] : file.waiters) threads.insert(thread);
  }
  std::vector<Task<std::vector<BlockedCall>>> reads;
  const bool searches_processes = GetNow() - process_search_time_ >= kProcessSearchInterval;
  calls_.VisitRecords([&](const CallRecord& call) {
    // The last lookups of a link need not include its source.
    if (searches_processes && call.HasAbsentName() && call.running_request_count == 0 &&
        GetNow() - call.reply_time < kMaxLinkSearchDelay) {
      reads.push_back(ListBlockedLinks(call.GetThread(), mount_point_));
    }
    for (const CallRecord::LookupResult* lookup : call.ListLookups()) {
      const auto file = files_.find(lookup->fid);
      if (file == files_.end() || GetNow() >= file->second.stall_end) continue;
      users.insert(call.GetThread());
      // Any other waiter is found with the threads of its process.
      if (call.running_request_count == 0 && GetNow() - call.reply_time < kProcessSearchInterval)
        threads.insert(call.GetThread());
    }
  });

  for (const pid_t thread : threads)
    reads.push_back(ListBlockedCalls(thread, /*includes_process=*/false, mount_point_));
  if (searches_processes) {
    process_search_time_ = GetNow();
    absl::btree_set<pid_t> processes;
    for (const pid_t thread : users) processes.insert(co_await FindProcess(thread));
    for (const pid_t process : processes) {
      if (process != getpid()) reads.push_back(ListBlockedCalls(process, /*includes_process=*/true, mount_point_));
    }
  }
  co_return co_await JoinBlockedCalls(std::move(reads));
}

Task<std::vector<BlockedCall>> InodeLockMonitor::ListCandidatesOfAllProcesses() {
  std::vector<std::string> cached_names;
  for (const auto& [fid, file] : files_) {
    const EntryKey* const key = kernel_cache_.FindGrantedName(fid);
    if (key != nullptr && GetNow() < file.stall_end) cached_names.push_back(key->second);
  }
  std::vector<BlockedCall> calls;
  std::vector<BlockedCall> other_calls;
  for (const BlockedCall& blocked : co_await ListAllBlockedCalls(mount_point_))
    (blocked.fid != 0 || calls_.FindRecord(blocked.thread) != nullptr ? calls : other_calls).push_back(blocked);
  std::ranges::copy(co_await SelectCallsOnNames(std::move(other_calls), std::move(cached_names)),
                    std::back_inserter(calls));
  co_return calls;
}

void InodeLockMonitor::UpdateWaiters(Fid fid, File& file, std::span<const BlockedCall> calls, TimePoint search_time,
                                     TimePoint min_start_time) {
  for (auto& [thread, waiter] : file.waiters) ++waiter.miss_count;
  file.directory_wait_start = kNoDeadline;
  // A holder without a CPU sends no request, but keeps the probe waiting.
  const TimePoint busy_start_time = std::min(file.busy_start_time, GetNow() - queues_.GetProbeAge(fid));
  // A call that has used a cached name has sent no lookup.
  const EntryKey* const cached_name = kernel_cache_.FindGrantedName(fid);
  if (cached_name != nullptr && nodes_.IsKnown(cached_name->first))
    RecordBlockedLock(file, nodes_.GetFid(cached_name->first), file.busy_start_time);

  for (const BlockedCall& blocked : calls) {
    const SystemCall& call = blocked.call;
    const CallRecord* record = calls_.FindRecord(blocked.thread);
    if (record != nullptr && (record->running_request_count > 0 || record->reply_time >= search_time)) continue;
    const auto lookups = record != nullptr ? record->ListLookups() : CallRecord::Lookups();
    const bool has_two_names = call.IsRename() || call.IsLink() || call.IsUnknown();
    const bool may_be_link = record != nullptr && record->HasAbsentName() && (call.IsLink() || call.IsUnknown());
    const bool has_lookup =
        (may_be_link && (blocked.uses_descriptor ? blocked.fid : record->last_regular_file) == fid) ||
        (record != nullptr && (lookups[0]->fid == fid || (has_two_names && lookups[1]->fid == fid)));
    const bool is_path_call = !blocked.uses_descriptor &&
                              (call.IsUnknown() ? has_lookup && record->may_wait_for_inode : call.MayWaitForInode());
    if (blocked.fid != fid && !(is_path_call && (has_lookup || (cached_name != nullptr && !call.IsRemoval()))))
      continue;

    // The wait began after the thread's last reply, while the file was busy, and since the previous search.
    TimePoint start_time =
        std::max({record != nullptr ? record->reply_time : TimePoint(), busy_start_time, min_start_time});
    Waiter& waiter = file.waiters[blocked.thread];
    if (waiter.call == call && (record == nullptr || record->reply_time <= waiter.start_time))
      start_time = waiter.start_time;
    waiter = {call, start_time};
    if (has_lookup && is_path_call && record->may_wait_for_inode && start_time == record->reply_time) {
      const TimePoint slow_start = std::max(record->slow_requests.start_time, start_time - kMaxSlowRequestsDuration);
      waiter.request_duration = start_time - std::min({start_time, slow_start, record->path_walk.GetStartTime()});
    }
    if (!has_lookup || !(call.LocksParent() || call.IsUnknown())) continue;
    for (const CallRecord::LookupResult* lookup : std::span(lookups).first(has_two_names ? 2 : 1)) {
      const Node parent = lookup->key.first;
      if (parent != 0 && nodes_.IsKnown(parent)) RecordBlockedLock(file, nodes_.GetFid(parent), start_time);
    }
  }
  absl::erase_if(file.waiters, [](const auto& entry) { return entry.second.miss_count > kMaxMissCount; });
  UpdateContention(fid, file);
}

// The wait of a lock that nothing holds stays near kProbeInterval, so a wrong `lock` raises no contention.
void InodeLockMonitor::RecordBlockedLock(File& file, Fid lock, TimePoint start_time) {
  queues_.RecordHolder(lock, std::max(start_time, GetNow() - kProcessSearchInterval));
  const Duration wait = queues_.GetMaxWait(lock);
  file.directory_wait_start = std::min(file.directory_wait_start, GetNow() - wait);
  if (wait >= kMaxDirectoryWait) queues_.ExhaustBudget(lock);
}

}  // namespace firn
