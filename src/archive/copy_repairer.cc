#include "archive/copy_repairer.h"

#include <algorithm>

#include "archive/evacuation.h"
#include "common/checksum.h"
#include "common/retry_delays.h"
#include "storage/shard_calls.h"

namespace firn {
namespace {

constexpr size_t kMaxQueuedRepairs = 65536;
// A mount costs seconds, so repairs that are found together should run together.
constexpr Duration kGatherDelay = 500ms;
constexpr Duration kPeerTimeout = 5s;
constexpr Duration kPeerDriveTimeout = 60s;
// Both drives are given up after the smaller of these amounts, so that movers get their turn also on slow drives.
constexpr uint64_t kMaxRebuildBytes = 256 * kMiB;
constexpr uint64_t kMaxRebuildTransferSeconds = 4;

// The start of `copies` that one flush covers.
std::span<const CopyToRead> GetFirstBatch(std::span<const CopyToRead> copies, uint64_t bandwidth) {
  const uint64_t max_bytes = std::min(kMaxRebuildBytes, bandwidth * kMaxRebuildTransferSeconds);
  size_t count = 0;
  for (uint64_t bytes = 0; count < copies.size() && count < kMaxBatchSize && bytes < max_bytes; ++count) {
    bytes += copies[count].size;
  }
  return copies.first(count);
}

// A drained node comes last. It still has the copy of an archive that completed after its evacuation.
std::vector<NodeId> ListRepairSources(const pb::ClusterMap& map) {
  std::vector<NodeId> nodes = GetArchiveSources(map);
  for (const pb::MapNode& node : map.nodes()) {
    const bool is_drained = node.role() == kArchiveRole && node.state() == pb::NODE_DRAINING;
    if (is_drained && !Contains(nodes, node.id())) nodes.push_back(node.id());
  }
  return nodes;
}

}  // namespace

CopyRepairer::CopyRepairer(Network& network, const ClusterConfig& config, NodeId node, VolumeStore& store,
                           DrivePool& drives, ShardRouter& router)
    : config_(config),
      node_(node),
      store_(store),
      drives_(drives),
      router_(router),
      peers_(ArchiveClient::Create(network, config)) {
  tasks_.Spawn(RunRepairs());
}

void CopyRepairer::CheckObject(const pb::ArchiveObject& object) {
  const auto location = std::ranges::find(object.locations(), node_, &pb::ArchiveLocation::node);
  if (location == object.locations().end()) {
    if (const NodeId replaced_node = FindReplacedNode(router_.GetMap(), object, node_, full_nodes_)) {
      takeovers_[ObjectId::FromProto(object.id())] = {replaced_node, object};
      Schedule(ObjectId::FromProto(object.id()), object.size(), object.checksum());
    }
    return;
  }
  // A synthetic copy cannot be lost, and enters the catalog only when it is used.
  if (IsSyntheticVolume(location->volume())) return;
  store_.AdoptImportedCopy(object);
  const ObjectId id = ObjectId::FromProto(object.id());
  const std::optional<pb::CopyRecord> record = store_.GetCatalog().FindCopy(id);
  if (!record || record->is_bad() || record->volume() != location->volume() || record->offset() != location->offset()) {
    Schedule(id, object.size(), object.checksum());
  }
}

void CopyRepairer::RepairBadCopy(const CatalogEntry& copy) {
  Schedule(copy.id, copy.record.size(), copy.record.checksum());
}

void CopyRepairer::Schedule(const ObjectId& id, uint64_t size, uint64_t checksum) {
  if (objects_.try_emplace(id, CopyToRead{.id = id, .size = size, .checksum = checksum}).second) {
    queue_.Schedule(id, GetNow());
  }
}

Task<> CopyRepairer::RefreshFullNodes() {
  const SharedMap map = router_.GetMapClient().GetSharedMap();
  for (const NodeId node : map->archive_nodes()) {
    const Result<pb::ArchiveNodeStatus> status = co_await peers_->GetNodeStatus(node, kPeerTimeout);
    if (!status.ok()) continue;
    if (status->available_bytes() < std::min(kMaxRebuildBytes, status->total_bytes() / 20)) {
      full_nodes_.insert(node);
    } else {
      full_nodes_.erase(node);
    }
  }
}

bool CopyRepairer::IsTakenOverElsewhere(const ObjectId& id) const {
  const auto takeover = takeovers_.find(id);
  return takeover != takeovers_.end() &&
         FindReplacedNode(router_.GetMap(), takeover->second.object, node_, full_nodes_) == 0;
}

Task<> CopyRepairer::WaitForCapacity() {
  while (objects_.size() >= kMaxQueuedRepairs) co_await Sleep(kGatherDelay);
}

bool CopyRepairer::NeedsRebuild(const ObjectId& id) const {
  const std::optional<pb::CopyRecord> record = store_.GetCatalog().FindCopy(id);
  return record ? record->is_bad() : !store_.GetCatalog().IsPurged(id);
}

Task<> CopyRepairer::RunRepairs() {
  // One drive is left to the movers, whose archive jobs do not queue for their second drive.
  const size_t max_rebuild_count = std::max<size_t>(drives_.GetDriveCount(), 2) - 1;
  TaskScope rebuilds;
  while (true) {
    co_await queue_.WaitUntilDue();
    co_await Sleep(kGatherDelay);
    std::vector<ObjectId> missing_ids;
    std::vector<ObjectId> present_ids;
    for (const ObjectId& id : co_await queue_.TakeDue(kMaxQueuedRepairs)) {
      (NeedsRebuild(id) ? missing_ids : present_ids).push_back(id);
    }
    tasks_.Spawn(FinishRepairs(std::move(present_ids)));

    SourceMap sources;
    bool have_all_answered = true;
    for (NodeId peer : ListRepairSources(router_.GetMap())) {
      if (peer != node_ && !co_await FindSources(peer, missing_ids, sources)) have_all_answered = false;
    }
    if (!have_all_answered) {
      tasks_.Spawn(FinishRepairs(std::move(missing_ids)));
    } else if (!missing_ids.empty()) {
      // The next inventory comparison tries again.
      spdlog::error("no archive node has an intact copy of {} objects, among them one of FID {:#x}", missing_ids.size(),
                    missing_ids.front().fid);
      for (const ObjectId& id : missing_ids) {
        losses_.Add(id);
        objects_.erase(id);
        takeovers_.erase(id);
      }
    }
    for (auto& [source, copies] : sources) {
      co_await rebuilds.WaitUntilAtMost(max_rebuild_count - 1);
      rebuilds.Spawn(RebuildVolume(source.first, source.second, std::move(copies)));
    }
  }
}

Task<bool> CopyRepairer::FindSources(NodeId peer, std::vector<ObjectId>& ids, SourceMap& sources) {
  std::vector<ObjectId> remaining_ids;
  size_t begin = 0;
  for (; begin < ids.size(); begin += kMaxBatchSize) {
    std::vector<pb::ArchiveObject> objects(std::min<size_t>(kMaxBatchSize, ids.size() - begin));
    for (size_t index = 0; index < objects.size(); ++index) {
      const CopyToRead& copy = objects_.at(ids[begin + index]);
      if (const auto takeover = takeovers_.find(copy.id); takeover != takeovers_.end())
        objects[index] = takeover->second.object;
      *objects[index].mutable_id() = copy.id.ToProto();
      objects[index].set_size(copy.size);
      objects[index].set_checksum(copy.checksum);
    }
    const Result<std::vector<pb::CopyResult>> results =
        co_await peers_->ConfirmCopies(peer, std::move(objects), kPeerTimeout);
    if (!results.ok()) break;
    for (size_t index = 0; index < results->size(); ++index) {
      const pb::CopyResult& result = (*results)[index];
      CopyToRead copy = objects_.at(ids[begin + index]);
      copy.offset = result.location().offset();
      if (result.code() == pb::OK) {
        sources[{peer, result.location().volume()}].push_back(copy);
      } else {
        remaining_ids.push_back(copy.id);
      }
    }
  }
  const bool has_answered = begin >= ids.size();
  if (!has_answered) remaining_ids.insert(remaining_ids.end(), ids.begin() + static_cast<ptrdiff_t>(begin), ids.end());
  ids = std::move(remaining_ids);
  co_return has_answered;
}

Task<> CopyRepairer::RebuildVolume(NodeId peer, VolumeId volume, std::vector<CopyToRead> copies) {
  std::ranges::sort(copies, {}, &CopyToRead::offset);
  Status status;
  for (std::span<const CopyToRead> rest = copies; !rest.empty();) {
    const std::span<const CopyToRead> batch = GetFirstBatch(rest, config_.archive_bandwidth);
    rest = rest.subspan(batch.size());
    if (status.ok()) status = co_await RebuildCopies(peer, volume, batch);
    std::vector<ObjectId> ids(batch.size());
    std::ranges::transform(batch, ids.begin(), &CopyToRead::id);
    tasks_.Spawn(FinishRepairs(std::move(ids)));
  }
  if (!status.ok()) spdlog::warn("cannot rebuild from volume {:#x} of node {}: {}", volume, peer, status.ToString());
}

// This waits for a drive while it holds one, which a mover never does. Taking the two in the order of their nodes'
// ids keeps two nodes that rebuild from each other out of a cycle.
Task<Status> CopyRepairer::RebuildCopies(NodeId peer, VolumeId volume, std::span<const CopyToRead> copies) {
  std::optional<LocalDriveLease> lease;
  if (node_ < peer) co_await lease.emplace(drives_, pb::DriveStatus::APPENDING, 0, node_).WaitUntilGranted();
  Result<std::unique_ptr<VolumeReader>> reader =
      co_await peers_->OpenReader(peer, volume, GetNow() + kPeerDriveTimeout);
  FIRN_CO_RETURN_IF_ERROR(reader);
  if (!lease) co_await lease.emplace(drives_, pb::DriveStatus::APPENDING, 0, node_).WaitUntilGranted();

  AppendSession session(store_, lease->Get(), config_.archive_volume_size);
  FIRN_CO_RETURN_IF_ERROR(co_await TransferCopies(*std::move(reader), session, copies));
  const Result<pb::CopyResults> results = co_await session.Flush();
  FIRN_CO_RETURN_IF_ERROR(results);
  repaired_count_ += std::ranges::count(results->results(), pb::OK, &pb::CopyResult::code);
  co_return Status();
}

Task<Status> CopyRepairer::TransferCopies(std::unique_ptr<VolumeReader> reader, AppendSession& session,
                                          std::span<const CopyToRead> copies) {
  reader->Enqueue({copies.begin(), copies.end()});
  pb::CopyDescriptor descriptor;
  for (size_t read_count = 0; reader;) {
    Result<std::vector<CopyPiece>> pieces = co_await reader->ReadNext();
    FIRN_CO_RETURN_IF_ERROR(pieces);
    read_count += std::ranges::count(*pieces, true, &CopyPiece::is_last);
    // Restores may be waiting for the source volume, which the last write and the read-back do not need.
    if (pieces->empty() || read_count == copies.size()) reader.reset();
    AppendSession::Pieces output;
    for (CopyPiece& piece : *pieces) {
      if (!piece.status.ok()) continue;  // The copy stays incomplete, so the flush rejects it.
      const CopyToRead& copy = objects_.at(piece.id);
      if (piece.offset == 0) {
        descriptor = piece.descriptor.value_or(pb::CopyDescriptor());
        *descriptor.mutable_id() = copy.id.ToProto();
        descriptor.set_size(copy.size);
      }
      pb::AppendCopiesRequest::Piece& output_piece = *output.Add();
      *output_piece.mutable_copy() = descriptor;
      output_piece.set_offset(piece.offset);
      output_piece.set_data(std::move(piece.data));
      output_piece.set_checksum(piece.checksum);
    }
    FIRN_CO_RETURN_IF_ERROR(co_await session.Append(std::move(output)));
  }
  co_return Status();
}

// Reports the locations of those of `ids` that are intact, and queues the others again.
Task<> CopyRepairer::FinishRepairs(std::vector<ObjectId> ids) {
  std::map<ShardId, std::vector<pb::RelocateObjectsRequest>> requests;
  for (const ObjectId& id : ids) {
    if (NeedsRebuild(id) && !IsTakenOverElsewhere(id)) {
      queue_.Schedule(id, GetNow() + kRepairRetryDelay);
      continue;
    }
    objects_.erase(id);
    const auto takeover = takeovers_.extract(id);
    const std::optional<pb::CopyRecord> record = store_.GetCatalog().FindCopy(id);
    if (!record || record->is_bad() || !router_.HasShard(GetShard(id.fid))) continue;
    std::vector<pb::RelocateObjectsRequest>& batches = requests[GetShard(id.fid)];
    if (batches.empty() || batches.back().relocations_size() == kMaxBatchSize) batches.emplace_back();
    pb::RelocateObjectsRequest::Relocation& relocation = *batches.back().add_relocations();
    *relocation.mutable_id() = id.ToProto();
    *relocation.mutable_location() = store_.GetLocation(*record);
    if (record->checksum() != kUnknownChecksum) relocation.set_checksum(record->checksum());
    if (takeover) relocation.set_replaced_node(takeover.mapped().replaced_node);
  }
  for (const auto& [shard, batches] : requests) {
    for (const pb::RelocateObjectsRequest& request : batches) {
      co_await CallUntilAnswered(router_, shard, methods::kRelocateObjects, request);
    }
  }
}

}  // namespace firn
