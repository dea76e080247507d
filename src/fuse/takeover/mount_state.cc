// The parts of the mount's classes that a takeover needs beyond a list of fields.

#include <fcntl.h>

#include "client/state_archive.h"
#include "fuse/dispatcher.h"

namespace firn {
namespace {

void TransferDuration(StateArchive& archive, Duration& duration) {
  duration = Duration(archive.TransferNumber(duration.count()));
}

}  // namespace

void KernelCache::SetGranting(bool is_granting) {
  is_granting_ = is_granting;
  if (is_granting) return;
  for (const Node node : nodes_with_acl_) notifier_.InvalidateAttributes(node);
}

bool KernelCache::HasGrants() {
  PostponeLateGrants();
  const TimePoint now = GetNow();
  return !stale_directories_.empty() ||
         std::ranges::any_of(attributes_, [now](const auto& entry) { return entry.second.GetEndTime() > now; }) ||
         std::ranges::any_of(entries_, [now](const auto& entry) { return !entry.second.HasEnded(now); });
}

// The reader indexes each record while that is in the processor's cache.
void NodeTable::Transfer(StateArchive& archive) {
  const uint64_t key_count = archive.TransferNumber(nodes_by_key_.size());
  if (archive.IsReading()) nodes_by_key_.reserve(std::min(key_count, StateArchive::kMaxReservedCount));
  archive.TransferHashMap(
      nodes_,
      [this](const auto& entry) {
        if (entry.second.key) nodes_by_key_.prefetch(*entry.second.key);
      },
      [this](const auto& entry) {
        if (entry.second.key) IndexNode(entry.first, *entry.second.key);
      });
  archive(special_files_, root_status_, aliases_, alias_count_);
}

void CallTable::Transfer(StateArchive& archive) {
  std::map<pid_t, bool> threads;
  VisitRecords([&](const CallRecord& record) {
    if (GetNow() < record.GetRequestTime() + kRetention) threads.try_emplace(record.GetThread());
  });
  archive.TransferEntries(threads, [&](pid_t thread) { archive(*GetRecord(thread)); });
}

void MappingRegistry::Transfer(StateArchive& archive) {
  archive(handle_count_);
  if (archive.IsReading() && handle_count_ > 0) SetLock(F_RDLCK);
}

void MappedPageWriter::Transfer(StateArchive& archive) {
  archive.TransferEntries(files_, [&](Fid fid) { archive(*GetOrCreateFile(fid)); });
}

void DirectoryHandlers::Transfer(StateArchive& archive) {
  archive(last_handle_);
  archive.TransferEntries(streams_, [&](uint64_t handle) {
    std::shared_ptr<DirectoryStream>& stream = streams_[handle];
    Fid fid = stream ? stream->GetFid() : 0;
    pb::Credentials opener = stream ? stream->GetOpener() : pb::Credentials();
    archive(fid, opener);
    if (!stream) stream = std::make_shared<DirectoryStream>(client_, fid, std::move(opener));
    archive(*stream);
  });
}

// The calls in a lock's queue stay in the kernel, and the successor's first probe follows them.
void LockQueueMonitor::Transfer(StateArchive& archive) {
  archive(global_drain_end_);
  archive.TransferEntries(queues_, [&](Fid lock) {
    Queue& queue = archive.IsReading() ? GetOrCreateQueue(lock, GetNow() - kProbeInterval) : queues_.at(lock);
    archive(queue.wait_start, queue.is_draining);
    TransferDuration(archive, queue.used_budget);
    if (!archive.IsReading()) return;
    queue.hold_time = GetNow() + kProbeInterval;
    queue.probe_start = GetNow();  // The predecessor's probe may still be waiting.
  });
}

// Omits stalled_keys_, whose hashes depend on the process.
void OutageBudget::Transfer(StateArchive& archive) { archive(start_time_, stall_end_, drain_end_, previous_end_); }

void InodeLockMonitor::Transfer(StateArchive& archive) {
  archive.TransferEntries(files_, [&](Fid fid) {
    File& file = files_[fid];
    archive(file.busy_start_time, file.progress_time, file.stall_start, file.stall_end, file.last_writeback_time,
            file.last_thread);
    archive.TransferEntries(file.waiters, [&](pid_t thread) {
      Waiter& waiter = file.waiters[thread];
      archive(waiter.call, waiter.start_time);
      TransferDuration(archive, waiter.request_duration);
    });
  });
  if (archive.IsReading() && !files_.empty()) checker_.Spawn(CheckFiles());
}

}  // namespace firn
