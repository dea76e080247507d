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

// For each user, about 8 MB of a shard's store.
constexpr uint64_t kMaxShortageRecordCount = 16'384;

constexpr Duration kMaxRecentFileAge = 10min;
constexpr Duration kMaxDeletionPause = 1min;
// Marks an index of a hidden partition's log, whose removals of a name follow all those on the directory's own shard.
constexpr uint64_t kPartitionSequenceBit = uint64_t{1} << 63;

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

// No value if the removal is to leave only a gap.
std::optional<std::string> ChooseQueueId(const ShardState& state, const pb::Step& change, const pb::Inode& inode) {
  const pb::Attributes& attributes = inode.attributes();
  // The records of a directory's entries need that of the directory, and those of a file's links need the last one.
  if (state.header().skips_deletion_records() && !S_ISDIR(attributes.mode()) && !inode.has_deleted_links()) {
    if (!change.has_caller_uid()) return std::nullopt;
    std::string id = MakeQueueId(DeletionQueue::kShortageArchives, change.caller_uid(), attributes.uid());
    const uint64_t count = CountPositions(state, id);
    // A gap after the record of an archived file would leave it unknown whether that is the newest of its name.
    const bool is_needed = inode.hsm().has_object() || count != 0;
    return is_needed && count < kMaxShortageRecordCount ? std::optional(std::move(id)) : std::nullopt;
  }
  const DeletionQueue kind = ChooseQueue(inode, state.entry_time());
  if (!change.has_caller_uid() || kind == DeletionQueue::kArchivedFiles) return MakeQueueId(kind);
  return MakeQueueId(attributes.link_count() != 0 ? DeletionQueue::kFormerNames : kind, change.caller_uid(),
                     attributes.uid());
}

// One record stands for all removals from `parent` that leave none of their own.
void RecordGap(ShardState& state, Fid parent, pb::DeletionRecord record) {
  record.set_kind(pb::DELETION_GAP);
  const std::optional<pb::DeletionRecord> earlier = state.GetRecord<pb::DeletionRecord>(MakeGapKey(parent));
  if (!earlier)
    return PutExpiringRecord(state, MakeQueueId(DeletionQueue::kGaps), MakeGapKey(parent), record.SerializeAsString());
  record.set_name_sequence(std::max(record.name_sequence(), earlier->name_sequence()));
  record.set_time(std::max(record.time(), earlier->time()));
  state.Put(MakeGapKey(parent), record.SerializeAsString());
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
  const std::optional<std::string> queue_id = ChooseQueueId(state, change, inode);
  const bool is_skipped = !queue_id;
  const bool has_other_link = attributes.link_count() != 0 && !S_ISDIR(attributes.mode());
  if (has_other_link && !is_skipped) inode.set_has_deleted_links(true);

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
  if (!queue_id) {
    RecordGap(state, GetRemovedDirectory(step), std::move(record));
    return {};
  }
  // An undelete of such a link takes the extended attributes from the file, or from the record of its last name.
  if (attributes.xattr_version() != 0 && !(has_other_link && change.has_caller_uid()))
    *record.mutable_xattrs() = ReadXattrs(state, attributes);
  record.set_kind(GetKind(step));
  // The record borrows the inode, because every unlink would otherwise allocate a copy.
  record.unsafe_arena_set_allocated_inode(&inode);
  std::string value = record.SerializeAsString();
  record.unsafe_arena_release_inode();

  std::string key = MakeDeletionKey(GetRemovedDirectory(step), step.old_name(), sequence);
  PutExpiringRecord(state, *queue_id, key, std::move(value));
  if (attributes.link_count() == 0 && inode.has_deleted_links()) {
    PutExpiringRecord(state, *queue_id, MakeKey(Table::kLastLink, attributes.fid()), key);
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

}  // namespace firn::meta
