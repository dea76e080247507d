#include "meta/state/shard_state.h"

#include <sys/stat.h>

#include <tuple>

#include "common/checksum.h"
#include "common/command_rules.h"
#include "common/reclamation.h"
#include "common/versions.h"
#include "meta/state/change_log.h"
#include "meta/state/inode_encoding.h"
#include "meta/state/lease_keys.h"
#include "meta/state/pins.h"
#include "meta/state/policy_index.h"
#include "meta/state/restrictions.h"
#include "meta/state/stage_shares.h"
#include "meta/state/table_traits.h"
#include "meta/state/versions.h"

namespace firn::meta {
namespace {

// The S_IFMT bits fit in one byte after this shift.
constexpr int kTypeShift = 12;

// Enough for a rename that replaces a file.
constexpr size_t kTypicalChangedLeaseCount = 8;

// Attributes that follow from the key or from other fields take no space in the store.
void SetUnstoredAttributes(const pb::ShardHeader& header, Fid fid, pb::Inode& inode) {
  const auto& locations = inode.hsm().object().locations();
  inode.mutable_attributes()->set_fid(fid);
  inode.mutable_attributes()->set_archive_volume(locations.empty() ? 0 : locations[0].volume());
  const pb::ArchiveObject& object = inode.hsm().object();
  const uint64_t data_size = object.has_sparse() ? object.sparse().data_size() : inode.released_length();
  inode.mutable_attributes()->set_released_hole_bytes(inode.released_length() -
                                                      std::min(inode.released_length(), data_size));
  inode.set_resident_bytes(GetResidentBytes(inode));
  AddVersionOffset(header, inode);
}

void UpdateReclamationIndex(ShardState& state, const pb::Attributes& previous, bool needs_reclamation) {
  if (NeedsReclamation(previous) == needs_reclamation ||
      !rules::kReclamationsAreIndexed.AppliesTo(state.entry_version()))
    return;
  std::string key = MakeKey(Table::kReclamation, previous.fid());
  needs_reclamation ? state.Put(std::move(key), "") : state.Delete(std::move(key));
}

uint32_t GetChangedBits(const pb::Inode& before, const pb::Inode& after) {
  if (before.attributes().link_count() != 0 && after.attributes().link_count() == 0) return kAllInodeBits;
  const auto get_permissions = [](const pb::Inode& inode) {
    const pb::Attributes& attributes = inode.attributes();
    return std::tuple(attributes.mode(), attributes.uid(), attributes.gid(), attributes.xattr_version(),
                      attributes.project(), attributes.has_partitions(), std::string_view(attributes.access_acl()),
                      std::string_view(attributes.default_acl()));
  };
  const auto get_layout = [](const pb::Inode& inode) {
    const pb::Attributes& attributes = inode.attributes();
    return std::tuple(attributes.size(), attributes.data_version(), attributes.layout_generation(),
                      attributes.is_released(), inode.released_length());
  };
  const auto get_others = [](const pb::Inode& inode) {
    const pb::Attributes& attributes = inode.attributes();
    return std::tuple(attributes.link_count(), attributes.atime(), attributes.mtime(), attributes.ctime(),
                      attributes.parent(), attributes.is_archived(), attributes.is_dirty(), attributes.action(),
                      attributes.archive_volume(), attributes.hole_bytes());
  };
  // Two changes of a directory can set the same times. The second must still wait for the first's revocations of them.
  uint32_t bits = S_ISDIR(after.attributes().mode()) ? pb::LEASE_ATTR : pb::LEASE_NONE;
  // After a revocation of a directory's LEASE_ATTR, a kernel may keep the atime together with the permissions.
  const bool has_new_atime = bits != pb::LEASE_NONE && before.attributes().atime() != after.attributes().atime();
  if (has_new_atime || get_permissions(before) != get_permissions(after)) bits |= pb::LEASE_PERM;
  if (get_layout(before) != get_layout(after)) bits |= pb::LEASE_LAYOUT | pb::LEASE_ATTR;
  if (get_others(before) != get_others(after)) bits |= pb::LEASE_ATTR;
  return bits;
}

}  // namespace

ShardState::ShardState(ShardId shard, KeyValueStore& store) : shard_(shard), store_(store) { Reload(); }

void ShardState::Reload() {
  decoded_inodes_.fill({});
  decoded_layouts_.fill({});
  pb::ShardHeader initial_header;
  initial_header.set_format_version(kShardFormatVersion);
  header_ = GetRecord<pb::ShardHeader>(MakeKey(Table::kHeader)).value_or(initial_header);
  // A restore reloads inside an entry, and may have deleted the record.
  if (!is_in_entry_) {
    const std::string stored_hash = Get(MakeKey(Table::kOutcomeHash)).value_or(std::string(sizeof(uint64_t), '\0'));
    std::string_view bytes = stored_hash;
    outcome_hash_ = ConsumeBigEndian<uint64_t>(bytes);
  }
  if (header_.format_version() == kShardFormatVersion) usage_.Reload();
}

void ShardState::BeginEntry(uint64_t index, WallTime time, pb::CommandVersion version) {
  is_in_entry_ = true;
  entry_index_ = index;
  entry_time_ = time;
  entry_version_ = version;
  if (version > std::max(header_.command_version(), GetLevelFormats(kFirstFeatureLevel).command_version))
    mutable_uncounted_header().set_command_version(version);
  extent_budget_ = kExtentBudget;
  effects_.changed_leases.reserve(kTypicalChangedLeaseCount);
}

Effects ShardState::FinishEntry(WriteBatch& batch, const pb::CommandResult& result) {
  FinishChunkReferences();
  inventory_.FinishEntry();
  if (std::exchange(is_history_changed_, false)) {
    pb::HistoryPosition& position = *header_.mutable_history()->mutable_position();
    position.set_change_count(position.change_count() + 1);
    position.set_change_branch(position.branch());
    if (rules::kPositionsHaveFidSequences.AppliesTo(entry_version_))
      position.set_last_fid_sequence(header_.last_fid_sequence());
  }
  if (std::exchange(is_header_changed_, false)) batch.Put(MakeKey(Table::kHeader), header_.SerializeAsString());
  for (auto& [key, value] : writes_) value ? batch.Put(key, std::move(*value)) : batch.Delete(key);
  change_author_ = {};
  writes_.clear();
  prefetched_.clear();
  if (rules::kOutcomesAreHashed.AppliesTo(entry_version_)) UpdateOutcomeHash(result, batch);
  store_.Write(batch);
  is_in_entry_ = false;
  return std::exchange(effects_, {});
}

void ShardState::UpdateOutcomeHash(const pb::CommandResult& result, WriteBatch& batch) {
  uint64_t hash = ComputeHash(result.SerializeAsString(), outcome_hash_);
  for (const WriteBatch::Operation& operation : batch.operations)
    hash = ComputeHash(operation.value, ComputeHash(operation.key, hash + static_cast<uint64_t>(operation.kind)));
  outcome_hash_ = hash | 1;
  std::string value;
  AppendBigEndian(value, outcome_hash_);
  batch.Put(MakeKey(Table::kOutcomeHash), std::move(value));
}

// A cached record may have been read by a log entry whose outcome did not depend on it.
void ShardState::RecordRead(Table table, Fid fid) const {
  if (IsRecordingReads()) read_recorder_->RecordRead(MakeKey(table, fid), {});
}

pb::ShardHeader& ShardState::mutable_header() {
  is_history_changed_ = header_.has_history();
  return mutable_uncounted_header();
}

pb::ShardHeader& ShardState::mutable_uncounted_header() {
  is_header_changed_ = true;
  return header_;
}

std::optional<std::string> ShardState::Get(std::string_view key) const {
  for (const Overlay* overlay : {&writes_, &prefetched_}) {
    if (const auto record = overlay->find(ToOverlayKey(key)); record != overlay->end()) return record->second;
  }
  if (IsRecordingReads()) read_recorder_->RecordRead(key, {});
  return store_.Get(key);
}

void ShardState::Scan(std::string_view begin, std::string_view end, KeyValueReader::Visitor visitor) const {
  if (IsRecordingReads()) {
    std::string visited_end(end);
    store_.Scan(begin, end, [&](std::string_view key, std::string_view value) {
      if (visitor(key, value)) return true;
      visited_end.assign(key).push_back('\0');
      return false;
    });
    return read_recorder_->RecordRead(begin, visited_end.empty() ? "\xff" : visited_end);
  }
  ScanWithOverlay(writes_, begin, end, visitor,
                  [&](KeyValueReader::Visitor stored) { store_.Scan(begin, end, stored); });
}

void ShardState::ScanPrefix(const std::string& prefix, KeyValueReader::Visitor visitor) const {
  Scan(prefix, GetPrefixEnd(prefix), visitor);
}

void ShardState::Put(std::string key, std::string value) { Write(std::move(key), std::move(value)); }

void ShardState::Delete(std::string key) { Write(std::move(key), std::nullopt); }

void ShardState::Write(std::string key, std::optional<std::string> value) {
  if (key.starts_with(static_cast<char>(Table::kInode))) {
    const Fid fid = GetKeyInteger(key, 0);
    if (DecodedInode& slot = GetDecodedInodeSlot(fid); slot.fid == fid) slot = {};
  }
  if (key.starts_with(static_cast<char>(Table::kDirectoryLayout))) decoded_layouts_.fill({});
  if (key.starts_with(static_cast<char>(Table::kDetachedObject)) || key.starts_with(static_cast<char>(Table::kPurge)))
    inventory_.RecordObjectWrite(key, value);
  if (const auto rule = GetTableTraits(key).change_rule; rule && rule->AppliesTo(entry_version_)) mutable_header();
  writes_.insert_or_assign(std::move(key), std::move(value));
}

std::optional<pb::Inode> ShardState::GetInode(Fid fid) const {
  RecordRead(Table::kInode, fid);
  const DecodedInode& slot = GetDecodedInodeSlot(fid);
  return slot.fid == fid && slot.inode ? std::optional(*slot.inode) : LoadInode(fid);
}

pb::Inode ShardState::GetCheckedInode(Fid fid) const {
  std::optional<pb::Inode> inode = GetInode(fid);
  FIRN_CHECK(inode.has_value(), "this node's store of shard {} lacks inode {:#x}", shard_, fid);
  return std::move(*inode);
}

std::shared_ptr<const pb::Inode> ShardState::GetSharedInode(Fid fid) const {
  RecordRead(Table::kInode, fid);
  DecodedInode& slot = GetDecodedInodeSlot(fid);
  if (slot.fid != fid) {
    std::optional<pb::Inode> inode = LoadInode(fid);
    if (!inode) return nullptr;
    slot = {fid, std::make_shared<pb::Inode>(std::move(*inode))};
  }
  return slot.inode;
}

std::optional<pb::Inode> ShardState::LoadInode(Fid fid) const {
  const std::optional<std::string> value = Get(MakeKey(Table::kInode, fid));
  return value ? std::optional(DecodeStoredInode(fid, *value)) : std::nullopt;
}

pb::Inode ShardState::DecodeStoredInode(Fid fid, std::string_view value) const {
  pb::Inode inode = DecodeInode(value);
  SetUnstoredAttributes(header_, fid, inode);
  return inode;
}

void ShardState::PutInode(pb::Inode& inode) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  const Fid fid = attributes.fid();
  FIRN_CHECK(GetShard(fid) == shard_);
  attributes.set_hole_bytes(static_cast<int64_t>(attributes.size() - inode.released_length() - inode.resident_bytes()));
  attributes.set_is_archived(inode.hsm().has_object());
  attributes.set_is_dirty(attributes.is_archived() && inode.hsm().archived_data_version() != attributes.data_version());
  SetUnstoredAttributes(header_, fid, inode);
  const std::shared_ptr<const pb::Inode> previous = GetSharedInode(fid);
  if (previous && attributes.link_count() == 0 && usage_.IsCounted(fid)) {
    const bool adds_limited_data =
        inode.resident_bytes() > previous->resident_bytes() && usage_.GetFreeResidentBytes(attributes) != UINT64_MAX;
    if (attributes.size() > previous->attributes().size() || adds_limited_data) inode.set_is_charged_orphan(true);
  }
  usage_.RecordChange(fid, previous ? GetCharge(*previous) : Charge(), GetCharge(inode));
  inventory_.RecordInodeChange(fid, previous ? *previous : pb::Inode::default_instance(), inode);
  if (previous) {
    UpdatePolicyIndex(*this, *previous, inode);
    LogInodeChange(*this, *previous, inode);
    UpdateReclamationIndex(*this, previous->attributes(), NeedsReclamation(attributes));
    UpdateStageShares(*this, *previous, inode);
    RecordRestriction(*this, previous->attributes(), attributes);
    const uint32_t bits = GetChangedBits(*previous, inode);
    if (bits != 0) effects_.changed_leases.push_back(MakeInodeLease(fid, bits));
  }
  if (previous || rules::kPinTotalsCoverAllInodes.AppliesTo(entry_version_))
    UpdatePinTotals(*this, previous ? *previous : pb::Inode::default_instance(), inode);
  attributes.clear_fid();
  attributes.clear_archive_volume();
  attributes.clear_released_hole_bytes();
  inode.clear_resident_bytes();
  RemoveVersionOffset(inode);
  Put(MakeKey(Table::kInode, fid), EncodeInode(inode));
  SetUnstoredAttributes(header_, fid, inode);
  if (S_ISDIR(attributes.mode())) GetDecodedInodeSlot(fid) = {fid, std::make_shared<pb::Inode>(inode)};
}

void ShardState::PutEncodedInode(Fid fid, std::string bytes) {
  usage_.RecordChange(fid, {}, DecodeCharge(bytes));
  inventory_.RecordInodeChange(fid, pb::Inode::default_instance(), DecodeInode(bytes));
  Put(MakeKey(Table::kInode, fid), std::move(bytes));
}

void ShardState::DeleteInode(Fid fid) {
  if (const auto previous = GetSharedInode(fid)) {
    usage_.RecordChange(fid, GetCharge(*previous), {});
    inventory_.RecordInodeChange(fid, *previous, pb::Inode::default_instance());
    UpdateReclamationIndex(*this, previous->attributes(), false);
    UpdateStageShares(*this, *previous, pb::Inode::default_instance());
    if (previous->attributes().has_partitions()) Delete(MakeKey(Table::kDirectoryLayout, fid));
    if (rules::kPinTotalsCoverAllInodes.AppliesTo(entry_version_))
      UpdatePinTotals(*this, *previous, pb::Inode::default_instance());
  }
  Delete(MakeKey(Table::kInode, fid));
  effects_.changed_leases.push_back(MakeInodeLease(fid, kAllInodeBits));
}

Fid ShardState::AllocateFid() {
  // A shard has no names before its first inode.
  if (header_.last_fid_sequence() == 0 && rules::kInodesListParents.AppliesTo(entry_version_)) {
    mutable_header().set_are_parents_recorded(true);
  }
  if (header_.last_fid_sequence() == 0) inventory_.IndexRecords(0);  // Finds no record, and so completes the indexes.
  mutable_header().set_last_fid_sequence(header_.last_fid_sequence() + 1);
  return MakeFid(shard_, header_.last_fid_sequence());
}

std::shared_ptr<const pb::DirectoryLayout> ShardState::GetDirectoryLayout(Fid fid) const {
  RecordRead(Table::kDirectoryLayout, fid);
  auto& [slot_fid, layout] = decoded_layouts_[fid % decoded_layouts_.size()];
  if (std::exchange(slot_fid, fid) != fid || !layout) {
    layout = std::make_shared<pb::DirectoryLayout>(
        GetRecord<pb::DirectoryLayout>(MakeKey(Table::kDirectoryLayout, fid)).value_or(pb::DirectoryLayout()));
  }
  return layout;
}

pb::DirectoryEntry ShardState::DecodeEntry(std::string_view key, std::string_view value) {
  pb::DirectoryEntry entry;
  key.remove_prefix(1 + sizeof(Fid));
  entry.set_name(key.data(), key.size());
  entry.set_type(uint32_t{ConsumeBigEndian<uint8_t>(value)} << kTypeShift);
  entry.set_fid(ConsumeBigEndian<Fid>(value));
  return entry;
}

std::optional<pb::DirectoryEntry> ShardState::GetEntry(Fid parent, std::string_view name) const {
  const std::string key = MakeKey(Table::kEntry, parent, name);
  const std::optional<std::string> value = Get(key);
  return value ? std::optional(DecodeEntry(key, *value)) : std::nullopt;
}

void ShardState::ScanEntries(Fid parent, std::string_view after_name,
                             FunctionRef<bool(pb::DirectoryEntry&)> visitor) const {
  Scan(MakeKey(Table::kEntry, parent, after_name, uint8_t{0}), GetPrefixEnd(MakeKey(Table::kEntry, parent)),
       [visitor](std::string_view key, std::string_view value) {
         pb::DirectoryEntry entry = DecodeEntry(key, value);
         return visitor(entry);
       });
}

void ShardState::PrefetchEntries(Fid parent, std::string_view first_name, int count) {
  store_.Scan(MakeKey(Table::kEntry, parent, first_name), GetPrefixEnd(MakeKey(Table::kEntry, parent)),
              [&](std::string_view key, std::string_view value) {
                prefetched_.emplace_hint(prefetched_.end(), key, value);
                return --count > 0;
              });
}

void ShardState::PutEntry(Fid parent, const pb::DirectoryEntry& entry) {
  std::string value;
  AppendBigEndian(value, static_cast<uint8_t>(entry.type() >> kTypeShift));
  AppendBigEndian(value, entry.fid());
  std::string key = MakeKey(Table::kEntry, parent, entry.name());
  if (!Get(key)) CountEntries(1);
  Put(std::move(key), std::move(value));
  // No counter of this shard changes with such a name, and a root often has no others.
  if (GetShard(entry.fid()) != shard_ && header_.has_history()) mutable_header();
  RecordEntryChange(parent, entry.name());
}

void ShardState::DeleteEntry(Fid parent, std::string_view name) {
  Delete(MakeKey(Table::kEntry, parent, name));
  CountEntries(-1);
  RecordEntryChange(parent, name);
}

void ShardState::CountEntries(int delta) {
  if (!rules::kEntriesAreCounted.AppliesTo(entry_version_)) return;
  mutable_uncounted_header().set_min_entry_count(header_.min_entry_count() + delta);
}

void ShardState::RecordEntryChange(Fid parent, std::string_view name) {
  effects_.changed_leases.push_back(MakeNameLease(parent, name));
  effects_.changed_leases.push_back(MakeInodeLease(parent, pb::LEASE_LIST));
}

void ShardState::FinishChunkReferences() {
  for (const auto& [chunk, delta] : std::exchange(chunk_reference_deltas_, {})) {
    if (delta == 0) continue;
    std::string key = MakeKey(Table::kChunk, chunk);
    const std::optional<std::string> stored_count = Get(key);
    int64_t count = delta;
    if (stored_count) {
      std::string_view bytes = *stored_count;
      count += ConsumeBigEndian<uint32_t>(bytes);
    }
    FIRN_CHECK(count >= 0);
    if (count == 0) {
      Delete(std::move(key));
    } else {
      std::string value;
      AppendBigEndian(value, static_cast<uint32_t>(count));
      Put(std::move(key), std::move(value));
    }
    if (stored_count && count != 0) continue;
    inventory_.RecordChunkChange(chunk, /*is_referenced=*/count != 0);
    if (count == 0 && rules::kRemovedChunksAreFenced.AppliesTo(entry_version_)) {
      // A fence of its epoch would also refuse the chunks that are being stored now, so that waits for TrimChunkEvents.
      const std::shared_ptr<const pb::Inode> inode = GetSharedInode(chunk.fid);
      if (inode && chunk.epoch >= inode->min_write_epoch()) Put(MakeKey(Table::kRemovedChunk, chunk), "");
    }

    pb::ChunkEvent event;
    *event.mutable_chunk() = chunk.ToProto();
    event.set_is_removed(count == 0);
    Put(MakeKey(Table::kChunkEvent, header_.next_chunk_event()), event.SerializeAsString());
    mutable_header().set_next_chunk_event(header_.next_chunk_event() + 1);
    effects_.has_chunk_events = true;
  }
}

}  // namespace firn::meta
