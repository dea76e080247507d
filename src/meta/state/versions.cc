#include "meta/state/versions.h"

#include <algorithm>

#include "common/version_history.h"

namespace firn::meta {
namespace {

constexpr int kMaxAppendRangeCount = 16;

uint32_t GetOffsetGeneration(const pb::ShardHeader& header, Fid fid) {
  const pb::RecoveryState& recovery = header.recovery();
  return fid <= MakeFid(GetShard(fid), recovery.last_lost_fid_sequence()) ? recovery.generation() : 0;
}

void SetVersionOffset(uint64_t offset, pb::Inode& inode) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_data_version(offset + GetStoredVersion(attributes.data_version()));
  attributes.set_layout_generation(offset + GetStoredVersion(attributes.layout_generation()));
  if (inode.hsm().has_object())
    inode.mutable_hsm()->set_archived_data_version(offset + GetStoredVersion(inode.hsm().archived_data_version()));
}

}  // namespace

void AddVersionOffset(const pb::ShardHeader& header, pb::Inode& inode) {
  const uint32_t generation = GetOffsetGeneration(header, inode.attributes().fid());
  if (generation != 0) SetVersionOffset(uint64_t{generation} << kEntryIndexBits, inode);
}

void RemoveVersionOffset(pb::Inode& inode) { SetVersionOffset(0, inode); }

uint64_t GetStoredVersion(uint64_t version) { return version & kEntryIndexMask; }

uint64_t GetNextDataVersion(const pb::ShardHeader& header, const pb::Attributes& attributes) {
  const uint64_t generation = GetOffsetGeneration(header, attributes.fid());
  return std::max(attributes.data_version() + 1, (generation << kEntryIndexBits) + (generation << kChangeCountBits));
}

void AdvanceDataVersion(const pb::ShardHeader& header, bool is_append, pb::Attributes& attributes) {
  const uint64_t next_version = GetNextDataVersion(header, attributes);
  auto& ranges = *attributes.mutable_earlier_append_ranges();
  if (!is_append) {
    attributes.clear_append_count();
    ranges.Clear();
  } else if (next_version == attributes.data_version() + 1) {
    attributes.set_append_count(attributes.append_count() + 1);
  } else {
    // The versions that a new generation skips belong to other histories.
    if (ranges.size() == kMaxAppendRangeCount) ranges.erase(ranges.begin());
    pb::VersionRange& range = *ranges.Add();
    range.set_last(GetStoredVersion(attributes.data_version()));
    range.set_first(range.last() - attributes.append_count());
    attributes.clear_append_count();
  }
  attributes.set_data_version(next_version);
}

bool HasOrderedVersion(const pb::CopyDescriptor& descriptor) {
  return GetEntryGeneration(descriptor.data_version()) >= GetGeneration(ObjectId::FromProto(descriptor.id()));
}

bool IsNewerThanBackup(const pb::RecoveryState& recovery, Fid fid) {
  return fid > MakeFid(GetShard(fid), recovery.backup_fid_sequence()) ||
         std::ranges::binary_search(recovery.undecided_fids(), fid);
}

uint32_t GetDivergedGeneration(const pb::RecoveryState& recovery, const pb::CopyDescriptor& descriptor) {
  if (recovery.is_rollback() || !descriptor.has_backup_id() || descriptor.backup_id() == recovery.backup_id()) return 0;
  // A file that is newer than the backup has no content there.
  if (IsNewerThanBackup(recovery, descriptor.id().fid())) return 0;
  const uint32_t generation = GetStoredVersion(descriptor.data_version()) >> kChangeCountBits;
  return generation > recovery.backup_generation() ? generation : 0;
}

}  // namespace firn::meta
