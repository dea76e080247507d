#include "meta/coordinator/object_service.h"

#include <algorithm>

#include "cluster/cluster_map.h"
#include "io/task_scope.h"
#include "meta/batch_size.h"
#include "meta/coordinator/execute.h"
#include "meta/hsm/degraded_release.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/records.h"
#include "meta/state/archive_state.h"
#include "meta/state/inode_encoding.h"

namespace firn::meta::hsm {
namespace {

constexpr Duration kConfirmTimeout = 2s;
// A silent node delays an archive request by this long. A leadership transfer repeats that, and both stay below 2 s.
constexpr Duration kArchiveConfirmTimeout = 900ms;
constexpr Duration kMaxBackendWait = 6s;  // Leaves a release the time for its other steps within kRequestTimeout.
constexpr Duration kPendingAnswerPause = 50ms;
// A repeat that travels longer than the first request must still accept the answer that this one has asked for.
constexpr Duration kMaxDeliveryJitter = 100ms;
constexpr Duration kProbeInterval = 500ms;
constexpr int kInodesPerPage = 512;  // A page blocks the shard for about a millisecond.
constexpr int kMaxRelocationsPerEntry = 128;

using CopyResults = Result<std::vector<pb::CopyResult>>;

// Whether enough nodes have confirmed the object at `index` of the request.
ErrorCode EvaluateCopies(const std::vector<CopyResults>& node_results, size_t index, size_t required_copy_count) {
  size_t confirmed_count = 0;
  size_t unknown_count = 0;
  for (const CopyResults& results : node_results) {
    const ErrorCode code = results.ok() && index < results->size() ? (*results)[index].code() : pb::UNAVAILABLE;
    if (code == pb::OK) {
      ++confirmed_count;
    } else if (!IsCopyLost(code)) {
      ++unknown_count;
    }
  }
  if (confirmed_count >= required_copy_count) return pb::OK;
  return confirmed_count + unknown_count >= required_copy_count ? pb::UNAVAILABLE : pb::NOT_ARCHIVED;
}

// `node_results` are those of `nodes`.
bool IsDegradedReleaseConfirmed(const pb::ClusterMap& map, const pb::ArchiveObject& object, size_t index,
                                const std::vector<NodeId>& nodes, const std::vector<CopyResults>& node_results) {
  std::set<NodeId> silent_nodes;
  std::set<NodeId> confirming_nodes;
  for (auto results = node_results.begin(); const NodeId node : nodes) {
    if (!results->ok()) silent_nodes.insert(node);
    if (results->ok() && index < (*results)->size() && (**results)[index].code() == pb::OK)
      confirming_nodes.insert(node);
    ++results;
  }
  return confirming_nodes.contains(FindDegradedReleaseNode(map, object, silent_nodes));
}

}  // namespace

Task<std::vector<pb::ReleaseCheck>> ObjectService::ConfirmCopies(std::vector<Fid> fids, size_t required_copy_count) {
  std::vector<pb::ReleaseCheck> checks(fids.size());
  std::vector<pb::ArchiveObject> objects;
  std::vector<pb::ReleaseCheck*> object_checks;
  for (size_t index = 0; index < fids.size(); ++index) {
    checks[index].set_error(pb::NOT_ARCHIVED);
    const std::optional<pb::Inode> inode = context_.GetState().GetInode(fids[index]);
    if (!inode || !IsArchivedAndClean(*inode)) continue;
    if (inode->attributes().is_released() && inode->extent_count() == 0) continue;
    objects.push_back(GetObject(*inode));
    object_checks.push_back(&checks[index]);
  }
  if (objects.empty()) co_return checks;

  const std::vector<NodeId> nodes = GetArchiveSources(context_.GetRouter().GetMap());
  const std::vector<CopyResults> node_results =
      co_await QueryNodes(objects, kConfirmTimeout, /*requires_new_answers=*/true);
  required_copy_count = std::max<size_t>(1, std::min(required_copy_count, node_results.size()));
  pb::HsmCommand command;
  for (size_t index = 0; index < objects.size(); ++index) {
    pb::ReleaseCheck& check = *object_checks[index];
    check.set_error(EvaluateCopies(node_results, index, required_copy_count));
    if (check.error() == pb::UNAVAILABLE &&
        IsDegradedReleaseConfirmed(context_.GetRouter().GetMap(), objects[index], index, nodes, node_results)) {
      check.set_error(pb::OK);
    }
    if (EvaluateCopies(node_results, index, 1) == pb::NOT_ARCHIVED) {
      *command.mutable_forget_objects()->add_objects() = objects[index].id();
    } else if (check.error() != pb::UNAVAILABLE) {
      *check.mutable_confirmed_object() = objects[index].id();  // With NOT_ARCHIVED, this means that a rebuild is due.
    }
  }
  // After a failure, the next release finds the same objects.
  if (command.has_forget_objects()) std::ignore = co_await ExecuteCommand(context_, std::move(command));
  co_return checks;
}

Task<std::vector<pb::ReleaseCheck>> ObjectService::ConfirmAnyCopy(std::vector<Fid> fids) {
  std::vector<pb::ReleaseCheck> checks(fids.size());
  std::vector<pb::ArchiveObject> objects;
  std::vector<pb::ReleaseCheck*> object_checks;
  for (size_t index = 0; index < fids.size(); ++index) {
    const std::optional<pb::Inode> inode = context_.GetState().GetInode(fids[index]);
    if (!inode || !IsArchivedAndClean(*inode)) continue;
    objects.push_back(GetObject(*inode));
    object_checks.push_back(&checks[index]);
  }
  if (objects.empty()) co_return checks;

  const std::vector<CopyResults> node_results =
      co_await QueryNodes(objects, kArchiveConfirmTimeout, /*requires_new_answers=*/false);
  pb::HsmCommand command;
  for (size_t index = 0; index < objects.size(); ++index) {
    const ErrorCode error = EvaluateCopies(node_results, index, 1);
    if (error == pb::OK) continue;
    object_checks[index]->set_error(error == pb::NOT_ARCHIVED ? pb::IO_ERROR : error);
    *object_checks[index]->mutable_confirmed_object() = objects[index].id();
    if (error == pb::NOT_ARCHIVED) *command.mutable_forget_objects()->add_objects() = objects[index].id();
  }
  // A released file keeps its object. So does any file after a failure here, and its request then fails.
  if (command.has_forget_objects()) std::ignore = co_await ExecuteCommand(context_, std::move(command));
  co_return checks;
}

Task<std::vector<CopyResults>> ObjectService::QueryNodes(const std::vector<pb::ArchiveObject>& objects,
                                                         Duration timeout, bool requires_new_answers) {
  std::vector<Task<CopyResults>> calls;
  for (NodeId node : GetArchiveSources(context_.GetRouter().GetMap()))
    calls.push_back(QueryNode(node, objects, timeout, requires_new_answers));
  return WhenAll(std::move(calls));
}

// A silent node does not delay the confirmation of objects that do not name it, or that may be released without it.
Task<CopyResults> ObjectService::QueryNode(NodeId node, std::vector<pb::ArchiveObject> objects, Duration timeout,
                                           bool requires_new_answers) {
  const auto names_node = [node](const pb::ArchiveObject& object) {
    return std::ranges::count(object.locations(), node, &pb::ArchiveLocation::node) > 0;
  };
  const bool is_optional = context_.GetRouter().GetMap().maintenance().allows_degraded_release();
  if (silent_nodes_.contains(node) && (is_optional || std::ranges::none_of(objects, names_node)))
    co_return pb::UNAVAILABLE;
  // A node with a back end answers within a fraction of a second, and then says which answers it still waits for.
  const TimePoint start_time = GetNow();
  for (Duration age = 0s;; age = GetNow() - start_time + kMaxDeliveryJitter) {
    CopyResults results = co_await archive_.ConfirmCopies(node, objects, timeout,
                                                          requires_new_answers ? std::optional(age) : std::nullopt);
    if (!results.ok()) {
      silent_nodes_.insert(node);
      StartProbe(node);
    }
    if (!results.ok() || !requires_new_answers || GetNow() >= start_time + kMaxBackendWait ||
        std::ranges::none_of(*results, &pb::CopyResult::is_pending))
      co_return results;
    co_await Sleep(kPendingAnswerPause);
  }
}

void ObjectService::StartProbe(NodeId node) {
  if (probed_nodes_.insert(node).second) probes_.Spawn(ProbeNode(node));
}

// Ends when `node` answers or is removed.
Task<> ObjectService::ProbeNode(NodeId node) {
  while (true) {
    co_await Sleep(kProbeInterval);
    const pb::MapNode* entry = FindNode(context_.GetRouter().GetMap(), node);
    if (entry == nullptr || entry->state() == pb::NODE_REMOVED) break;
    if ((co_await archive_.ConfirmCopies(node, {}, kConfirmTimeout)).ok()) break;
    silent_nodes_.insert(node);
  }
  silent_nodes_.erase(node);
  probed_nodes_.erase(node);
}

Task<Result<pb::ListObjectsResponse>> ObjectService::ListObjects(const pb::ListObjectsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  pb::ListObjectsResponse response;
  if (request.max_fid() != 0 && request.max_fid() <= request.after_fid()) co_return response;
  response.set_last_fid(request.max_fid());
  int inode_count = 0;
  const std::string end =
      GetPrefixEnd(request.max_fid() == 0 ? MakeKey(Table::kInode) : MakeKey(Table::kInode, request.max_fid()));
  context_.GetState().Scan(MakeKey(Table::kInode, request.after_fid()) + '\0', end,
                           [&](std::string_view key, std::string_view value) {
                             pb::Inode inode = DecodeInode(value);
                             inode.mutable_attributes()->set_fid(GetKeyInteger(key, 0));
                             if (inode.hsm().has_object() && inode.hsm().object().id().fid() == 0) {
                               *response.add_objects() = GetObject(inode);
                             }
                             if (++inode_count < kInodesPerPage) return true;
                             response.set_last_fid(inode.attributes().fid());
                             return false;
                           });
  MergeDetachedObjects(context_.GetState(), request.after_fid(), kInodesPerPage, response);
  if (response.last_fid() == request.max_fid()) response.clear_last_fid();
  response.set_scanned_count(inode_count);
  co_return response;
}

Task<Result<pb::CheckObjectsResponse>> ObjectService::CheckObjects(const pb::CheckObjectsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("objects", request.objects_size()));
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  pb::CheckObjectsResponse response;
  *response.mutable_position() = context_.GetState().header().history().position();
  for (const pb::ObjectId& object : request.objects()) {
    // A verdict of garbage for another shard's object would destroy it.
    if (GetShard(object.fid()) != context_.GetState().shard()) {
      co_return Status(pb::INVALID_ARGUMENT,
                       fmt::format("fid {:#x} is not on shard {}", object.fid(), context_.GetState().shard()));
    }
    response.add_verdicts(GetVerdict(object));
  }
  const auto read_garbage = [&] {
    for (int index = 0; index < request.objects_size(); ++index) {
      if (response.verdicts(index) == pb::VERDICT_GARBAGE) GetVerdict(request.objects(index));
    }
  };
  co_await context_.ConfirmReads(read_garbage);
  co_return response;
}

Task<Result<pb::Empty>> ObjectService::RelocateObjects(NodeId caller, const pb::RelocateObjectsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("relocations", request.relocations_size()));
  for (const auto& relocation : request.relocations()) {
    if (relocation.location().node() == caller) continue;
    co_return Status(pb::NOT_PERMITTED,
                     fmt::format("node {} cannot relocate a copy on node {}", caller, relocation.location().node()));
  }
  for (int begin = 0; begin < request.relocations_size(); begin += kMaxRelocationsPerEntry) {
    const int end = std::min(request.relocations_size(), begin + kMaxRelocationsPerEntry);
    pb::HsmCommand command;
    command.mutable_relocate()->mutable_relocations()->Add(request.relocations().begin() + begin,
                                                           request.relocations().begin() + end);
    FIRN_CO_RETURN_IF_ERROR(co_await ExecuteCommand(context_, std::move(command)));
  }
  co_return pb::Empty();
}

Task<Result<pb::Empty>> ObjectService::ReportLostChunks(const pb::ReportLostChunksRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("chunks", request.chunks_size()));
  std::vector<Fid> fids;
  for (const pb::ChunkId& chunk : request.chunks()) fids.push_back(chunk.fid());
  // The release also drops the file's intact chunks, so the archive must still have a copy.
  const std::vector<pb::ReleaseCheck> checks = co_await ConfirmCopies(std::move(fids), 1);
  pb::HsmCommand command;
  for (int index = 0; index < request.chunks_size(); ++index) {
    if (checks[index].error() != pb::OK) continue;
    pb::LostChunkList::Item& item = *command.mutable_release_lost_files()->add_items();
    *item.mutable_chunk() = request.chunks(index);
    *item.mutable_confirmed_object() = checks[index].confirmed_object();
  }
  if (command.has_release_lost_files()) FIRN_CO_RETURN_IF_ERROR(co_await ExecuteCommand(context_, std::move(command)));
  if (std::ranges::count(checks, pb::UNAVAILABLE, &pb::ReleaseCheck::error) > 0) {
    co_return Status(pb::UNAVAILABLE, "no archive node has confirmed a copy of the damaged file");
  }
  co_return pb::Empty();
}

pb::Verdict ObjectService::GetVerdict(const pb::ObjectId& object) const {
  const ShardState& state = context_.GetState();
  if (FindObjectOwner(state, object)) return pb::VERDICT_LIVE;
  if (context_.IsDisputed()) return pb::VERDICT_PENDING;
  return IsAttemptRunning(state, object) || HasPurgeRecord(state, object) ? pb::VERDICT_PENDING : pb::VERDICT_GARBAGE;
}

}  // namespace firn::meta::hsm
