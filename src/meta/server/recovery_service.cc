#include "meta/server/recovery_service.h"

#include <sys/stat.h>

#include <algorithm>

#include "archive/archive_methods.h"
#include "archive/imported_volume.h"
#include "common/partitions.h"
#include "common/permissions.h"
#include "meta/batch_size.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/records.h"
#include "meta/recovery/path_restrictions.h"
#include "meta/recovery/recovery.h"
#include "meta/state/deletions.h"
#include "meta/state/inode_encoding.h"
#include "proto/undelete.pb.h"

namespace firn::meta {
namespace {

constexpr int kMaxDescribedLevels = 32;
// Each blocks the shard's event loop for about 10 ms.
constexpr uint64_t kInodesPerScan = 16'384;
constexpr uint64_t kNamesPerScan = 32'768;
constexpr size_t kFilesPerEntry = 1024;
constexpr Duration kStorageNodeTimeout = 5s;

bool IsSynthetic(const pb::ArchiveObject& object) {
  return std::ranges::any_of(object.locations(), IsSyntheticVolume, &pb::ArchiveLocation::volume);
}

bool HasMoved(const pb::ArchiveObject& object, const pb::RecoveryCommand::ObjectCheck& check) {
  return std::ranges::any_of(check.locations(), [&](const pb::ArchiveLocation& location) {
    return std::ranges::none_of(object.locations(), [&](const pb::ArchiveLocation& named) {
      return named.node() == location.node() && named.volume() == location.volume() &&
             named.offset() == location.offset();
    });
  });
}

// Absence counts only if every node has answered.
Status DescribeSilence(const pb::ClusterMap& map, NodeId node, const Status& error) {
  return {pb::IO_ERROR, fmt::format("{} does not answer: {}", FindNode(map, node)->name(), error.ToString())};
}

}  // namespace

Status RecoveryService::CheckMapVersion(uint64_t version) const {
  if (core_.GetRouter().GetMap().version() >= version) return {};
  return {pb::UNAVAILABLE, fmt::format("shard {} lacks version {} of the cluster map", core_.GetShardId(), version)};
}

Task<Result<pb::RecoveryStatus>> RecoveryService::GetRecoveryStatus(const CallContext& /*context*/,
                                                                    const pb::RecoveryStatusRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  FIRN_CO_RETURN_IF_ERROR(CheckMapVersion(request.map_version()));
  // The reports of the storage nodes tell which FIDs and generations the lost history has used.
  if (const NodeId node = history_.FindUnreportedNode()) {
    co_return Status(pb::UNAVAILABLE,
                     fmt::format("{} has not reported to shard {}", FindNode(core_.GetRouter().GetMap(), node)->name(),
                                 core_.GetShardId()));
  }
  const pb::ShardHistory& history = core_.GetState().header().history();
  if (history.branch_term() != core_.GetTerm() || history.is_unverified()) {
    co_return Status(pb::UNAVAILABLE, fmt::format("shard {} has not confirmed its history", core_.GetShardId()));
  }
  pb::RecoveryStatus status;
  *status.mutable_state() = core_.GetState().header().recovery();
  status.set_is_empty(IsEmptyShard(core_.GetState()));
  status.set_has_conflict(!history.conflicts().empty());
  status.set_generation(history.position().generation());
  if (!request.includes_transactions()) co_return status;
  for (const auto& [index, intent] : core_.GetIntents().GetIntents()) (*status.mutable_intents())[index] = intent;
  core_.GetState().ScanPrefix(MakeKey(Table::kDecision), [&](std::string_view /*key*/, std::string_view value) {
    *status.add_decisions() = ParseStored<pb::Decision>(value);
    return true;
  });
  co_return status;
}

Task<Result<pb::RecoveryResult>> RecoveryService::Recover(const CallContext& /*context*/,
                                                          pb::RecoveryCommand& request) {
  pb::Command command;
  *command.mutable_recovery() = std::move(request);
  Result<pb::CommandResult> result = co_await core_.Execute(std::move(command));
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return std::move(*result->mutable_recovery());
}

Task<Status> RecoveryService::ConfirmReconciling() {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  if (core_.GetState().header().recovery().phase() == pb::RecoveryState::RECONCILING) co_return Status();
  co_return Status(pb::STALE, fmt::format("shard {} has no loaded backup to reconcile", core_.GetShardId()));
}

Task<Result<pb::SelectObjectsResponse>> RecoveryService::SelectObjects(const CallContext& /*context*/,
                                                                       const pb::SelectObjectsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await ConfirmReconciling());
  pb::SelectObjectsResponse response;
  for (const pb::ObjectId& object : request.objects()) response.add_is_newer(IsNewerObject(core_.GetState(), object));
  co_return response;
}

Task<Result<pb::VerifyFilesResponse>> RecoveryService::VerifyFiles(const CallContext& context,
                                                                   const pb::VerifyFilesRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await ConfirmReconciling());
  FIRN_CO_RETURN_IF_ERROR(CheckMapVersion(request.map_version()));
  pb::VerifyFilesResponse response;
  pb::RecoveryCommand command;
  command.set_run_id(request.run_id());
  Reconcile& reconcile = *command.mutable_reconcile();
  if (request.has_chunks_after()) {
    ListChunks(ChunkId::FromProto(request.chunks_after()), response);
  } else if (request.has_deletions_after_key()) {
    ListDeletedFiles(request.deletions_after_key(), response);
  } else if (request.has_deleted_objects_after_fid()) {
    FIRN_CO_RETURN_IF_ERROR(co_await VerifyDeletedObjects(request.deleted_objects_after_fid(), response, reconcile));
  } else {
    FIRN_CO_RETURN_IF_ERROR(co_await VerifyObjects(ListFilesToVerify(request, response), reconcile));
  }
  if (reconcile.ByteSizeLong() > 0) FIRN_CO_RETURN_IF_ERROR(co_await Recover(context, command));
  co_return response;
}

// Asking about a synthetic copy would catalogue it, and only a purge can remove one.
std::vector<pb::Inode> RecoveryService::ListFilesToVerify(const pb::VerifyFilesRequest& request,
                                                          pb::VerifyFilesResponse& response) {
  const ShardState& state = core_.GetState();
  std::vector<pb::Inode> inodes;
  for (const Fid fid : request.purged_fids()) {
    std::optional<pb::Inode> inode = state.GetInode(fid);
    if (inode && IsSynthetic(inode->hsm().object())) inodes.push_back(*std::move(inode));
  }
  if (!request.has_objects_after_fid()) return inodes;
  state.Scan(MakeKey(Table::kInode, request.objects_after_fid(), uint8_t{0}), GetPrefixEnd(MakeKey(Table::kInode)),
             [&](std::string_view key, std::string_view value) {
               pb::Inode inode = DecodeInode(value);
               inode.mutable_attributes()->set_fid(GetKeyInteger(key, 0));
               const bool has_stored_object = inode.hsm().has_object() && !IsSynthetic(inode.hsm().object());
               if (has_stored_object || inode.attributes().action() != pb::ACTION_NONE)
                 inodes.push_back(std::move(inode));
               response.set_scanned_count(response.scanned_count() + 1);
               if (response.scanned_count() < kInodesPerScan && inodes.size() < kFilesPerEntry) return true;
               response.mutable_cursor()->set_fid(GetKeyInteger(key, 0));
               return false;
             });
  return inodes;
}

Task<Result<std::vector<pb::RecoveryCommand::ObjectCheck>>> RecoveryService::ConfirmObjects(
    std::vector<pb::ArchiveObject> objects) {
  const SharedMap map = core_.GetRouter().GetMapClient().GetSharedMap();
  const std::vector<NodeId> nodes = objects.empty() ? std::vector<NodeId>() : GetArchiveSources(*map);
  const std::unique_ptr<ArchiveClient> archive = ArchiveClient::Create(core_.GetNetwork(), core_.GetConfig());
  std::vector<Task<Result<std::vector<pb::CopyResult>>>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) calls.push_back(archive->ConfirmCopies(node, objects, kStorageNodeTimeout));
  const std::vector<Result<std::vector<pb::CopyResult>>> responses = co_await WhenAll(std::move(calls));
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!responses[index].ok()) co_return DescribeSilence(*map, nodes[index], responses[index].status());
  }
  std::vector<pb::RecoveryCommand::ObjectCheck> checks(objects.size());
  for (size_t index = 0; index < objects.size(); ++index) {
    ErrorCode error = pb::NOT_FOUND;
    for (const auto& response : responses) {
      const pb::CopyResult& copy = response->at(index);
      if (copy.code() == pb::OK) *checks[index].add_locations() = copy.location();
      if (copy.code() == pb::CORRUPTED) error = pb::CORRUPTED;
    }
    if (!checks[index].locations().empty()) continue;
    checks[index].set_error(error);
    for (size_t node_index = 0; node_index < nodes.size(); ++node_index) {
      if (IsCopyLost(responses[node_index]->at(index).code())) continue;
      co_return DescribeSilence(*map, nodes[node_index], Status(pb::UNAVAILABLE, "it cannot read a volume"));
    }
  }
  // The lost history may have purged an object on only some of its nodes.
  for (size_t node_index = 0; node_index < nodes.size(); ++node_index) {
    pb::ConfirmCopiesRequest request;
    request.set_removes_tombstones(true);
    for (size_t index = 0; index < objects.size(); ++index) {
      if (checks[index].error() == pb::OK && responses[node_index]->at(index).code() == pb::NOT_FOUND)
        *request.add_objects() = objects[index];
    }
    if (request.objects().empty()) continue;
    const Result<pb::CopyResults> response = co_await CallNode(core_.GetNetwork(), {nodes[node_index]},
                                                               methods::kConfirmCopies, request, kStorageNodeTimeout);
    if (!response.ok()) co_return DescribeSilence(*map, nodes[node_index], response.status());
  }
  co_return checks;
}

Task<Status> RecoveryService::VerifyDeletedObjects(Fid after_fid, pb::VerifyFilesResponse& response,
                                                   Reconcile& command) {
  std::vector<pb::ArchiveObject> objects;
  core_.GetState().Scan(GetPrefixEnd(MakeKey(Table::kDetachedObject, after_fid)),
                        GetPrefixEnd(MakeKey(Table::kDetachedObject)),
                        [&](std::string_view key, std::string_view value) {
                          auto record = ParseStored<pb::DetachedObject>(value);
                          if (record.has_object()) objects.push_back(std::move(*record.mutable_object()));
                          response.mutable_cursor()->set_fid(GetKeyInteger(key, 0));
                          return objects.size() < kFilesPerEntry;
                        });
  const auto checks = co_await ConfirmObjects(objects);
  FIRN_CO_RETURN_IF_ERROR(checks);
  for (size_t index = 0; index < objects.size(); ++index) {
    if ((*checks)[index].error() == pb::NOT_FOUND) {
      *command.add_purged_objects() = objects[index].id();
    } else if (hsm::FindDeletedObject(core_.GetState(), objects[index].id())) {
      response.set_deleted_file_count(response.deleted_file_count() + 1);
    }
    if (!HasMoved(objects[index], (*checks)[index])) continue;
    pb::ArchiveObject& moved = *command.add_moved_objects();
    *moved.mutable_id() = objects[index].id();
    *moved.mutable_locations() = (*checks)[index].locations();
  }
  co_return Status();
}

Task<Status> RecoveryService::VerifyObjects(std::vector<pb::Inode> inodes, Reconcile& command) {
  std::vector<pb::ArchiveObject> objects;
  for (const pb::Inode& inode : inodes) {
    if (inode.hsm().has_object()) objects.push_back(hsm::GetObject(inode));
  }
  const auto checks = co_await ConfirmObjects(std::move(objects));
  FIRN_CO_RETURN_IF_ERROR(checks);
  for (auto next_check = checks->begin(); const pb::Inode& inode : inodes) {
    pb::RecoveryCommand::ObjectCheck check =
        inode.hsm().has_object() ? *next_check++ : pb::RecoveryCommand::ObjectCheck();
    check.set_fid(inode.attributes().fid());
    if (check.error() != pb::OK || HasMoved(inode.hsm().object(), check) ||
        inode.attributes().action() != pb::ACTION_NONE)
      *command.add_object_checks() = std::move(check);
  }
  co_return Status();
}

void RecoveryService::ListChunks(ChunkId after, pb::VerifyFilesResponse& response) {
  core_.GetState().Scan(MakeKey(Table::kChunk, after, uint8_t{0}), GetPrefixEnd(MakeKey(Table::kChunk)),
                        [&](std::string_view key, std::string_view /*value*/) {
                          *response.add_chunks() =
                              ChunkId{GetKeyInteger(key, 0), GetKeyInteger(key, 1), GetKeyInteger(key, 2)}.ToProto();
                          return std::cmp_less(response.chunks_size(), kFilesPerEntry);
                        });
  if (!response.chunks().empty()) *response.mutable_cursor() = *response.chunks().rbegin();
}

void RecoveryService::ListDeletedFiles(const std::string& after_key, pb::VerifyFilesResponse& response) {
  const ShardState& state = core_.GetState();
  const std::string prefix = MakeKey(Table::kDeletion);
  state.Scan(std::max(after_key + '\0', prefix), GetPrefixEnd(prefix),
             [&](std::string_view key, std::string_view value) {
               const auto record = ParseStored<pb::DeletionRecord>(value);
               const pb::Attributes& attributes = record.inode().attributes();
               if (attributes.link_count() == 0 && record.successor() == 0 && record.inode().hsm().has_object() &&
                   hsm::FindDeletedObject(state, hsm::GetObject(record.inode()).id())) {
                 const pb::DeletionId id = DecodeDeletionKey(key);
                 pb::RecoveryFinding& finding = *response.add_deleted_files();
                 finding.set_kind(pb::RecoveryFinding::DELETED);
                 finding.set_fid(attributes.fid());
                 finding.set_uid(attributes.uid());
                 finding.set_size(attributes.size());
                 finding.set_parent(id.parent());
                 finding.set_name(id.name());
               }
               response.set_scanned_count(response.scanned_count() + 1);
               if (response.scanned_count() == kFilesPerEntry) response.set_last_deletion_key(key.data(), key.size());
               return response.last_deletion_key().empty();
             });
}

Task<Result<pb::ListFindingsResponse>> RecoveryService::ListFindings(const CallContext& /*context*/,
                                                                     const pb::ListFindingsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::ListFindingsResponse response;
  core_.GetState().Scan(MakeFindingKey(request.below_fid()) + '\0', GetPrefixEnd(MakeKey(Table::kFinding)),
                        [&](std::string_view /*key*/, std::string_view value) {
                          *response.add_findings() = ParseStored<pb::RecoveryFinding>(value);
                          return std::cmp_less(response.findings_size(), kFilesPerEntry);
                        });
  co_return response;
}

Task<Result<pb::FindNamesResponse>> RecoveryService::FindNames(const CallContext& /*context*/,
                                                               const pb::FindNamesRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::FindNamesResponse response;
  const std::string prefix = MakeKey(Table::kEntry);
  core_.GetState().Scan(std::max(request.cursor(), prefix), GetPrefixEnd(prefix), [&](auto key, auto value) {
    if (response.scanned_count() == kNamesPerScan || std::cmp_equal(response.file_names_size(), kFilesPerEntry)) {
      response.set_cursor(key.data(), key.size());
      return false;
    }
    response.set_scanned_count(response.scanned_count() + 1);
    const pb::DirectoryEntry entry = ShardState::DecodeEntry(key, value);
    const bool is_directory = entry.type() == S_IFDIR;
    if (is_directory ? !request.includes_directories() : !std::ranges::binary_search(request.fids(), entry.fid()))
      return true;
    pb::RecoveryName& name = is_directory ? *response.add_directory_names() : *response.add_file_names();
    name.set_parent(GetDirectoryFid(GetKeyInteger(key, 0)));
    name.set_name(entry.name());
    name.set_fid(entry.fid());
    return true;
  });
  co_return response;
}

Task<Result<pb::DescribeDirectoriesResponse>> RecoveryService::DescribeDirectories(
    const CallContext& /*context*/, const pb::DescribeDirectoriesRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("fids", request.fids_size()));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  if (!request.is_for_recovery()) FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());
  // A move across shards is acknowledged before this shard commits its intent.
  std::map<Fid, Fid> new_parents;
  for (const auto& [index, intent] : core_.GetIntents().GetIntents()) {
    for (const pb::Step& step : intent.steps()) {
      if (step.change_links().new_parent() != 0)
        new_parents[step.change_links().fid()] = step.change_links().new_parent();
    }
  }
  pb::DescribeDirectoriesResponse response;
  std::set<Fid> visited_fids;
  for (Fid fid : request.fids()) {
    // The caller asks again for the ancestors that are missing.
    for (int level = 0; level < kMaxDescribedLevels; ++level) {
      if (GetShard(fid) != core_.GetShardId() || !visited_fids.insert(fid).second) break;
      const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(fid);
      if (!inode || !S_ISDIR(inode->attributes().mode())) break;
      auto& directory = *response.add_directories();
      directory.set_fid(fid);
      if (const auto hash = ComputeRestrictionHash(inode->attributes())) {
        directory.set_restriction_hash(*hash);
        CopyPermissions(inode->attributes(), *directory.mutable_permissions());
      }
      if (fid == kRootFid) break;
      if (new_parents.contains(fid)) directory.add_parents(new_parents.at(fid));
      directory.add_parents(fid = inode->attributes().parent());
    }
  }
  co_return response;
}

}  // namespace firn::meta
