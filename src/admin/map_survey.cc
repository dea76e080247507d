#include "admin/map_survey.h"

#include <map>

#include "cluster/map_client.h"
#include "cluster/map_methods.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr Duration kSurveyTimeout = 30s;
constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;

std::map<NodeId, std::string> ListStorageNodeNames(const pb::ClusterMap& map, const ClusterConfig& config) {
  std::map<NodeId, std::string> names;
  for (const NodeId node : GetStorageNodes(map)) names[node] = FindNode(map, node)->name();
  for (const NodeConfig& node : config.nodes) {
    if ((node.role == kDataRole || node.role == kArchiveRole) && FindNode(map, node.id) == nullptr)
      names[node.id] = node.name;
  }
  return names;
}

Task<Status> FetchNodeMap(Network& network, NodeId node, std::string name, uint64_t min_version) {
  auto response = co_await CallNode(network, {node, 0}, methods::kGetClusterMap, {}, kAnswerTimeout);
  if (!response.ok()) {
    co_return Status(pb::UNAVAILABLE, fmt::format("{} does not answer: {}. Start it, on an empty directory if need be",
                                                  name, response.status().ToString()));
  }
  if (response->map().version() < min_version)
    co_return Status(pb::UNAVAILABLE, fmt::format("{} lacks version {} of the cluster map", name, min_version));
  AdoptMap(network, *response);
  co_return Status();
}

Task<Status> SurveyStorageNodes(Network& network, const ClusterConfig& config, uint64_t min_version) {
  MapClient maps(network, config);
  for (const TimePoint deadline = GetNow() + kSurveyTimeout;;) {
    co_await maps.FetchLatestMap();
    const auto names = ListStorageNodeNames(maps.GetMap(), config);
    std::vector<Task<Status>> calls;
    calls.reserve(names.size());
    for (const auto& [node, name] : names) calls.push_back(FetchNodeMap(network, node, name, min_version));
    const std::vector<Status> statuses = co_await WhenAll(std::move(calls));
    if (names != ListStorageNodeNames(maps.GetMap(), config)) continue;
    const auto failure = std::ranges::find_if_not(statuses, &Status::ok);
    if (failure == statuses.end()) co_return Status();
    if (GetNow() >= deadline) co_return *failure;
    co_await Sleep(kRetryDelay);
  }
}

}  // namespace

Task<Status> FindNewestMap(Network& network, const ClusterConfig& config) {
  FIRN_CO_RETURN_IF_ERROR(co_await SurveyStorageNodes(network, config, 0));
  const SharedMap map = network.GetClusterMap();
  std::vector<Task<Result<pb::Empty>>> calls;
  for (const NodeId node : GetNodesWithRole(*map, kMetaRole))
    calls.push_back(CallNode(network, {node}, methods::kAdoptClusterMap, *map, kAnswerTimeout));
  co_await WhenAll(std::move(calls));  // A node that is down fetches the map when it starts.
  co_return Status();
}

Task<Status> WaitUntilStorageNodesHaveMap(Network& network, const ClusterConfig& config) {
  return SurveyStorageNodes(network, config, network.GetClusterMap()->version());
}

}  // namespace firn
