#include "cli/node_list.h"

#include <iostream>

#include <fmt/format.h>

#include "admin/status.h"
#include "admin/stop_safety.h"
#include "cluster/config_file.h"

namespace firn {
namespace {

Json FormatNode(const pb::ClusterMap& map, const std::vector<pb::NodeReport>& reports, const pb::MapNode& node) {
  const auto report = std::ranges::find(reports, node.id(), &pb::NodeReport::id);
  const Status stop = CheckSafeToStop(map, reports, {node.id()});
  Json object = {{"id", node.id()},
                 {"name", node.name()},
                 {"role", GetRoleName(static_cast<Role>(node.role()))},
                 {"address", node.address()},
                 {"domain", node.domain()},
                 {"state", DescribeNodeState(map, node)},
                 {"reachable", report == reports.end() ? Json() : Json(!report->has_error())},
                 {"safe_to_stop", stop.ok()},
                 {"stop_reason", stop.message()}};
  if (node.role() != kMetaRole) return object;
  object.update({{"shards", Json::array()}, {"led_shards", Json::array()}, {"preferred_shards", Json::array()}});
  for (ShardId shard = kFirstShard; shard <= GetShardCount(map); ++shard) {
    const std::vector<NodeId> hosts = GetGroupHosts(map, shard);
    if (!Contains(hosts, node.id())) continue;
    object["shards"].push_back(shard);
    if (FindShardLeader(reports, shard) == node.id()) object["led_shards"].push_back(shard);
    if (hosts.front() == node.id()) object["preferred_shards"].push_back(shard);
  }
  object["holds_map"] = Contains(GetGroupHosts(map, kMapGroup), node.id());
  return object;
}

std::string JoinNames(const pb::ClusterMap& map, const auto& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (NodeId node : nodes) names.push_back(FindNode(map, node)->name());
  return fmt::to_string(fmt::join(names, ", "));
}

std::vector<std::string> DescribeMoves(const pb::ClusterMap& map) {
  std::vector<std::string> moves;
  for (int id = 0; id < map.groups_size(); ++id) {
    const pb::GroupPlacement& group = map.groups(id);
    if (!group.is_changing()) continue;
    std::vector<NodeId> voters(group.voters().begin(), group.voters().end());
    std::erase(voters, group.pending_source());
    if (group.pending_target() != 0) voters.push_back(group.pending_target());
    moves.push_back(fmt::format("{} moves to {}", id == kMapGroup ? "the cluster map" : fmt::format("shard {}", id),
                                JoinNames(map, voters)));
  }
  if (map.open_shard_count() < GetShardCount(map)) {
    moves.push_back(fmt::format("shard {} waits for its first leader", map.open_shard_count() + 1));
  }
  if (map.chunk_placements_size() > 1) {
    moves.push_back("chunks move to " + JoinNames(map, map.chunk_placements().rbegin()->nodes()));
  }
  if (!map.leaving_archive_nodes().empty()) {
    moves.push_back("archive copies move off " + JoinNames(map, map.leaving_archive_nodes()));
  }
  return moves;
}

}  // namespace

std::string_view DescribeNodeState(const pb::ClusterMap& map, const pb::MapNode& node) {
  if (node.state() == pb::NODE_REMOVED) return "removed";
  if (node.state() == pb::NODE_DRAINING) return HoldsData(map, node.id()) ? "draining" : "drained";
  return node.role() == kMoverRole || HoldsData(map, node.id()) ? "active" : "unused";
}

Json FormatNodeList(const pb::ClusterMap& map, const std::vector<pb::NodeReport>& reports) {
  Json nodes = Json::array();
  for (const pb::MapNode& node : map.nodes()) nodes.push_back(FormatNode(map, reports, node));
  return {
      {"version", map.version()}, {"shard_count", GetShardCount(map)}, {"moves", DescribeMoves(map)}, {"nodes", nodes}};
}

void PrintNodeList(const Json& list) {
  std::vector<std::vector<std::string>> rows = {
      {"NAME", "ROLE", "ADDRESS", "DOMAIN", "STATE", "ANSWERS", "SHARDS", "LEADS", "SAFE TO STOP"}};
  for (const Json& node : list["nodes"]) {
    if (node["state"] == "removed") continue;
    const auto count = [&node](const char* key) { return node.contains(key) ? std::to_string(node[key].size()) : ""; };
    const char* answers = node["reachable"] == true ? "yes" : "no";
    rows.push_back({node["name"], node["role"], node["address"], node["domain"], node["state"],
                    node["reachable"].is_null() ? "" : answers, count("shards"), count("led_shards"),
                    node["safe_to_stop"] == true ? "yes" : "no: " + node["stop_reason"].get<std::string>()});
  }
  PrintTable(rows);
  for (const Json& move : list["moves"]) std::cout << "In progress: " << move.get<std::string>() << '\n';
}

}  // namespace firn
