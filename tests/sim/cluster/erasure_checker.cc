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

bool IsVolume(const std::string& name) { return name.starts_with("volumes/0") || IsVolumeObject(name); }

bool IsIntact(std::string_view volume, const ObjectId& id, const pb::CopyRecord& record) {
  if (volume.size() < GetEndOffset(record)) return false;
  const Result<CopyHeader> header = DecodeCopyHeader(volume.substr(record.offset(), record.header_size()));
  return header.ok() && ObjectId::FromProto(header->descriptor.id()) == id &&
         ComputeHash(volume.substr(GetContentOffset(record), record.size())) == record.checksum();
}

std::string ReadAll(const PagedBytes& bytes) { return bytes.Read(0, bytes.GetSize()); }

// The durable volumes of `node`, on its disk and in its back end, by their names.
std::map<std::string, std::string> ReadDurableVolumes(Process& node) {
  std::map<std::string, std::string> volumes = node.GetObjectStore().GetObjects();
  for (const auto& [path, file] : node.GetDisk().TakeImage().files) volumes[path] = ReadAll(file.GetDurable());
  std::erase_if(volumes, [](const auto& item) { return !IsVolume(item.first); });
  return volumes;
}

}  // namespace

ErasureChecker::ErasureChecker(World& world, const ClusterConfig& config, Predicate is_live,
                               Function<bool()> is_archive_damaged)
    : world_(world), is_live_(std::move(is_live)), is_archive_damaged_(std::move(is_archive_damaged)) {
  for (const NodeId node : ListAllNodes(config, kArchiveRole)) {
    SimDisk& disk = world.GetNode(node).GetDisk();
    disk.SetStoreObserver([this, node](const std::string& path, const WriteBatch& batch) {
      if (path.ends_with("catalog")) ObserveCatalog(node, batch);
    });
    const auto check_erasure = [this, node](const std::string& name) {
      if (IsVolume(name)) CheckErasure(node, name);
    };
    disk.SetRemovalObserver(check_erasure);
    world.GetNode(node).GetObjectStore().SetRemovalObserver(check_erasure);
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
    if (record.is_bad() && !record.is_unreadable() && !is_archive_damaged_()) {
      ReportViolation("node {} calls its intact copy of file {} in volume {:#x} bad", node, FormatFid(id.fid),
                      record.volume());
    }
  }
}

void ErasureChecker::CheckErasure(NodeId node, const std::string& name) {
  Process& process = world_.GetNode(node);
  const VolumeId volume = ParseVolumeId(name);
  const FileContent* file = process.GetDisk().FindFile(name);
  const std::string erased_bytes =
      file != nullptr ? ReadAll(file->GetVisible()) : process.GetObjectStore().GetObjects().at(name);
  std::map<std::string, std::string> other_volumes = ReadDurableVolumes(process);
  other_volumes.erase(name);
  // A back end that a fault has damaged may have lost a volume that is still cached.
  const bool may_have_decayed = is_archive_damaged_() && !process.GetObjectStore().GetObjects().empty();
  bool was_repacked = false;
  for (const auto& [id, records] : copies_[node]) {
    if (!records.contains(volume) || !is_live_(id) || !IsIntact(erased_bytes, id, records.at(volume))) continue;
    const auto other = std::ranges::find_if(other_volumes, [&](const auto& item) {
      const auto record = records.find(ParseVolumeId(item.first));
      if (record == records.end()) return false;
      // A bit may have flipped after the read-back.
      return process.GetDisk().HasEverFlippedBit() ? item.second.size() >= GetEndOffset(record->second)
                                                   : IsIntact(item.second, id, record->second);
    });
    if (other == other_volumes.end() && !may_have_decayed) {
      ReportViolation("node {} erases volume {:#x} with its only copy of file {}", node, volume, FormatFid(id.fid));
    }
    was_repacked |= other != other_volumes.end() && ParseVolumeId(other->first) != volume;
  }
  if (was_repacked) ++repacked_volume_count_;
}

}  // namespace firn::sim
