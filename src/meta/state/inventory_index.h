#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "archive/inventory_digest.h"
#include "meta/state/keys.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

class ShardState;

// Maintains the two tables that let a storage node read only what concerns it: Table::kGroupChunk follows from the
// chunk records, and Table::kDigest from the objects of inodes, detached objects and purge records. They cover the
// records below ShardHeader.inventory_cursor, which IndexRecords advances.
class InventoryIndex {
 public:
  explicit InventoryIndex(ShardState& state) : state_(state) {}

  void RecordChunkChange(const ChunkId& chunk, bool is_referenced);
  // Costs nothing unless one of the two has an object.
  void RecordInodeChange(Fid fid, const pb::Inode& before, const pb::Inode& after);
  // Call before a detached object or a purge record is written, or deleted without a `value`.
  void RecordObjectWrite(const std::string& key, const std::optional<std::string>& value);
  // Writes the digests that the current log entry has changed.
  void FinishEntry();

  void IndexRecords(uint32_t max_count);

 private:
  bool IsCovered(std::string_view key) const;
  void AddRecord(std::string_view key, std::string_view value, int sign);
  void AddObject(Fid record_fid, const pb::ArchiveObject& object, ObjectUse use, int sign);

  ShardState& state_;
  std::map<uint64_t, pb::RangeDigest> changed_digests_;
};

std::string MakeGroupChunkKey(const ChunkId& chunk);

// The object that a record of Table::kDetachedObject or Table::kPurge adds to the digests.
std::optional<pb::ArchiveObject> DecodeUnlinkedObject(Table table, std::string_view value);

// A page ends after `max_record_count` records. Until the index is complete, the listing filters all chunk records.
pb::ListGroupChunksResponse ListGroupChunks(const ShardState& state, const pb::ListGroupChunksRequest& request,
                                            uint32_t max_record_count);
pb::ListDigestsResponse ListDigests(const ShardState& state, uint64_t first_range, int max_count);

}  // namespace firn::meta
