#include "archive/copy_transfer.h"

#include <algorithm>
#include <tuple>

#include "archive/archive_methods.h"
#include "archive/copy_descriptor.h"
#include "archive/name_search.h"
#include "cluster/drained_nodes.h"
#include "common/checksum.h"
#include "storage/shard_calls.h"

namespace firn {
namespace {

constexpr Duration kPeerTimeout = 5s;
constexpr Duration kSourceDriveTimeout = 60s;
// An idle drive may not appear for hours, and the caller may get more urgent work meanwhile.
constexpr Duration kIdleDriveTimeout = 10s;
// Both drives are given up after the smaller of these amounts, so that movers get their turn also on slow drives.
constexpr uint64_t kMaxBatchBytes = 256 * kMiB;
constexpr uint64_t kMaxBatchSeconds = 4;

using Descriptors = std::map<ObjectId, pb::CopyDescriptor>;

// Once an imported volume is retired, a restore of the metadata has only the new copies' headers.
Task<Result<Descriptors>> DescribeImports(ShardRouter& router, std::span<const CopyToRead> copies) {
  std::map<ShardId, pb::DescribeObjectsRequest> requests;
  for (const CopyToRead& copy : copies) {
    if (copy.id.action_id == 0) *requests[GetShard(copy.id.fid)].add_objects() = copy.id.ToProto();
  }
  Descriptors descriptors;
  for (const auto& [shard, request] : requests) {
    const auto response =
        co_await router.Call(shard, methods::kDescribeObjects, request, GetNow() + kRequestTimeout, kPeerTimeout);
    if (!response.ok()) co_return Status(pb::UNAVAILABLE, response.status().ToString());
    NameSearch search;
    for (int index = 0; index < response->owner_fids_size(); ++index) {
      const pb::CopyDescriptor& descriptor = response->descriptors().at(index);
      if (descriptor.name().empty()) search.AddFile(descriptor.parent(), response->owner_fids(index));
    }
    if (const Status status = co_await search.Run(router, kNoDeadline); !status.ok())
      co_return Status(pb::UNAVAILABLE, status.ToString());
    for (int index = 0; index < response->owner_fids_size(); ++index) {
      pb::CopyDescriptor descriptor = response->descriptors(index);
      if (descriptor.name().empty()) descriptor.set_name(search.GetName(response->owner_fids(index)));
      descriptors[ObjectId::FromProto(descriptor.id())] = descriptor;
    }
  }
  co_return descriptors;
}

// `imports` replace the descriptors of their sources.
Task<Status> PipeCopies(std::unique_ptr<VolumeReader> reader, AppendSession& session,
                        std::span<const CopyToRead> copies, const Descriptors& imports, bool requires_descriptor) {
  reader->Enqueue({copies.begin(), copies.end()});
  std::optional<pb::CopyDescriptor> descriptor;
  for (size_t read_count = 0; reader;) {
    Result<std::vector<CopyPiece>> pieces = co_await reader->ReadNext();
    FIRN_CO_RETURN_IF_ERROR(pieces);
    AppendSession::Pieces output;
    for (CopyPiece& piece : *pieces) {
      const CopyToRead& copy = copies[read_count];
      if (piece.is_last) ++read_count;
      if (!piece.status.ok()) continue;  // The copy stays incomplete, so the flush rejects it.
      if (piece.offset == 0) {
        descriptor = imports.contains(copy.id) ? imports.at(copy.id) : std::move(piece.descriptor);
        if (!descriptor && !requires_descriptor) descriptor.emplace();
      }
      if (!descriptor) continue;
      pb::AppendCopiesRequest::Piece& output_piece = *output.Add();
      *output_piece.mutable_copy() = *descriptor;
      *output_piece.mutable_copy()->mutable_id() = copy.id.ToProto();
      output_piece.mutable_copy()->set_size(copy.size);
      output_piece.set_offset(piece.offset);
      output_piece.set_data(std::move(piece.data));
      output_piece.set_checksum(piece.checksum);
    }
    // Restores may be waiting for the source volume, which the last write and the read-back do not need.
    if (pieces->empty() || read_count == copies.size()) reader.reset();
    FIRN_CO_RETURN_IF_ERROR(co_await session.Append(std::move(output)));
  }
  co_return Status();
}

}  // namespace

CopyTransfer::CopyTransfer(Network& network, const ClusterConfig& config, VolumeStore& store, DrivePool& drives,
                           ShardRouter& router)
    : network_(network),
      config_(config),
      node_(store.GetNode()),
      store_(store),
      drives_(drives),
      router_(router),
      archive_(ArchiveClient::Create(network, config)) {}

// A drained node comes last. It still has the copy of an archive that completed after its evacuation.
std::vector<NodeId> CopyTransfer::ListPeers() const {
  std::vector<NodeId> nodes = GetArchiveSources(router_.GetMap());
  for (const pb::MapNode& node : router_.GetMap().nodes()) {
    const bool is_drained = node.role() == kArchiveRole && node.state() == pb::NODE_DRAINING;
    if (is_drained && !Contains(nodes, node.id())) nodes.push_back(node.id());
  }
  std::erase(nodes, node_);
  return nodes;
}

Task<Result<pb::ArchiveNodeStatus>> CopyTransfer::GetNodeStatus(NodeId node) {
  return archive_->GetNodeStatus(node, kPeerTimeout);
}

Task<CopySources> CopyTransfer::FindSources(std::vector<NodeId> nodes, std::vector<pb::ArchiveObject> objects) {
  CopySources sources;
  for (const NodeId node : nodes) co_await QueryNode(node, objects, sources);
  for (const pb::ArchiveObject& object : objects) sources.missing_ids.push_back(ObjectId::FromProto(object.id()));
  for (CopySources::CopiesByVolume* volumes : {&sources.copies, &sources.salvageable_copies}) {
    for (auto& [source, copies] : *volumes) std::ranges::sort(copies, {}, &CopyToRead::offset);
  }
  co_return sources;
}

Task<std::set<ObjectId>> CopyTransfer::FindUnconfirmedCopies(ObjectsByNode objects) {
  std::set<ObjectId> ids;
  for (auto& [node, node_objects] : objects) {
    const CopySources sources = co_await FindSources(std::vector(1, node), std::move(node_objects));
    ids.insert(sources.missing_ids.begin(), sources.missing_ids.end());
  }
  co_return ids;
}

Task<> CopyTransfer::RequestRedundancy(std::vector<pb::ArchiveObject> objects) {
  if (objects.empty()) co_return;
  pb::ConfirmCopiesRequest request;
  request.set_retires_imports(true);
  request.mutable_objects()->Add(objects.begin(), objects.end());
  const SharedMap map = router_.GetMapClient().GetSharedMap();
  for (const NodeId node : map->archive_nodes()) {
    if (node != node_)
      std::ignore = co_await CallNode(network_, {node}, methods::kConfirmCopies, request, kPeerTimeout);
  }
}

Task<> CopyTransfer::QueryNode(NodeId node, std::vector<pb::ArchiveObject>& objects, CopySources& sources) {
  std::vector<pb::ArchiveObject> remaining_objects;
  std::span<const pb::ArchiveObject> rest = objects;
  while (!rest.empty()) {
    const std::span<const pb::ArchiveObject> batch = rest.first(std::min<size_t>(kMaxBatchSize, rest.size()));
    const Result<std::vector<pb::CopyResult>> results =
        co_await archive_->ConfirmCopies(node, std::vector(batch.begin(), batch.end()), kPeerTimeout);
    if (!results.ok()) {
      const pb::ClusterMap& map = router_.GetMap();
      if (FindNode(map, node) == nullptr || !IsDrained(map, node)) sources.have_all_answered = false;
      break;
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      const pb::ArchiveObject& object = batch[index];
      const pb::CopyResult& result = (*results)[index];
      const auto add_copy = [&](CopySources::CopiesByVolume& volumes, const pb::ArchiveLocation& location) {
        volumes[{node, location.volume()}].push_back(
            {ObjectId::FromProto(object.id()), location.offset(), object.size(), object.checksum()});
      };
      if (result.code() == pb::OK) {
        add_copy(sources.copies, result.location());
      } else {
        if (result.has_salvageable_location() && object.checksum() != kUnknownChecksum) {
          add_copy(sources.salvageable_copies, result.salvageable_location());
        }
        if (result.code() == pb::UNAVAILABLE) sources.unconfirmed_ids.insert(ObjectId::FromProto(object.id()));
        remaining_objects.push_back(object);
      }
    }
    rest = rest.subspan(batch.size());
  }
  remaining_objects.insert(remaining_objects.end(), rest.begin(), rest.end());
  objects = std::move(remaining_objects);
}

std::vector<std::span<const CopyToRead>> CopyTransfer::SplitIntoBatches(std::span<const CopyToRead> copies,
                                                                        uint64_t byte_limit) const {
  uint64_t max_bytes = std::min(kMaxBatchBytes, config_.archive_bandwidth * kMaxBatchSeconds);
  if (byte_limit != 0) max_bytes = std::min(max_bytes, byte_limit);
  std::vector<std::span<const CopyToRead>> batches;
  while (!copies.empty()) {
    size_t count = 0;
    for (uint64_t bytes = 0; count < copies.size() && count < kMaxBatchSize && bytes < max_bytes; ++count) {
      bytes += copies[count].size;
    }
    batches.push_back(copies.first(count));
    copies = copies.subspan(count);
  }
  return batches;
}

Task<Status> CopyTransfer::AcquireWriter(std::optional<LocalDriveLease>& lease, const TransferOptions& options) {
  const auto purpose = options.is_preemptible ? pb::DriveStatus::REPACKING : pb::DriveStatus::APPENDING;
  lease.emplace(drives_, DriveLease{.purpose = purpose,
                                    .append_offset = options.append_offset,
                                    .holder = node_,
                                    .may_use_reserve = options.may_use_reserve});
  co_await lease->WaitUntilGranted(options.is_preemptible ? GetNow() + kIdleDriveTimeout : kNoDeadline);
  co_return lease->IsWaiting() ? Status(pb::TIMED_OUT, "no drive is idle") : Status();
}

// This waits for a drive while it holds one, which a mover never does. Taking the two in the order of their nodes'
// ids keeps two nodes that read from each other out of a cycle. Within one node, the second wait has a timeout.
Task<Result<TransferResult>> CopyTransfer::TransferBatch(NodeId source, VolumeId volume,
                                                         std::span<const CopyToRead> copies, TransferOptions options) {
  const Result<Descriptors> imports = co_await DescribeImports(router_, copies);
  FIRN_CO_RETURN_IF_ERROR(imports);
  std::optional<LocalDriveLease> lease;
  if (node_ <= source) FIRN_CO_RETURN_IF_ERROR(co_await AcquireWriter(lease, options));
  Result<std::unique_ptr<VolumeReader>> reader =
      co_await (options.is_preemptible ? archive_->OpenRepackingReader(source, volume, GetNow() + kIdleDriveTimeout)
                                       : archive_->OpenReader(source, volume, GetNow() + kSourceDriveTimeout));
  FIRN_CO_RETURN_IF_ERROR(reader);
  if (!lease) FIRN_CO_RETURN_IF_ERROR(co_await AcquireWriter(lease, options));
  FIRN_CO_RETURN_IF_ERROR(DrivePool::CheckLease(*lease->Get()));

  AppendSession session(store_, lease->Get(), config_.archive_volume_size);
  const bool requires_descriptor = options.requires_descriptor && !IsImportedVolume(volume);
  FIRN_CO_RETURN_IF_ERROR(co_await PipeCopies(*std::move(reader), session, copies, *imports, requires_descriptor));
  const Result<pb::CopyResults> results = co_await session.Flush();
  FIRN_CO_RETURN_IF_ERROR(results);
  TransferResult transfer{.append_offset = session.GetAppendOffset()};
  for (const pb::CopyResult& result : results->results()) {
    if (result.code() == pb::OK) transfer.stored_ids.push_back(ObjectId::FromProto(result.id()));
  }
  co_return transfer;
}

Task<> CopyTransfer::ReportLocations(std::vector<MovedCopy> copies) {
  std::map<ShardId, std::vector<pb::RelocateObjectsRequest>> requests;
  for (const auto& [id, replaced_node] : copies) {
    const std::optional<pb::CopyRecord> record = store_.GetCatalog().FindCopy(id);
    if (!record || record->is_bad() || !router_.HasShard(GetShard(id.fid))) continue;
    std::vector<pb::RelocateObjectsRequest>& batches = requests[GetShard(id.fid)];
    if (batches.empty() || batches.back().relocations_size() == kMaxBatchSize) batches.emplace_back();
    pb::RelocateObjectsRequest::Relocation& relocation = *batches.back().add_relocations();
    *relocation.mutable_id() = id.ToProto();
    *relocation.mutable_location() = store_.GetLocation(*record);
    if (record->checksum() != kUnknownChecksum) relocation.set_checksum(record->checksum());
    relocation.set_replaced_node(replaced_node);
  }
  for (const auto& [shard, batches] : requests) {
    for (const pb::RelocateObjectsRequest& request : batches) {
      co_await CallUntilAnswered(router_, shard, methods::kRelocateObjects, request);
    }
  }
}

}  // namespace firn
