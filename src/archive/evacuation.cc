#include "archive/evacuation.h"

#include "archive/imported_volume.h"
#include "archive/object_scan.h"
#include "archive/redundancy.h"
#include "common/checksum.h"
#include "common/coding.h"

namespace firn {
namespace {

// An archive that the scheduler aborts may still complete with a copy on the leaving node. A later one is found by the
// periodic inventory comparison, and its file is not released without two copies on other nodes.
constexpr Duration kCompletionDelay = 3s;
constexpr Duration kMinPassPause = 1s;  // The pause is also at least as long as the last pass.
constexpr int kMaxSampleSize = 10;

}  // namespace

std::optional<NodeId> FindReplacedNode(const pb::ClusterMap& map, const pb::ArchiveObject& object, NodeId node,
                                       const std::set<NodeId>& full_nodes, bool retires_imports) {
  std::vector<NodeId> candidates(map.archive_nodes().begin(), map.archive_nodes().end());
  std::vector<NodeId> holders;
  for (const pb::ArchiveLocation& location : object.locations()) {
    if (std::erase(candidates, location.node()) > 0) holders.push_back(location.node());
  }
  const auto choose_target = [&](const pb::ArchiveLocation& source) {
    std::string volume;
    AppendBigEndian(volume, source.volume());
    return std::ranges::max(candidates, {}, [&](NodeId other) {
      return std::tuple(CountDomainConflicts(map, other, holders) == 0, !full_nodes.contains(other),
                        ComputeHash(volume, other));
    });
  };
  const RedundancyFault fault = FindRedundancyFault(map, object, retires_imports);
  if (fault == RedundancyFault::kSharedDomain) {
    // An imported location stays if possible, because its bytes are the original.
    const pb::ArchiveLocation& location = object.locations(IsImportedVolume(object.locations(0).volume()) ? 1 : 0);
    return choose_target(location) == node ? std::optional(location.node()) : std::nullopt;
  }
  // The initial map may lack nodes that were added later.
  if (fault == RedundancyFault::kNone && map.archive_placement_version() == 0) return std::nullopt;
  const bool is_sole_copy_leaving = object.locations_size() == 1 && holders.empty() && candidates.size() > 1;
  if (fault == RedundancyFault::kSingleCopy || is_sole_copy_leaving)
    return choose_target(object.locations(0)) == node ? std::optional<NodeId>(0) : std::nullopt;
  for (const pb::ArchiveLocation& location : object.locations()) {
    if (Contains(map.archive_nodes(), location.node()) || candidates.empty()) continue;
    const NodeId target = choose_target(location);
    if (target == node) return location.node();
    std::erase(candidates, target);
    holders.push_back(target);
  }
  return std::nullopt;
}

Evacuator::Evacuator(ShardRouter& router, CopyTransfer& transfer, CopyRepairer& repairer, MarkCopier copy_marks)
    : router_(router), transfer_(transfer), repairer_(repairer), copy_marks_(std::move(copy_marks)) {
  tasks_.Spawn(RunPasses());
}

Task<> Evacuator::FillHeartbeat(pb::Heartbeat& heartbeat) {
  heartbeat.set_settled_placement_version(settled_version_);
  co_return;
}

void Evacuator::FillStatus(pb::ArchiveNodeStatus& status) const {
  status.mutable_stranded_objects()->insert(stranded_objects_.begin(), stranded_objects_.end());
}

Task<std::set<NodeId>> Evacuator::FindSilentNodes(SharedMap map) {
  std::set<NodeId> nodes;
  for (const NodeId node : map->leaving_archive_nodes()) {
    if (!(co_await transfer_.GetNodeStatus(node)).ok()) nodes.insert(node);
  }
  co_return nodes;
}

void Evacuator::RecordIfStranded(const pb::ArchiveObject& object, Pass& pass) const {
  const auto is_silent = [&pass](NodeId node) { return pass.silent_nodes.contains(node); };
  if (!std::ranges::all_of(object.locations(), is_silent, &pb::ArchiveLocation::node) &&
      !repairer_.IsLost(ObjectId::FromProto(object.id()))) {
    return;
  }
  for (const pb::ArchiveLocation& location : object.locations()) {
    pb::ObjectSample& sample = pass.stranded_objects[location.node()];
    sample.set_count(sample.count() + 1);
    if (sample.fids_size() < kMaxSampleSize) sample.add_fids(object.id().fid());
  }
}

Task<> Evacuator::RunPasses() {
  for (uint64_t awaited_version = 0;;) {
    const SharedMap map = router_.GetMapClient().GetSharedMap();
    const uint64_t version = map->archive_placement_version();
    if (map->leaving_archive_nodes().empty() || settled_version_ == version) {
      stranded_objects_.clear();
      co_await router_.GetMapClient().WaitForNewerMap(map->version());
      continue;
    }
    if (std::exchange(awaited_version, version) != version) co_await Sleep(kCompletionDelay);
    const TimePoint start = GetNow();
    co_await repairer_.RefreshFullNodes();
    Pass pass{.silent_nodes = co_await FindSilentNodes(map)};
    bool is_complete = true;
    for (ShardId shard = kFirstShard; shard <= router_.GetMap().open_shard_count(); ++shard) {
      if (!co_await EvacuateShard(shard, pass)) is_complete = false;
    }
    for (const NodeId node : map->leaving_archive_nodes()) {
      if (is_complete && !pass.silent_nodes.contains(node)) is_complete = (co_await copy_marks_(node)).ok();
    }
    stranded_objects_ = std::move(pass.stranded_objects);
    if (is_complete) settled_version_ = version;
    co_await Sleep(std::max(kMinPassPause, GetNow() - start));
  }
}

Task<bool> Evacuator::EvacuateShard(ShardId shard, Pass& pass) {
  const auto is_in_use = [this](NodeId node) { return Contains(router_.GetMap().archive_nodes(), node); };
  bool is_complete = true;
  co_await ScanObjects(router_, shard, [&](const pb::ListObjectsResponse& page) {
    for (const pb::ArchiveObject& object : page.objects()) {
      if (std::ranges::all_of(object.locations(), is_in_use, &pb::ArchiveLocation::node)) {
        // The leaving node may have been the one to add its second copy.
        if (object.locations_size() == 1) repairer_.CheckObject(object);
        continue;
      }
      is_complete = false;
      RecordIfStranded(object, pass);
      repairer_.CheckObject(object);
    }
    return repairer_.WaitForCapacity();
  });
  co_return is_complete;
}

}  // namespace firn
