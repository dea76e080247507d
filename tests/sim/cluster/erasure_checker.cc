#include "sim/cluster/erasure_checker.h"

#include <algorithm>

#include "archive/catalog.h"
#include "common/checksum.h"
#include "common/coding.h"
#include "sim/cluster/history.h"
#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

VolumeId ParseVolumeId(const std::string& path) { return std::stoull(path.substr(path.rfind('/') + 1), nullptr, 16); }

bool IsIntact(const PagedBytes& volume, const ObjectId& id, const pb::CopyRecord& record) {
  if (volume.GetSize() < GetEndOffset(record)) return false;
  const Result<CopyHeader> header = DecodeCopyHeader(volume.Read(record.offset(), record.header_size()));
  return header.ok() && ObjectId::FromProto(header->descriptor.id()) == id &&
         ComputeHash(volume.Read(GetContentOffset(record), record.size())) == record.checksum();
}

}  // namespace

ErasureChecker::ErasureChecker(World& world, const ClusterConfig& config, Predicate is_live)
    : world_(world), is_live_(std::move(is_live)) {
  for (const NodeId node : ListAllNodes(config, kArchiveRole)) {
    SimDisk& disk = world.GetNode(node).GetDisk();
    disk.SetStoreObserver([this, node](const std::string& path, const WriteBatch& batch) {
      if (path.ends_with("catalog")) ObserveCatalog(node, batch);
    });
    disk.SetRemovalObserver([this, node](const std::string& path) {
      if (path.starts_with("volumes/")) CheckErasure(node, path);
    });
  }
}

void ErasureChecker::ObserveCatalog(NodeId node, const WriteBatch& batch) {
  for (const WriteBatch::Operation& change : batch.operations) {
    if (change.kind != WriteBatch::Kind::kPut || change.key.front() != Catalog::kCopyPrefix) continue;
    std::string_view key = std::string_view(change.key).substr(1);
    const ObjectId id{ConsumeBigEndian<uint64_t>(key), ConsumeBigEndian<uint64_t>(key),
                      ConsumeBigEndian<uint32_t>(key)};
    const auto record = ParseStored<pb::CopyRecord>(change.value);
    copies_[node][id][record.volume()] = record;
  }
}

void ErasureChecker::CheckErasure(NodeId node, const std::string& path) {
  SimDisk& disk = world_.GetNode(node).GetDisk();
  const VolumeId volume = ParseVolumeId(path);
  const DiskImage image = disk.TakeImage();
  bool was_repacked = false;
  for (const auto& [id, records] : copies_[node]) {
    if (!records.contains(volume) || !is_live_(id)) continue;
    if (!IsIntact(disk.FindFile(path)->GetVisible(), id, records.at(volume))) continue;
    was_repacked = true;
    const bool has_other_copy = std::ranges::any_of(image.files, [&](const auto& file) {
      if (!file.first.starts_with("volumes/") || file.first == path) return false;
      const auto record = records.find(ParseVolumeId(file.first));
      if (record == records.end()) return false;
      // A bit may have flipped after the read-back.
      return disk.HasEverFlippedBit() ? file.second.GetDurable().GetSize() >= GetEndOffset(record->second)
                                      : IsIntact(file.second.GetDurable(), id, record->second);
    });
    if (!has_other_copy) {
      ReportViolation("node {} erases volume {:#x} with its only copy of file {}", node, volume, FormatFid(id.fid));
    }
  }
  if (was_repacked) ++repacked_volume_count_;
}

}  // namespace firn::sim
