#include "meta/state/record_counts.h"

#include <array>
#include <tuple>

#include "meta/state/inode_encoding.h"
#include "meta/state/inventory_index.h"
#include "meta/state/table_traits.h"

namespace firn::meta {

void CountRecord(std::string_view key, std::string_view value, pb::RecordCounts& counts) {
  if (!GetTableTraits(key).is_counted) return;
  switch (const auto table = static_cast<Table>(key.front())) {
    case Table::kInode: {
      const InodeReferences references = DecodeReferences(value);
      counts.set_inodes(counts.inodes() + 1);
      counts.set_expected_extents(counts.expected_extents() + static_cast<int64_t>(references.extent_count));
      if (references.has_object) counts.set_objects(counts.objects() + 1);
      break;
    }
    case Table::kDetachedObject:
    case Table::kPurge:
      if (DecodeUnlinkedObject(table, value)) counts.set_objects(counts.objects() + 1);
      break;
    case Table::kDigest:
      counts.set_digested_objects(counts.digested_objects() + ParseStored<pb::RangeDigest>(value).object_count());
      break;
    case Table::kGroupChunk:
      counts.set_indexed_chunks(counts.indexed_chunks() + 1);
      break;
    case Table::kEntry:
      counts.set_entries(counts.entries() + 1);
      break;
    case Table::kOrphan:
      counts.set_orphans(counts.orphans() + 1);
      break;
    case Table::kAction:
      counts.set_actions(counts.actions() + 1);
      break;
    case Table::kExtent:
      counts.set_extents(counts.extents() + 1);
      if (ParseStored<pb::Extent>(value).has_chunk()) counts.set_chunk_extents(counts.chunk_extents() + 1);
      break;
    case Table::kChunk:
      counts.set_chunks(counts.chunks() + 1);
      counts.set_chunk_references(counts.chunk_references() + ConsumeBigEndian<uint32_t>(value));
      break;
    default:
      AbortProcess(fmt::format("table {} is_counted, but CountRecord has no case for it", key.front()));
  }
}

void AddRecordCounts(const pb::RecordCounts& counts, pb::RecordCounts& total) {
  const google::protobuf::Reflection& reflection = *pb::RecordCounts::GetReflection();
  for (int index = 0; index < pb::RecordCounts::descriptor()->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = pb::RecordCounts::descriptor()->field(index);
    reflection.SetInt64(&total, field, reflection.GetInt64(total, field) + reflection.GetInt64(counts, field));
  }
}

Status VerifyRecordCounts(ShardId shard, std::string_view stored_header, const pb::RecordCounts& counts) {
  const auto header = ParseStored<pb::ShardHeader>(stored_header);
  // A restore stores the header first.
  if (header.recovery().phase() == pb::RecoveryState::LOADING) return {};
  const pb::ShardCounters& counters = header.counters();
  const auto tables = std::to_array<std::tuple<std::string_view, int64_t, int64_t>>(
      {{"inodes", counts.inodes(), counters.files() + counters.directories() + counters.orphans()},
       {"names", counts.entries(), header.min_entry_count()},
       {"orphans", counts.orphans(), counters.orphans()},
       {"actions", counts.actions(), counters.actions_queued() + counters.actions_running()},
       {"extents", counts.extents(), counts.expected_extents()},
       {"extents of chunks", counts.chunk_extents(), counts.chunk_references()},
       {"chunk references", counts.chunk_references(), counts.chunk_extents()},
       {"indexed chunks", counts.indexed_chunks(), header.is_inventory_indexed() ? counts.chunks() : 0},
       {"archive objects", counts.objects(), counts.digested_objects()},
       {"archive objects in digests", counts.digested_objects(),
        header.is_inventory_indexed() ? counts.objects() : 0}});
  for (const auto& [name, count, expected_count] : tables) {
    if (count >= expected_count) continue;
    return {pb::CORRUPTED, fmt::format("shard {} has only {} of its {} {}", shard, count, expected_count, name)};
  }
  return {};
}

}  // namespace firn::meta
