#include "meta/membership/level_planner.h"

#include <spdlog/spdlog.h>

namespace firn::meta {

pb::UpgradeStatus AssessLevels(const pb::ClusterMap& map, const ClusterHealth& health,
                               const std::vector<Result<pb::ClientList>>& shard_clients) {
  pb::UpgradeStatus status;
  FeatureLevel common_level = GetHighestFeatureLevel();
  for (const pb::MapNode& node : map.nodes()) {
    if (node.state() == pb::NODE_REMOVED) continue;
    pb::UpgradeStatus::Node& entry = *status.add_nodes();
    entry.set_name(node.name());
    entry.set_role(node.role());
    if (const pb::Heartbeat* heartbeat = health.FindHeartbeat(node.id()))
      entry.set_highest_feature_level(heartbeat->highest_feature_level());
    common_level = std::min(common_level, entry.highest_feature_level());
  }
  std::set<uint64_t> client_ids;
  for (size_t index = 0; index < shard_clients.size(); ++index) {
    if (!shard_clients[index].ok()) {
      status.add_silent_shards(kFirstShard + index);
      common_level = 0;
      continue;
    }
    for (const pb::ClientList::Client& client : shard_clients[index]->clients()) {
      if (client_ids.insert(client.id()).second) *status.add_clients() = client;
      common_level = std::min(common_level, client.highest_feature_level());
    }
  }
  std::ranges::sort(*status.mutable_clients(), {}, &pb::ClientList::Client::name);
  status.set_feature_level(GetFeatureLevel(map));
  status.set_required_feature_level(GetRequiredFeatureLevel(map));
  status.set_highest_common_level(std::max(common_level, GetRequiredFeatureLevel(map)));
  return status;
}

void PlanFeatureLevel(const ClusterHealth& health, pb::ClusterMap& map) {
  const FeatureLevel level = GetRequiredFeatureLevel(map);
  const auto refuses_older_programs = [&](const pb::MapNode& node) {
    const pb::Heartbeat* heartbeat = health.FindHeartbeat(node.id());
    return node.state() == pb::NODE_REMOVED || (heartbeat != nullptr && heartbeat->map_version() + 1 >= map.version());
  };
  if (level == GetFeatureLevel(map) || !std::ranges::all_of(map.nodes(), refuses_older_programs)) return;
  spdlog::info("activating feature level {}", level);
  map.set_feature_level(level);
}

}  // namespace firn::meta
