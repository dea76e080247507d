#include "sim/cluster/inventory_checker.h"

#include <map>

#include "meta/state/inode_encoding.h"
#include "proto/undelete.pb.h"
#include "sim/cluster/violation.h"

namespace firn::sim {

using meta::GetKeyInteger;
using meta::Table;

void CheckInventoryIndexes(ShardId shard, const ShardMirror& mirror) {
  const pb::ShardHeader header = mirror.GetHeader();
  if (header.recovery().phase() == pb::RecoveryState::LOADING) return;
  const auto scan_covered = [&](Table table, FunctionRef<void(std::string_view, std::string_view)> visitor) {
    mirror.ScanTable(table, [&](std::string_view key, std::string_view value) {
      if (header.is_inventory_indexed() || key < header.inventory_cursor()) visitor(key, value);
    });
  };
  std::map<std::string, std::string> expected;
  scan_covered(Table::kChunk, [&](std::string_view key, std::string_view /*value*/) {
    expected[meta::MakeGroupChunkKey({GetKeyInteger(key, 0), GetKeyInteger(key, 1), GetKeyInteger(key, 2)})];
  });
  std::map<uint64_t, pb::RangeDigest> digests;
  const auto add_object = [&](const pb::ArchiveObject& object, ObjectUse use) {
    AddToDigest(digests[GetDigestRange(object.id().fid())], ObjectId::FromProto(object.id()), object, use, 1);
  };
  scan_covered(Table::kInode, [&](std::string_view key, std::string_view value) {
    pb::Inode inode = meta::DecodeInode(value);
    if (!inode.hsm().has_object()) return;
    pb::ArchiveObject& object = *inode.mutable_hsm()->mutable_object();
    if (object.id().fid() == 0) object.mutable_id()->set_fid(GetKeyInteger(key, 0));
    add_object(object, ObjectUse::kNamed);
  });
  scan_covered(Table::kDetachedObject, [&](std::string_view /*key*/, std::string_view value) {
    const auto record = ParseStored<pb::DetachedObject>(value);
    if (record.has_object()) add_object(record.object(), ObjectUse::kNamed);
  });
  scan_covered(Table::kPurge, [&](std::string_view /*key*/, std::string_view value) {
    const auto record = ParseStored<pb::PurgeRecord>(value);
    if (record.has_retired_object()) add_object(record.retired_object(), ObjectUse::kRetired);
  });
  for (const auto& [range, digest] : digests) expected[MakeKey(Table::kDigest, range)] = digest.SerializeAsString();

  std::map<std::string, std::string> stored;
  for (const Table table : {Table::kGroupChunk, Table::kDigest})
    mirror.ScanTable(table, [&](std::string_view key, std::string_view value) { stored.emplace(key, value); });
  if (stored != expected) ReportViolation("the inventory indexes of shard {} differ from its records", shard);
}

}  // namespace firn::sim
