#pragma once

#include <optional>
#include <string>

#include "meta/state/shard_state.h"

// A shard's shares of staging requests. PutInode derives their counts and their lists of files from the pins in the
// inodes, so no operation can forget them.
namespace firn::meta {

inline std::string MakeStageShareKey(uint64_t id) { return MakeKey(Table::kStageShare, id); }
inline std::string MakeStageFileKey(uint64_t id, pb::StageFileState file_state, Fid fid) {
  return MakeKey(Table::kStageFile, id, static_cast<uint8_t>(file_state), fid);
}
Fid DecodeStageFileFid(std::string_view key);

std::optional<pb::StageShare> GetStageShare(const ShardState& state, uint64_t id);
// Does nothing if the share exists.
void CreateStageShare(ShardState& state, const pb::StageKey& key);

uint64_t CountPinnedFiles(const pb::StageShare& share);

pb::StageFileState GetStageFileState(const pb::Inode& inode, const pb::Pin& pin);

// For ShardState: moves the shares from the pins of `previous` to those of `inode`.
void UpdateStageShares(ShardState& state, const pb::Inode& previous, const pb::Inode& inode);

}  // namespace firn::meta
