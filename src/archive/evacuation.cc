#include "archive/evacuation.h"

#include "archive/object_scan.h"
#include "common/checksum.h"
#include "common/coding.h"

namespace firn {
namespace {

// An archive that the scheduler aborts may still complete with a copy on the leaving node. A later one is found by the
// periodic inventory comparison, and its file is not released without two copies on other nodes.
constexpr Duration kCompletionDelay = 3s;
constexpr Duration kMinPassPause = 1s;  // The pause is also at least as long as the last pass.

}  // namespace

std::optional<NodeId> FindReplacedNode(const pb::ClusterMap& map, const pb::ArchiveObject& object, NodeId node,
                                       const std::set<NodeId>& full_nodes) {
  if (map.archive_placement_version() == 0) return std::nullopt;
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
  // It was archived while the cluster had one archive node. An import gets its second copy at its first restore.
  if (object.locations_size() == 1 && object.id().action_id() != 0 && !holders.empty() && !candidates.empty()) {
    return choose_target(object.locations(0)) == node ? std::optional<NodeId>(0) : std::nullopt;
  }
  for (const pb::ArchiveLocation& location : object.locations()) {
    if (Contains(map.archive_nodes(), location.node()) || candidates.empty()) continue;
    const NodeId target = choose_target(location);
    if (target == node) return location.node();
    std::erase(candidates, target);
    holders.push_back(target);
  }
  return std::nullopt;
}

Evacuator::Evacuator(ShardRouter& router, CopyRepairer& repairer) : router_(router), repairer_(repairer) {
  tasks_.Spawn(RunPasses());
}

Task<> Evacuator::FillHeartbeat(pb::Heartbeat& heartbeat) {
  heartbeat.set_settled_placement_version(settled_version_);
  co_return;
}

Task<> Evacuator::RunPasses() {
  for (uint64_t awaited_version = 0;;) {
    const SharedMap map = router_.GetMapClient().GetSharedMap();
    const uint64_t version = map->archive_placement_version();
    if (map->leaving_archive_nodes().empty() || settled_version_ == version) {
      co_await router_.GetMapClient().WaitForNewerMap(map->version());
      continue;
    }
    if (std::exchange(awaited_version, version) != version) co_await Sleep(kCompletionDelay);
    const TimePoint start = GetNow();
    co_await repairer_.RefreshFullNodes();
    bool is_complete = true;
    for (ShardId shard = kFirstShard; shard <= router_.GetMap().open_shard_count(); ++shard) {
      if (!co_await EvacuateShard(shard)) is_complete = false;
    }
    if (is_complete) settled_version_ = version;
    co_await Sleep(std::max(kMinPassPause, GetNow() - start));
  }
}

Task<bool> Evacuator::EvacuateShard(ShardId shard) {
  const auto is_in_use = [this](NodeId node) { return Contains(router_.GetMap().archive_nodes(), node); };
  bool is_complete = true;
  co_await ScanObjects(router_, shard, [&](const pb::ListObjectsResponse& page) {
    for (const pb::ArchiveObject& object : page.objects()) {
      if (std::ranges::all_of(object.locations(), is_in_use, &pb::ArchiveLocation::node)) continue;
      is_complete = false;
      repairer_.CheckObject(object);
    }
    return repairer_.WaitForCapacity();
  });
  co_return is_complete;
}

}  // namespace firn
