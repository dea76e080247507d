#include "meta/state/deletions.h"

#include <sys/stat.h>

#include <algorithm>
#include <tuple>

#include "meta/state/archive_state.h"
#include "meta/state/history.h"
#include "meta/state/partitions.h"
#include "meta/state/versions.h"
#include "meta/state/xattr_records.h"

namespace firn::meta {
namespace {

// Keeps one entry's apply time below a millisecond.
constexpr size_t kMaxTrimCount = 256;

// A larger record takes several positions of its queue, so that the queue's limit also bounds its bytes.
constexpr size_t kBytesPerQueuePosition = 1024;

constexpr Duration kMaxRecentFileAge = 10min;
constexpr Duration kMaxDeletionPause = 1min;
// Marks an index of a hidden partition's log, whose removals of a name follow all those on the directory's own shard.
constexpr uint64_t kPartitionSequenceBit = uint64_t{1} << 63;

std::string MakeQueueKey(int queue, uint64_t sequence) {
  return MakeKey(Table::kDeletionQueue, static_cast<uint8_t>(queue), sequence);
}

DeletionQueue ChooseQueue(const pb::Inode& inode, WallTime now) {
  const pb::Attributes& attributes = inode.attributes();
  if (attributes.link_count() != 0 || S_ISDIR(attributes.mode()) || S_ISLNK(attributes.mode())) {
    return DeletionQueue::kStructure;
  }
  if (inode.hsm().has_object()) return DeletionQueue::kArchivedFiles;
  const bool is_recent = attributes.mtime() > now - kMaxRecentFileAge.count();
  return attributes.size() == 0 && is_recent ? DeletionQueue::kRecentEmptyFiles : DeletionQueue::kOtherFiles;
}

bool HaveSameContentAndReaders(const pb::Attributes& first, const pb::Attributes& second) {
  const auto get_fields = [](const pb::Attributes& attributes) {
    return std::tuple(GetStoredVersion(attributes.data_version()), attributes.mode() & ACCESSPERMS, attributes.uid(),
                      attributes.gid(), std::string_view(attributes.access_acl()));
  };
  return get_fields(first) == get_fields(second);
}

void PutExpiringRecord(ShardState& state, DeletionQueue kind, std::string key, std::string value) {
  const int index = static_cast<int>(kind);
  pb::ShardHeader& header = state.mutable_uncounted_header();
  while (header.deletion_queues_size() <= index) header.add_deletion_queues();
  pb::DeletionQueue& queue = *header.mutable_deletion_queues(index);
  std::string item;
  item.reserve(sizeof(uint64_t) + key.size());
  AppendBigEndian(item, header.purge_clock_ns());
  state.Put(MakeQueueKey(index, queue.end()), std::move(item.append(key)));
  const bool counts_bytes = state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3;
  queue.set_end(queue.end() + 1 + (counts_bytes ? value.size() / kBytesPerQueuePosition : 0));
  state.Put(std::move(key), std::move(value));
}

// One record stands for all removals from `parent` that leave none of their own.
void RecordGap(ShardState& state, Fid parent, pb::DeletionRecord record) {
  record.set_kind(pb::DELETION_GAP);
  const std::optional<pb::DeletionRecord> earlier = state.GetRecord<pb::DeletionRecord>(MakeGapKey(parent));
  if (!earlier) return PutExpiringRecord(state, DeletionQueue::kGaps, MakeGapKey(parent), record.SerializeAsString());
  record.set_name_sequence(std::max(record.name_sequence(), earlier->name_sequence()));
  record.set_time(std::max(record.time(), earlier->time()));
  state.Put(MakeGapKey(parent), record.SerializeAsString());
}

// For a `key` that has left its queue. A gap that has grown since it was queued is queued again.
void ExpireRecord(ShardState& state, DeletionQueue queue, std::string key) {
  const auto gap = queue == DeletionQueue::kGaps ? state.GetRecord<pb::DeletionRecord>(key) : std::nullopt;
  if (!gap || HasExpired(state, gap->purge_clock_ns())) return state.Delete(std::move(key));
  PutExpiringRecord(state, queue, std::move(key), gap->SerializeAsString());
}

pb::DeletionKind GetKind(const pb::Step::ChangeLinks& step) {
  if (step.delta() == 0) return pb::DELETION_MOVE;
  return step.is_replaced() ? pb::DELETION_RENAME_OVER : pb::DELETION_UNLINK;
}

pb::DeletedContent GetContent(const pb::Inode& inode) {
  const pb::Attributes& attributes = inode.attributes();
  if (!S_ISREG(attributes.mode()) || IsArchivedAndClean(inode)) return pb::CONTENT_CURRENT;
  if (inode.hsm().has_object()) return pb::CONTENT_OUTDATED;
  return attributes.size() == 0 ? pb::CONTENT_CURRENT : pb::CONTENT_MISSING;
}

// Whether the first `item` of a queue with `length` positions is to be removed.
bool IsDue(const ShardState& state, std::string_view item, uint64_t length, uint64_t limit) {
  return length > limit || HasExpired(state, ConsumeBigEndian<uint64_t>(item));
}

int GetQueueCount(const ShardState& state, const pb::TrimDeletionsCommand& command) {
  return std::min(state.header().deletion_queues_size(), command.queue_limits_size());
}

}  // namespace

std::string MakeDeletionKey(Fid parent, std::string_view name, uint64_t sequence) {
  return MakeKey(Table::kDeletion, parent, name, uint8_t{0}, ~sequence);
}

std::string MakeKeyAfterDeletions(Fid parent, std::string_view name) {
  return MakeKey(Table::kDeletion, parent, name, uint8_t{1});
}

pb::DeletionId DecodeDeletionKey(std::string_view key) {
  pb::DeletionId id;
  key.remove_prefix(1);
  id.set_parent(ConsumeBigEndian<Fid>(key));
  id.set_name(key.data(), key.size() - 1 - sizeof(uint64_t));
  key.remove_prefix(id.name().size() + 1);
  id.set_sequence(~ConsumeBigEndian<uint64_t>(key));
  return id;
}

std::string RecordDeletion(ShardState& state, const pb::Step& change, pb::Inode& inode) {
  const pb::Step::ChangeLinks& step = change.change_links();
  if (step.old_name().empty() || state.entry_version() < pb::COMMAND_VERSION_DELETION_RECORDS) return {};
  const pb::Attributes& attributes = inode.attributes();
  // The records of a directory's entries need that of the directory, and those of a file's links need the last one.
  const bool is_skipped =
      state.header().skips_deletion_records() && !S_ISDIR(attributes.mode()) && !inode.has_deleted_links();
  if (attributes.link_count() != 0 && !S_ISDIR(attributes.mode()) && !is_skipped) inode.set_has_deleted_links(true);

  const uint64_t sequence = change.has_check_time() ? change.check_sequence() : GetUniqueEntryIndex(state);
  pb::DeletionRecord record;
  record.set_name_sequence(step.name_sequence());
  // After a rollback that version 0.2.0 has accepted, the indexes of intents lack the generation.
  if (change.has_check_time() && GetShard(step.removed_parent()) == state.shard())
    record.set_name_sequence(
        std::min(sequence, (state.entry_index() & ~kEntryIndexMask) | (sequence & kEntryIndexMask)));
  if (state.entry_version() < pb::COMMAND_VERSION_FORMAT_3_REVISED) record.clear_name_sequence();
  record.set_time(change.has_check_time() ? change.check_time() : state.entry_time());
  record.set_purge_clock_ns(state.header().purge_clock_ns());
  // A gap stands for any names, and the logs of two partitions have no order.
  if (IsHiddenPartition(step.removed_parent()) && (is_skipped || record.name_sequence() != 0))
    record.set_name_sequence(is_skipped ? UINT64_MAX : record.name_sequence() | kPartitionSequenceBit);
  if (is_skipped) {
    RecordGap(state, GetRemovedDirectory(step), std::move(record));
    return {};
  }
  if (attributes.xattr_version() != 0) *record.mutable_xattrs() = ReadXattrs(state, attributes);
  record.set_kind(GetKind(step));
  // The record borrows the inode, because every unlink would otherwise allocate a copy.
  record.unsafe_arena_set_allocated_inode(&inode);
  std::string value = record.SerializeAsString();
  record.unsafe_arena_release_inode();

  std::string key = MakeDeletionKey(GetRemovedDirectory(step), step.old_name(), sequence);
  const DeletionQueue queue = ChooseQueue(inode, state.entry_time());
  PutExpiringRecord(state, queue, key, std::move(value));
  if (attributes.link_count() == 0 && inode.has_deleted_links()) {
    PutExpiringRecord(state, queue, MakeKey(Table::kLastLink, attributes.fid()), key);
  }
  return key;
}

void SetNameSequence(const pb::Decision& decision, pb::Step& step) {
  if (step.change_links().has_partitions()) *step.mutable_change_links()->mutable_removals() = decision.removals();
  if (step.change_links().old_name().empty() || decision.coordinator_index() == 0) return;
  const ShardId shard = GetShard(step.change_links().removed_parent());
  uint64_t sequence = shard == decision.transaction().shard() ? decision.coordinator_index() : 0;
  for (const pb::IntentId& intent : decision.intents()) {
    if (intent.shard() == shard) sequence = std::max(sequence, intent.index());
  }
  step.mutable_change_links()->set_name_sequence(sequence);
}

void RecordEntryChange(const ShardState& state, EntryChange change, pb::Inode& directory) {
  if (change == EntryChange::kAddition) directory.clear_mtime_before_removals();
  if (change == EntryChange::kAddition || change == EntryChange::kRecovery) return directory.clear_deletion_count();
  if (state.entry_version() < pb::COMMAND_VERSION_DELETION_RECORDS) return;
  directory.set_mtime_before_removals(GetMtimeBeforeRemovals(directory));
  directory.set_deletion_count(GetRecentDeletionCount(directory, state.entry_time()) +
                               (change == EntryChange::kDeletion ? 1 : 0));
}

uint64_t GetRecentDeletionCount(const pb::Inode& directory, WallTime now) {
  return directory.attributes().mtime() < now - kMaxDeletionPause.count() ? 0 : directory.deletion_count();
}

void RecordPermissionChange(const ShardState& state, const pb::Attributes& previous, pb::Attributes& inode) {
  if (!S_ISDIR(inode.mode()) || state.entry_version() < pb::COMMAND_VERSION_FORMAT_3) return;
  constexpr uint32_t kSharedBits = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;
  if ((previous.mode() & kSharedBits) == kSharedBits && previous.access_acl().empty()) return;
  if ((inode.mode() & ~previous.mode() & kSharedBits) != 0 || inode.uid() != previous.uid() ||
      inode.gid() != previous.gid() || inode.access_acl() != previous.access_acl()) {
    inode.set_sharing_time(state.entry_time());
  }
}

void RecordOrphanChange(ShardState& state, const pb::Inode& orphan) {
  std::string key = state.Get(MakeKey(Table::kOrphan, orphan.attributes().fid())).value_or("");
  std::optional<pb::DeletionRecord> record = key.empty() ? std::nullopt : state.GetRecord<pb::DeletionRecord>(key);
  if (!record) return;
  pb::Attributes& attributes = *record->mutable_inode()->mutable_attributes();
  attributes.set_data_version(orphan.attributes().data_version());
  attributes.set_size(std::max(attributes.size(), orphan.attributes().size()));
  state.Put(std::move(key), record->SerializeAsString());
}

bool DeletedFile::NeedsObject() const {
  return content == pb::CONTENT_OUTDATED || (content == pb::CONTENT_CURRENT && IsArchivedAndClean(record.inode()));
}

std::optional<DeletedFile> FindDeletedFile(const ShardState& state, std::string key, pb::DeletionRecord record) {
  if (HasExpired(state, record.purge_clock_ns())) return std::nullopt;
  if (!record.inode().has_deleted_links()) {
    const pb::DeletedContent content = GetContent(record.inode());
    return DeletedFile{std::move(key), std::move(record), content};
  }
  const pb::Attributes& former = record.inode().attributes();
  DeletedFile file;
  // Each successor has a higher FID, so the loop ends.
  for (Fid fid = former.fid(); fid != 0; fid = file.record.successor()) {
    if (std::optional<pb::Inode> inode = state.GetInode(fid); inode && inode->attributes().link_count() != 0) {
      file = {.content = pb::CONTENT_LINKED, .is_owner_only = fid == former.fid()};
      *file.record.mutable_inode() = std::move(*inode);
      break;
    }
    file.key = state.Get(MakeKey(Table::kLastLink, fid)).value_or("");
    auto last = file.key.empty() ? std::nullopt : state.GetRecord<pb::DeletionRecord>(file.key);
    if (!last || HasExpired(state, last->purge_clock_ns())) return std::nullopt;
    file.record = std::move(*last);
    file.content = GetContent(file.record.inode());
  }
  file.is_owner_only |= !HaveSameContentAndReaders(former, file.record.inode().attributes());
  return file;
}

bool HasDeletions(const ShardState& state) {
  return std::ranges::any_of(state.header().deletion_queues(),
                             [](const pb::DeletionQueue& queue) { return queue.begin() != queue.end(); });
}

// Uses no scan, which would make the store's write buffer order the whole table.
bool CanTrimDeletions(const ShardState& state, const pb::TrimDeletionsCommand& command) {
  for (int index = 0; index < GetQueueCount(state, command); ++index) {
    const pb::DeletionQueue& queue = state.header().deletion_queues(index);
    const std::optional<std::string> item = state.Get(MakeQueueKey(index, queue.begin()));
    if (item && IsDue(state, *item, queue.end() - queue.begin(), command.queue_limits(index))) return true;
  }
  return false;
}

void TrimDeletions(ShardState& state, const pb::TrimDeletionsCommand& command) {
  if (command.has_skips_deletion_records())
    state.mutable_uncounted_header().set_skips_deletion_records(command.skips_deletion_records());
  for (int index = 0; index < GetQueueCount(state, command); ++index) {
    pb::DeletionQueue& queue = *state.mutable_uncounted_header().mutable_deletion_queues(index);
    if (queue.begin() == queue.end()) continue;
    std::vector<std::pair<std::string, std::string>> keys;  // Of each item, and of its record.
    uint64_t new_begin = queue.end();
    // One scan costs less than a read for each item.
    state.Scan(MakeQueueKey(index, queue.begin()), MakeQueueKey(index, queue.end()),
               [&](std::string_view key, std::string_view item) {
                 std::string_view position_bytes = key.substr(key.size() - sizeof(uint64_t));
                 const auto position = ConsumeBigEndian<uint64_t>(position_bytes);
                 if (keys.size() == kMaxTrimCount ||
                     !IsDue(state, item, queue.end() - position, command.queue_limits(index))) {
                   new_begin = position;
                   return false;
                 }
                 keys.emplace_back(key, item.substr(sizeof(uint64_t)));
                 return true;
               });
    queue.set_begin(new_begin);
    for (auto& [item_key, record_key] : keys) {
      state.Delete(std::move(item_key));
      ExpireRecord(state, static_cast<DeletionQueue>(index), std::move(record_key));
    }
  }
}

}  // namespace firn::meta
