#include "meta/state/inventory_index.h"

#include <algorithm>

#include "cluster/chunk_placement.h"
#include "meta/state/inode_encoding.h"
#include "meta/state/shard_state.h"
#include "proto/undelete.pb.h"

namespace firn::meta {
namespace {

constexpr auto kSourceTables = std::to_array({Table::kPurge, Table::kChunk, Table::kInode, Table::kDetachedObject});
static_assert(std::ranges::is_sorted(kSourceTables), "one cursor passes them in key order");

using GroupKey = uint16_t;
static_assert(kPlacementGroupCount <= std::numeric_limits<GroupKey>::max());

// For the keys of Table::kChunk and Table::kGroupChunk.
ChunkId ParseChunkKey(std::string_view key) {
  key.remove_prefix(key.size() - 3 * sizeof(uint64_t));
  return {ConsumeBigEndian<uint64_t>(key), ConsumeBigEndian<uint64_t>(key), ConsumeBigEndian<uint64_t>(key)};
}

}  // namespace

std::string MakeGroupChunkKey(const ChunkId& chunk) {
  return MakeKey(Table::kGroupChunk, static_cast<GroupKey>(GetPlacementGroup(chunk)), chunk);
}

std::optional<pb::ArchiveObject> DecodeUnlinkedObject(Table table, std::string_view value) {
  if (table == Table::kPurge) {
    auto record = ParseStored<pb::PurgeRecord>(value);
    return record.has_retired_object() ? std::optional(std::move(*record.mutable_retired_object())) : std::nullopt;
  }
  auto record = ParseStored<pb::DetachedObject>(value);
  return record.has_object() ? std::optional(std::move(*record.mutable_object())) : std::nullopt;
}

bool InventoryIndex::IsCovered(std::string_view key) const {
  return state_.header().is_inventory_indexed() || key < state_.header().inventory_cursor();
}

void InventoryIndex::RecordChunkChange(const ChunkId& chunk, bool is_referenced) {
  if (!IsCovered(MakeKey(Table::kChunk, chunk))) return;
  is_referenced ? state_.Put(MakeGroupChunkKey(chunk), "") : state_.Delete(MakeGroupChunkKey(chunk));
}

void InventoryIndex::RecordInodeChange(Fid fid, const pb::Inode& before, const pb::Inode& after) {
  const bool had_object = before.hsm().has_object();
  const bool has_object = after.hsm().has_object();
  if ((!had_object && !has_object) || !IsCovered(MakeKey(Table::kInode, fid))) return;
  if (had_object && has_object && before.hsm().object().SerializeAsString() == after.hsm().object().SerializeAsString())
    return;
  if (had_object) AddObject(fid, before.hsm().object(), ObjectUse::kNamed, -1);
  if (has_object) AddObject(fid, after.hsm().object(), ObjectUse::kNamed, 1);
}

void InventoryIndex::RecordObjectWrite(const std::string& key, const std::optional<std::string>& value) {
  if (!IsCovered(key)) return;
  if (const std::optional<std::string> previous = state_.Get(key)) AddRecord(key, *previous, -1);
  if (value) AddRecord(key, *value, 1);
}

void InventoryIndex::AddRecord(std::string_view key, std::string_view value, int sign) {
  const auto table = static_cast<Table>(key.front());
  if (table == Table::kInode) {
    const pb::Inode inode = DecodeInode(value);
    if (inode.hsm().has_object()) AddObject(GetKeyInteger(key, 0), inode.hsm().object(), ObjectUse::kNamed, sign);
  } else if (const std::optional<pb::ArchiveObject> object = DecodeUnlinkedObject(table, value)) {
    AddObject(object->id().fid(), *object, table == Table::kPurge ? ObjectUse::kRetired : ObjectUse::kNamed, sign);
  }
}

// An inode stores the FID of its object only if that is not its own.
void InventoryIndex::AddObject(Fid record_fid, const pb::ArchiveObject& object, ObjectUse use, int sign) {
  ObjectId id = ObjectId::FromProto(object.id());
  if (id.fid == 0) id.fid = record_fid;
  const auto [entry, is_new] = changed_digests_.try_emplace(GetDigestRange(id.fid));
  if (is_new)
    entry->second =
        state_.GetRecord<pb::RangeDigest>(MakeKey(Table::kDigest, entry->first)).value_or(pb::RangeDigest());
  AddToDigest(entry->second, id, object, use, sign);
}

void InventoryIndex::FinishEntry() {
  for (const auto& [range, digest] : changed_digests_) {
    std::string key = MakeKey(Table::kDigest, range);
    digest.object_count() == 0 ? state_.Delete(std::move(key)) : state_.Put(std::move(key), digest.SerializeAsString());
  }
  changed_digests_.clear();
}

void InventoryIndex::IndexRecords(uint32_t max_count) {
  if (state_.header().is_inventory_indexed() || !rules::kInventoriesAreIndexed.AppliesTo(state_.entry_version()))
    return;
  std::string cursor;
  std::vector<ChunkId> chunks;
  for (const Table table : kSourceTables) {
    const std::string begin = std::max(MakeKey(table), state_.header().inventory_cursor());
    const std::string end = GetPrefixEnd(MakeKey(table));
    if (!cursor.empty() || begin >= end) continue;
    state_.Scan(begin, end, [&](std::string_view key, std::string_view value) {
      if (max_count == 0) {
        cursor = key;
        return false;
      }
      --max_count;
      table == Table::kChunk ? chunks.push_back(ParseChunkKey(key)) : AddRecord(key, value, 1);
      return true;
    });
  }
  for (const ChunkId& chunk : chunks) state_.Put(MakeGroupChunkKey(chunk), "");
  state_.mutable_uncounted_header().set_is_inventory_indexed(cursor.empty());
  state_.mutable_uncounted_header().set_inventory_cursor(std::move(cursor));
}

pb::ListGroupChunksResponse ListGroupChunks(const ShardState& state, const pb::ListGroupChunksRequest& request,
                                            uint32_t max_record_count) {
  pb::ListGroupChunksResponse response;
  response.set_next_event_sequence(state.header().next_chunk_event());
  if (request.groups().empty()) return response;
  // A listing stays in its table, unless a restore has taken the index away.
  const bool uses_index =
      state.header().is_inventory_indexed() && !request.cursor().starts_with(MakeKey(Table::kChunk));
  const std::string prefix = MakeKey(uses_index ? Table::kGroupChunk : Table::kChunk);
  std::string begin = request.cursor().starts_with(prefix) ? request.cursor() : prefix;
  if (uses_index) begin = std::max(begin, MakeKey(Table::kGroupChunk, static_cast<GroupKey>(request.groups(0))));
  while (!begin.empty()) {
    state.Scan(std::exchange(begin, {}), GetPrefixEnd(prefix), [&](std::string_view key, std::string_view /*value*/) {
      const ChunkId chunk = ParseChunkKey(key);
      const auto next_group = std::ranges::lower_bound(request.groups(), GetPlacementGroup(chunk));
      const bool has_next_group = next_group != request.groups().end();
      const bool is_selected = has_next_group && *next_group == GetPlacementGroup(chunk);
      if (is_selected) *response.add_chunks() = chunk.ToProto();
      response.set_scanned_count(response.scanned_count() + 1);
      if (response.scanned_count() >= max_record_count) {
        response.set_cursor(std::string(key) + '\0');
        return false;
      }
      if (is_selected || !uses_index) return true;
      if (has_next_group) begin = MakeKey(Table::kGroupChunk, static_cast<GroupKey>(*next_group));
      return false;
    });
  }
  return response;
}

pb::ListDigestsResponse ListDigests(const ShardState& state, uint64_t first_range, int max_count) {
  pb::ListDigestsResponse response;
  if (!state.header().is_inventory_indexed()) return response;
  response.set_is_indexed(true);
  state.Scan(MakeKey(Table::kDigest, first_range), GetPrefixEnd(MakeKey(Table::kDigest)),
             [&](std::string_view key, std::string_view value) {
               if (response.entries_size() == max_count) {
                 response.set_next_range(GetKeyInteger(key, 0));
                 return false;
               }
               pb::ListDigestsResponse::Entry& entry = *response.add_entries();
               entry.set_range(GetKeyInteger(key, 0));
               *entry.mutable_digest() = ParseStored<pb::RangeDigest>(value);
               return true;
             });
  return response;
}

}  // namespace firn::meta
