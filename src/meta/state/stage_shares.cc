#include "meta/state/stage_shares.h"

#include <map>
#include <numeric>

namespace firn::meta {
namespace {

struct CountedFile {
  bool operator==(const CountedFile&) const = default;

  pb::StageFileState state;
  int64_t size;
};

struct FileChange {
  std::optional<CountedFile> before;
  std::optional<CountedFile> after;
};

void AddToCounts(pb::StageShare& share, const CountedFile& file, int sign) {
  share.set_file_counts(file.state, share.file_counts(file.state) + sign);
  share.set_byte_counts(file.state, share.byte_counts(file.state) + sign * file.size);
}

void UpdateShare(ShardState& state, uint64_t id, Fid fid, const FileChange& change, bool is_deleted) {
  std::optional<pb::StageShare> share = GetStageShare(state, id);
  FIRN_CHECK(share.has_value(), "fid {:#x} has a pin of the staging request {}, which has no share", fid, id);
  const auto& [before, after] = change;
  if (before) AddToCounts(*share, *before, -1);
  if (after) AddToCounts(*share, *after, 1);
  if (!after && is_deleted) share->set_deleted_count(share->deleted_count() + 1);
  if (!after && !is_deleted) share->set_unpinned_count(share->unpinned_count() + 1);
  state.Put(MakeStageShareKey(id), share->SerializeAsString());
  if (before && after && before->state == after->state) return;
  if (before) state.Delete(MakeStageFileKey(id, before->state, fid));
  if (after) state.Put(MakeStageFileKey(id, after->state, fid), {});
}

}  // namespace

Fid DecodeStageFileFid(std::string_view key) {
  key.remove_prefix(key.size() - sizeof(Fid));
  return ConsumeBigEndian<Fid>(key);
}

std::optional<pb::StageShare> GetStageShare(const ShardState& state, uint64_t id) {
  return state.GetRecord<pb::StageShare>(MakeStageShareKey(id));
}

void CreateStageShare(ShardState& state, const pb::StageKey& key) {
  if (state.Get(MakeStageShareKey(key.id()))) return;
  pb::StageShare share;
  *share.mutable_key() = key;
  share.mutable_file_counts()->Resize(pb::StageFileState_ARRAYSIZE, 0);
  share.mutable_byte_counts()->Resize(pb::StageFileState_ARRAYSIZE, 0);
  state.Put(MakeStageShareKey(key.id()), share.SerializeAsString());
}

uint64_t CountPinnedFiles(const pb::StageShare& share) {
  return std::reduce(share.file_counts().begin(), share.file_counts().end());
}

pb::StageFileState GetStageFileState(const pb::Inode& inode, const pb::Pin& pin) {
  if (!inode.attributes().is_released()) return pb::STAGE_FILE_RESIDENT;
  if (pin.restore_id() == 0) return pb::STAGE_FILE_PENDING;
  if (inode.attributes().action() == pb::ACTION_RESTORE) return pb::STAGE_FILE_QUEUED;
  // Without a failure, the file has lost its chunks since its restore.
  return inode.hsm().restore_failure().action_id() >= pin.restore_id() ? pb::STAGE_FILE_FAILED : pb::STAGE_FILE_PENDING;
}

void UpdateStageShares(ShardState& state, const pb::Inode& previous, const pb::Inode& inode) {
  std::map<uint64_t, FileChange> changes;
  for (const auto& [version, side] :
       {std::pair(&previous, &FileChange::before), std::pair(&inode, &FileChange::after)}) {
    for (const pb::Pin& pin : version->tiering().pins()) {
      if (pin.stage_id() == 0) continue;
      changes[pin.stage_id()].*
          side = {GetStageFileState(*version, pin), static_cast<int64_t>(version->attributes().size())};
    }
  }
  for (const auto& [id, change] : changes) {
    if (change.before == change.after) continue;
    UpdateShare(state, id, (change.before ? previous : inode).attributes().fid(), change,
                /*is_deleted=*/inode.attributes().link_count() == 0);
  }
}

}  // namespace firn::meta
