// The write path of the write-ahead log.
#include "raft/wal.h"

#include <algorithm>
#include <utility>

namespace firn::raft {
namespace {

constexpr Duration kDeletionPollInterval = 10ms;

}  // namespace

WriteAheadLog::WriteAheadLog(Environment& environment)
    : environment_(environment),
      log_reactor_(environment.log_reactor.value()),
      acknowledgements_(*log_reactor_.network, environment.reactors.size()) {}

Result<DurableState> WriteAheadLog::Attach(GroupId group_id, Listener& listener) {
  const std::lock_guard lock(mutex_);
  Group& group = groups_[group_id];
  if (std::exchange(group.was_attached, true)) {
    return Status(pb::ALREADY_EXISTS, fmt::format("group {} was already started in this process", group_id));
  }
  group.listener = &listener;
  ReclaimSegments();
  return std::exchange(group.recovered_state, {});
}

void WriteAheadLog::Detach(GroupId group) {
  const std::lock_guard lock(mutex_);
  groups_[group].listener = nullptr;
}

bool WriteAheadLog::HasGroup(GroupId group) {
  const std::lock_guard lock(mutex_);
  return groups_.contains(group);
}

Task<> WriteAheadLog::DeleteGroup(GroupId group_id) {
  if (!HasGroup(group_id)) co_return;
  pb::WalRecord record;
  record.set_group(group_id);
  record.set_is_full_state(true);
  record.set_is_deletion(true);
  Append(std::move(record));
  StartWriting();
  while (HasGroup(group_id)) co_await Sleep(kDeletionPollInterval);
}

void WriteAheadLog::Append(pb::WalRecord record, std::optional<OutgoingMessage> acknowledgement) {
  QueuedRecord queued{record.group(), record.is_full_state(), record.is_deletion()};
  queued.bytes = EncodeRecord(std::move(record));
  queued.acknowledgement = std::move(acknowledgement);
  const std::lock_guard lock(mutex_);
  queue_.push_back(std::move(queued));
}

void WriteAheadLog::StartWriting() {
  {
    const std::lock_guard lock(mutex_);
    if (queue_.empty() || std::exchange(is_writing_, true)) return;
  }
  log_reactor_.loop->Post([this, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) writer_task_.Spawn(WriteQueuedRecords());
  });
}

Task<> WriteAheadLog::WriteQueuedRecords() {
  while (std::optional<Write> write = PrepareWrite()) {
    const Segment& segment = write->segment;
    write_timer_.RecordStart(GetNow());
    const Status status = co_await segment.file->WriteAndSync(segment.end_offset, std::move(write->bytes));
    write_timer_.RecordEnd(GetNow());
    // A retry could succeed although the kernel has dropped the dirty pages.
    if (!status.ok()) AbortProcess(fmt::format("cannot write {}: {}", segment.path, status.ToString()));
    CompleteWrite(*write);
    co_await Sleep(0s);  // The loop serves its sockets, because the next write may block it.
  }
}

// Takes the queued records that fit into one segment. Without any, gives up the writer's role.
std::optional<WriteAheadLog::Write> WriteAheadLog::PrepareWrite() {
  const auto fits = [&](uint64_t payload_size) {
    return std::max(used_segments_.back().end_offset, kSegmentHeaderSize) + kFrameHeaderSize + payload_size <=
           environment_.config.wal_segment_size;
  };
  std::unique_lock lock(mutex_);
  if (queue_.empty() || ((used_segments_.empty() || !fits(queue_.front().bytes.size())) && !StartSegment())) {
    is_writing_ = false;
    return std::nullopt;
  }
  Write write{.segment = used_segments_.back()};
  uint64_t payload_size = 0;
  // A record that is larger than a segment extends the file.
  do {
    payload_size += queue_.front().bytes.size();
    write.records.push_back(std::move(queue_.front()));
    queue_.pop_front();
  } while (!queue_.empty() && fits(payload_size + queue_.front().bytes.size()));
  used_segments_.back().end_offset =
      std::max(write.segment.end_offset, kSegmentHeaderSize) + kFrameHeaderSize + payload_size;
  lock.unlock();

  std::string payload;
  payload.reserve(payload_size);
  for (const QueuedRecord& record : write.records) payload += record.bytes;
  if (write.segment.end_offset == 0) write.bytes = EncodeSegmentHeader(write.segment.header);
  AppendFrame(write.bytes, write.segment.end_offset, write.segment.header.salt, payload);
  return write;
}

bool WriteAheadLog::StartSegment() {
  if (spare_segments_.empty() || is_erasing_segment_) return false;
  Segment segment = std::move(spare_segments_.front());
  spare_segments_.pop_front();
  segment.header = {used_segments_.empty() ? 1 : used_segments_.back().header.sequence + 1, GetRandom()};
  segment.end_offset = 0;
  used_segments_.push_back(std::move(segment));
  is_starting_segment_ = true;
  PostToReactor(0, [this] { segment_started_.NotifyAll(); });
  return true;
}

void WriteAheadLog::CompleteWrite(Write& write) {
  std::vector<GroupId> notified_groups;
  {
    const std::lock_guard lock(mutex_);
    for (const QueuedRecord& record : write.records) {
      TrackRecord(record, write.segment.header.sequence);
      Listener* listener = groups_[record.group].listener;
      if (listener == nullptr) continue;
      ++listener->durable_count_;
      if (listener->needs_notice_.exchange(false)) notified_groups.push_back(record.group);
    }
    if (std::exchange(is_starting_segment_, false)) PostToReactor(0, [this] { segment_started_.NotifyAll(); });
    if (write.segment.end_offset == 0 || std::ranges::any_of(write.records, &QueuedRecord::is_full_state)) {
      ReclaimSegments();
    }
  }
  for (const GroupId group : notified_groups) {
    PostToReactor(GetReactorIndex(group), [this, group] {
      if (Listener* listener = FindListener(group)) listener->HandleDurableNotice();
    });
  }
  for (QueuedRecord& record : write.records) {
    if (record.acknowledgement) acknowledgements_.AddMessage(std::move(*record.acknowledgement));
  }
  acknowledgements_.SendBatches();
  for (const QueuedRecord& record : write.records) {
    if (!record.is_deletion) continue;
    PostToReactor(GetReactorIndex(record.group), [this, group = record.group] {
      const std::lock_guard lock(mutex_);
      groups_.erase(group);
    });
  }
}

void WriteAheadLog::TrackRecord(const QueuedRecord& record, uint64_t sequence) {
  Group& group = groups_[record.group];
  if (record.is_full_state || group.first_sequence == 0) group.first_sequence = record.is_deletion ? 0 : sequence;
  if (record.is_full_state) group.is_rewrite_requested = false;
}

void WriteAheadLog::ReclaimSegments() {
  if (used_segments_.empty()) return;
  const uint64_t last_sequence = used_segments_.back().header.sequence;
  uint64_t first_sequence = last_sequence;
  for (const auto& [id, group] : groups_) {
    if (group.first_sequence != 0) first_sequence = std::min(first_sequence, group.first_sequence);
  }
  while (used_segments_.front().header.sequence < first_sequence) {
    spare_segments_.push_back(std::move(used_segments_.front()));
    used_segments_.pop_front();
  }
  is_full_ = is_out_of_space_ && spare_segments_.empty();

  const uint64_t segment_limit = is_out_of_space_ ? 2 : std::max(2U, environment_.config.wal_segment_limit);
  if (used_segments_.size() < segment_limit) return;
  for (auto& [id, group] : groups_) {
    // A group whose full state is recent would only flush a small memory table.
    if (group.first_sequence == 0 || group.first_sequence + segment_limit / 2 > last_sequence) continue;
    if (group.listener == nullptr || std::exchange(group.is_rewrite_requested, true)) continue;
    PostToReactor(GetReactorIndex(id), [this, id] {
      if (Listener* listener = FindListener(id)) listener->HandleRewriteRequest();
    });
  }
}

WriteAheadLog::Listener* WriteAheadLog::FindListener(GroupId group) {
  const std::lock_guard lock(mutex_);
  const auto entry = groups_.find(group);
  return entry == groups_.end() ? nullptr : entry->second.listener;
}

void WriteAheadLog::PostToReactor(size_t reactor_index, Function<void()> callback) {
  environment_.reactors[reactor_index].loop->Post(
      [lifetime = std::weak_ptr(lifetime_), callback = std::move(callback)]() mutable {
        if (!lifetime.expired()) callback();
      });
}

}  // namespace firn::raft
