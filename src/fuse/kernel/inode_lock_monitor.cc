#include "fuse/kernel/inode_lock_monitor.h"

#include <ranges>

#include <absl/cleanup/cleanup.h>

#include "fuse/callers/thread_status.h"

namespace firn {
namespace {

constexpr Duration kCheckInterval = 50ms;
// A lock without a request for this long has no queue, and a call that is blocked for less is no waiter.
constexpr Duration kMinWait = 200ms;
constexpr Duration kMaxDetectionTime = 2 * (kMinWait + kCheckInterval);
// A thread may get no CPU between its lookup and its wait for the lock.
constexpr Duration kLookupRetention = 1s;

// Not all programs repeat a short write, so the holders are disturbed as late as the waiter's own request allows.
constexpr Duration kUrgentWait = 13s;
constexpr Duration kMaxWait = 16s;
// These apply while the holders' requests succeed.
constexpr Duration kMaxProgressInterval = 3s;
constexpr Duration kMaxWaitExtension = 8s;
static_assert(kMaxWait + kMaxWaitExtension < LockQueueMonitor::kMaxWaitBehindFile);
constexpr Duration kProbeDelay = 3s;
constexpr Duration kSearchInterval = 3s;
// The descriptors of a file that is renamed through a placeholder keep its old name.
constexpr Duration kMaxRenameWait = 6s;
// Beyond this wait in its directory's queue, a removal does not measure its file's.
constexpr Duration kMaxWaitBeforeProbe = 1s;
// For the remaining writebacks of a truncation. No request shows the end of that call.
constexpr Duration kOverdueHolderDuration = 2s;

}  // namespace

InodeLockMonitor::File& InodeLockMonitor::GetOrCreateFile(Fid fid) {
  File& file = files_[fid];
  if (checker_.GetTaskCount() == 0) checker_.Spawn(CheckFiles());
  return file;
}

void InodeLockMonitor::BeginRequest(Fid fid, bool holds_inode_lock) {
  File& file = GetOrCreateFile(fid);
  if (file.IsIdle(kMinWait)) file.busy_start_time = GetNow();
  ++file.request_count;
  file.inode_request_count += holds_inode_lock ? 1 : 0;
}

void InodeLockMonitor::EndRequest(Fid fid, pid_t thread, bool holds_inode_lock) {
  File& file = files_.at(fid);
  --file.request_count;
  file.last_end_time = GetNow();
  file.last_thread = thread;
  if (!holds_inode_lock) return;
  --file.inode_request_count;
  file.inode_request_end_time = GetNow();
  file.last_holder = thread;
}

void InodeLockMonitor::RecordOverdueHolder(Fid fid) {
  files_.at(fid).overdue_holder_end = GetNow() + kOverdueHolderDuration;
  UpdateContention(fid, files_.at(fid));
}

bool InodeLockMonitor::IsNewHolder(Fid fid, pid_t thread) const {
  return files_.at(fid).last_holder.value_or(thread) != thread;
}

LockContention InodeLockMonitor::GetContention(Fid fid) const {
  const auto file = files_.find(fid);
  return file == files_.end() ? LockContention::kNone : file->second.contention;
}

Task<> InodeLockMonitor::WaitUntilOverdue(Fid fid) {
  File& file = files_.at(fid);
  while (file.contention != LockContention::kOverdue) co_await file.contention_changed.Wait();
}

Task<> InodeLockMonitor::WaitUntilWriterIsOverdue(pid_t thread) {
  const Fid fid = co_await FindWrittenFile(thread, mount_point_);
  if (fid == 0) co_await SleepUntil(kNoDeadline);
  BeginRequest(fid, /*holds_inode_lock=*/true);
  const absl::Cleanup end_request = [&] { EndRequest(fid, thread, /*holds_inode_lock=*/true); };
  co_await WaitUntilOverdue(fid);
}

Duration InodeLockMonitor::GetBusyDuration(Fid fid) const {
  const auto file = files_.find(fid);
  return file == files_.end() || file->second.IsIdle(kMinWait) ? 0s : GetNow() - file->second.busy_start_time;
}

bool InodeLockMonitor::MayBeLocked(Fid fid, pid_t thread) const {
  const auto position = files_.find(fid);
  if (position == files_.end()) return false;
  const File& file = position->second;
  return file.request_count > 0 || (file.last_thread != thread && !file.IsIdle(kMinWait) && page_cache_.IsOpen(fid));
}

Task<bool> InodeLockMonitor::IsUnlockedWithin(Fid fid, Duration timeout) {
  co_return (co_await prober_.StartProbe(fid).TakeUntil(GetNow() + timeout)).value_or(false);
}

Task<bool> InodeLockMonitor::HasLongQueue(Fid fid, EntryKey key, pid_t thread, bool is_rename) {
  absl::InlinedVector<Fid, 2> locks = {nodes_.GetFid(key.first)};
  if (is_rename) locks.push_back(LockQueueMonitor::kRenameLock);
  const TimePoint start_time = GetNow();
  const auto has_queue = [&](Fid lock) { return queues_.GetMaxWait(lock, thread, start_time) > kMaxWaitBeforeProbe; };
  if (std::ranges::any_of(locks, has_queue)) co_return true;
  prober_.RecordName(fid, key);
  const bool is_unlocked = co_await IsUnlockedWithin(fid, is_rename ? kMaxRenameWait : kMinWait);
  if (GetNow() - start_time >= kCheckInterval) {
    for (const Fid lock : locks) queues_.RecordWaitingHolder(lock, start_time, GetNow());
  }
  co_return !is_unlocked;
}

void InodeLockMonitor::RecordLookup(Fid fid, const EntryKey& key, CallRecord& call) {
  if ((!page_cache_.IsOpen(fid) && !files_.contains(fid)) || prober_.IsProbe(call.GetThread())) return;
  if (MayBeLocked(fid, call.GetThread())) {
    for (const Fid lock : {nodes_.GetFid(key.first), LockQueueMonitor::kRenameLock})
      queues_.ExpectWaitingHolder(lock, GetNow(), kMaxDetectionTime);
  }
  std::list<Waiter>& waiters = GetOrCreateFile(fid).waiters;
  std::erase_if(waiters, [&](const Waiter& waiter) { return waiter.call.get() == &call; });
  Waiter& waiter = waiters.emplace_back();
  waiter.call = call.shared_from_this();
  waiter.key = key;
  waiter.parent = nodes_.GetFid(key.first);
}

std::optional<TimePoint> InodeLockMonitor::EndWait(Fid fid, const CallRecord& call, bool changes_name) {
  const auto file = files_.find(fid);
  if (file == files_.end()) return std::nullopt;
  std::list<Waiter>& waiters = file->second.waiters;
  const auto waiter = std::find_if(waiters.rbegin(), waiters.rend(),
                                   [&](const Waiter& candidate) { return candidate.call.get() == &call; });
  if (waiter == waiters.rend()) return std::nullopt;
  const std::optional<TimePoint> start_time =
      waiter->urgent_time != kNoDeadline ? std::optional(waiter->start_time) : std::nullopt;
  if (changes_name) {
    waiters.erase(std::next(waiter).base());
  } else {
    // After the reply, a truncation waits for the file's pages.
    waiter->urgent_time = waiter->overdue_time = kNoDeadline;
  }
  UpdateContention(fid, file->second);
  return start_time;
}

void InodeLockMonitor::RecordDirectoryLock(Fid directory) {
  const auto position = probed_directories_.find(directory);
  if (position != probed_directories_.end()) position->second.lock_time = GetNow();
}

Task<> InodeLockMonitor::CheckFiles() {
  while (!files_.empty()) {
    co_await Sleep(kCheckInterval);
    for (auto file = files_.begin(); file != files_.end();) {
      if (CheckFile(file->first, file->second)) {
        ++file;
      } else {
        files_.erase(file++);
      }
    }
  }
}

bool InodeLockMonitor::CheckFile(Fid fid, File& file) {
  const bool is_idle = file.IsIdle(kLookupRetention);
  std::erase_if(file.waiters, [&](const Waiter& waiter) {
    return waiter.has_ended || (is_idle && GetNow() - waiter.start_time >= kLookupRetention);
  });
  const bool is_busy = GetBusyDuration(fid) >= kMinWait;
  if (is_busy && GetNow() - std::max(file.name_check_time, file.busy_start_time) >= kLookupRetention) {
    file.name_check_time = GetNow();
    const EntryKey* key = kernel_cache_.FindGrantedName(fid);
    const auto uses_cached_name = [](const Waiter& waiter) { return !waiter.call; };
    if (key != nullptr && nodes_.IsKnown(key->first) && std::ranges::none_of(file.waiters, uses_cached_name)) {
      file.waiters.emplace_back().parent = nodes_.GetFid(key->first);
    }
  }
  if (GetBusyDuration(fid) >= kSearchInterval && GetNow() >= next_search_time_ && search_.GetTaskCount() == 0) {
    search_.Spawn(SearchForWaiters());
  }
  for (Waiter& waiter : file.waiters) {
    if (is_busy && GetNow() - waiter.start_time >= kMinWait && !std::exchange(waiter.is_watched, true))
      waiter.watcher.Spawn(WatchWaiter(fid, waiter));
  }
  UpdateContention(fid, file);
  return !file.waiters.empty() || !file.IsIdle(kMinWait) || file.contention != LockContention::kNone;
}

void InodeLockMonitor::UpdateContention(Fid fid, File& file) {
  using enum LockContention;
  LockContention contention = GetNow() < file.overdue_holder_end ? kOverdue : kNone;
  for (const Waiter& waiter : file.waiters) {
    if (waiter.has_ended || waiter.urgent_time == kNoDeadline) continue;
    const TimePoint now = GetNow();
    const bool is_progressing = now - file.progress_time < kMaxProgressInterval;
    contention = std::max(contention, kWaiting);
    if (now >= waiter.urgent_time) contention = std::max(contention, kUrgent);
    if (!waiter.has_priority && now - file.progress_time < kRequestTimeout) continue;
    if (now >= waiter.overdue_time + (is_progressing ? kMaxWaitExtension : 0s)) contention = kOverdue;
  }
  // The client forgets the contention of a file that is closed.
  if (contention != kNone || file.contention != kNone) client_.SetLockContention(fid, contention);
  if (std::exchange(file.contention, contention) != contention) file.contention_changed.NotifyAll();
}

Task<> InodeLockMonitor::SearchForWaiters() {
  const TimePoint previous_search_time = std::exchange(next_search_time_, GetNow() + kSearchInterval) - kSearchInterval;
  for (const BlockedCall& blocked : co_await ListBlockedCalls(mount_point_)) {
    for (auto& [fid, file] : files_) {
      const EntryKey* key = kernel_cache_.FindGrantedName(fid);
      // ProbeDirectory finds a removal.
      if (fid != blocked.fid && (key == nullptr || key->second != blocked.name || blocked.call.IsRemoval())) continue;
      const std::shared_ptr<CallRecord> call = calls_.GetRecord(blocked.thread);
      if (std::ranges::find(file.waiters, call, &Waiter::call) != file.waiters.end()) continue;
      Waiter& waiter = file.waiters.emplace_back();
      waiter.call = call;
      waiter.system_call = blocked.call;
      waiter.has_priority = blocked.call.IsOpen();
      // A search can take seconds on a busy machine.
      waiter.start_time = std::min(GetNow() - kSearchInterval, std::max(previous_search_time, file.busy_start_time));
    }
  }
}

// A probe cannot pass a thread that holds the file's lock or has queued for it.
Task<bool> InodeLockMonitor::MayWaitForFile(Fid fid, Waiter& waiter) {
  const TimePoint request_time = waiter.call->GetRequestTime();
  const WaitKind kind = co_await ReadWaitKind(waiter.call->GetThread());
  if (kind == WaitKind::kPage) co_return true;
  if (kind == WaitKind::kUnknown) {
    if (!waiter.probe && GetNow() >= waiter.start_time + kProbeDelay) {
      if (waiter.parent != 0) prober_.RecordName(fid, waiter.key);
      waiter.probe = prober_.StartProbe(fid);
    }
    if (!waiter.probe || !waiter.probe->IsReady() || !co_await waiter.probe->Take()) co_return true;
  }
  waiter.probe.reset();
  // The thread may just have got the lock, and its request needs the start of the wait.
  co_await Sleep(kCheckInterval);
  if (waiter.call->GetRequestTime() == request_time) {
    waiter.start_time = waiter.charged_time = GetNow();
    waiter.urgent_time = waiter.overdue_time = kNoDeadline;
  }
  co_return false;
}

Task<> InodeLockMonitor::InspectFoundThread(Fid fid, Waiter& waiter) {
  const CallRecord& call = *waiter.call;
  while (co_await ReadSystemCallOnWorker(call.GetThread()) == waiter.system_call && call.running_request_count == 0 &&
         call.GetRequestTime() < waiter.creation_time && co_await MayWaitForFile(fid, waiter)) {
    waiter.urgent_time = waiter.start_time + kUrgentWait;
    waiter.overdue_time = waiter.start_time + kMaxWait;
    co_await Sleep(kCheckInterval);
  }
}

Task<> InodeLockMonitor::WatchWaiter(Fid fid, Waiter& waiter) {
  if (waiter.system_call) {
    co_await InspectFoundThread(fid, waiter);
  } else if (waiter.call) {
    co_await InspectThread(fid, waiter);
  } else {
    if (waiter.parent != 0) co_await ProbeDirectory(waiter);
  }
  waiter.has_ended = true;
}

Task<> InodeLockMonitor::InspectThread(Fid fid, Waiter& waiter) {
  const CallRecord& call = *waiter.call;
  for (;; co_await Sleep(kCheckInterval)) {
    const CallRecord::LookupResult* lookup = call.FindLookup(waiter.key);
    if (lookup == nullptr || lookup->fid != fid) co_return;
    // A permission check, or the lookup of a second name, can precede the wait.
    if (call.running_request_count > 0 || GetNow() - call.GetRequestTime() < kMinWait) {
      waiter.urgent_time = waiter.overdue_time = kNoDeadline;
      waiter.charged_time = GetNow();
      waiter.probe.reset();
      continue;
    }
    const SystemCall system_call = co_await ReadSystemCallOnWorker(call.GetThread());
    if (system_call.IsUnknown()) {
      if (system_call.number == SystemCall::kRunning) co_return;
      co_await ProbeDirectory(waiter);
      co_return;
    }
    const EntryKey last_key = call.GetLookupBefore({}).key;
    const bool has_two_names = system_call.IsRename() || system_call.IsLink();
    if (!system_call.MayWaitForInode() || (last_key != waiter.key && !has_two_names)) co_return;
    if (!co_await MayWaitForFile(fid, waiter)) continue;
    if (!system_call.IsRemoval() && !system_call.IsLink()) {
      waiter.has_priority = system_call.IsOpen();
      waiter.urgent_time = waiter.start_time + kUrgentWait;
      waiter.overdue_time = waiter.start_time + kMaxWait;
      continue;
    }
    absl::InlinedVector<Fid, 3> locks = {nodes_.IsKnown(last_key.first) ? nodes_.GetFid(last_key.first) : kRootFid};
    const Node other_parent = call.GetLookupBefore(last_key).key.first;
    if (system_call.IsRename() && other_parent != last_key.first && nodes_.IsKnown(other_parent))
      locks.insert(locks.end(), {nodes_.GetFid(other_parent), LockQueueMonitor::kRenameLock});
    ChargeDirectory(waiter, locks);
  }
}

// The directory's lock stays taken, and no request on that directory explains it.
Task<> InodeLockMonitor::ProbeDirectory(Waiter& waiter) {
  ++probed_directories_[waiter.parent].waiter_count;
  const absl::Cleanup end_probe = [&] {
    if (--probed_directories_.at(waiter.parent).waiter_count == 0) probed_directories_.erase(waiter.parent);
    waiter.urgent_time = waiter.overdue_time = kNoDeadline;
  };
  const Future<bool> result = prober_.StartProbe(waiter.parent);
  const std::array<Fid, 2> locks = {waiter.parent, LockQueueMonitor::kRenameLock};
  for (Duration interval = kMinWait; !co_await result.TakeUntil(GetNow() + interval); interval = kCheckInterval) {
    if (probed_directories_.at(waiter.parent).lock_time > waiter.start_time) break;
    ChargeDirectory(waiter, locks);
  }
}

void InodeLockMonitor::ChargeDirectory(Waiter& waiter, std::span<const Fid> locks) {
  const TimePoint now = GetNow();
  Duration wait = now - waiter.start_time;
  for (const Fid lock : locks) wait = std::max(wait, queues_.RecordWaitingHolder(lock, waiter.charged_time, now));
  waiter.charged_time = now;
  waiter.has_priority = true;
  waiter.urgent_time = now - wait + kUrgentWait;
  waiter.overdue_time = now - wait + kMaxWait;
}

}  // namespace firn
