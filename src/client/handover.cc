// The parts of the client's classes that continue its sessions, handles and locks in another process.

#include "client/open_files.h"
#include "client/state_archive.h"

namespace firn {
namespace {

constexpr Duration kFlushInterval = 2ms;

}  // namespace

// A change that the predecessor has sent may still be applied, as one whose task is cancelled.
void OwnRemovals::Transfer(StateArchive& archive) {
  std::vector<std::pair<Fid, TimePoint>> removals;
  for (const auto& [fid, file] : files_)
    removals.emplace_back(fid,
                          std::max(file.end_time, file.running_count > 0 ? GetNow() + kRequestTimeout : TimePoint()));
  archive(removals);
  if (!archive.IsReading()) return;
  std::ranges::sort(removals, {}, [](const auto& removal) { return std::pair(removal.second, removal.first); });
  for (const auto& [fid, end_time] : removals) {
    Begin(fid);
    End(fid, end_time);
  }
}

// The poll of an attach is the one that does not belong to polls_.
bool Session::IsSettled() const {
  return revocations_.GetTaskCount() == 0 && std::cmp_equal(poll_count_, polls_.GetTaskCount());
}

// The successor has no leases, and the shard repeats the revocations that have no acknowledgement. So the shard sees
// the same as after a pause of one process, and the session need not attach.
void Session::Transfer(StateArchive& archive) {
  archive(id_, term_, announced_term_, has_expired_, open_request_id_, contact_time_, write_epoch_, generation_,
          max_inline_file_size_, acknowledged_sequences_, page_states_, leader_clock_, positions_, handles_, cache_);
  bool is_running = is_running_;
  archive(is_running);
  if (archive.IsReading()) is_successor_ = reports_succession_ = is_running;
}

bool SessionPool::IsSettled() const {
  return std::ranges::all_of(sessions_, [](const auto& entry) { return entry.second.IsSettled(); });
}

void SessionPool::Transfer(StateArchive& archive) {
  archive(context_.client_id, context_.last_request_id, context_.lock_session_ids);
  archive.TransferEntries(sessions_, [&](ShardId shard) { archive(GetShardSession(shard)); });
}

void SessionPool::ResumeSessions() {
  for (auto& [shard, session] : sessions_) session.Resume();
}

bool OpenFiles::IsSettled() const {
  return tasks_.GetTaskCount() == 0 &&
         std::ranges::all_of(files_, [](const auto& entry) { return entry.second.lock()->writer.IsClean(); });
}

Task<> OpenFiles::CommitContinuously() {
  while (true) {
    std::vector<Task<Status>> flushes;
    for (const auto& [fid, file] : files_) {
      if (!file.lock()->writer.IsClean()) flushes.push_back(FlushFile(fid, GetNow() + kFlushInterval));
    }
    co_await WhenAll(std::move(flushes));
    co_await Sleep(kFlushInterval);
  }
}

// The constructors count their references in SessionHandles, which the sessions' state then replaces.
void OpenFiles::Transfer(StateArchive& archive) {
  archive(context_.names, last_handle_);
  archive.TransferEntries(files_, [&](Fid fid) {
    const std::shared_ptr<ClientFile> file = GetOrCreateFile(fid);
    archive(*file);
    if (archive.IsReading()) transferred_files_.push_back(file);
  });
  archive.TransferEntries(handles_, [&](FileHandle handle) {
    OpenHandle::Parameters open = archive.IsReading() ? OpenHandle::Parameters() : GetHandle(handle).GetParameters();
    archive(open.fid, open.opener, open.use, open.records_access);
    if (archive.HasFailed()) return;
    if (archive.IsReading()) {
      handles_[handle] = std::make_shared<OpenHandle>(context_, restores_, GetOrCreateFile(open.fid),
                                                      std::move(open.opener), open.use, open.records_access);
    }
    archive(GetHandle(handle));
  });
}

}  // namespace firn
