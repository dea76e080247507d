#include "cluster/map_client.h"

#include <spdlog/spdlog.h>

#include "cluster/map_methods.h"

namespace firn {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kStragglerTimeout = 200ms;  // From the first answer of a survey.
constexpr size_t kRefreshSourceCount = 3;
// Thousands of clients may refresh at once, during a failover.
constexpr Duration kMinRefreshInterval = 500ms;
constexpr Duration kFollowInterval = 5s;
constexpr Duration kIdleTimeout = kLongPollDuration * 3 / 2;  // Above the poll interval of a small cluster.

}  // namespace

void AdoptMap(Network& network, SharedMap map) {
  if (network.GetClusterMap() != nullptr && map->version() <= network.GetClusterMap()->version()) return;
  if (const Status status = CheckMapFormat(*map); !status.ok()) return spdlog::error("{}", status.message());
  network.SetClusterMap(std::move(map));
}

void AdoptMap(Network& network, pb::GetClusterMapResponse& response) {
  if (response.has_map()) AdoptMap(network, SharedMap(response.release_map()));
}

MapClient::MapClient(Network& network, const ClusterConfig& config) : network_(network) {
  if (network.GetClusterMap() == nullptr) AdoptMap(network, std::make_shared<pb::ClusterMap>(MakeInitialMap(config)));
  for (const NodeConfig& node : config.nodes) {
    if (node.role != kMoverRole) configured_servers_.push_back(node.id);
  }
}

Task<bool> MapClient::WaitForNewerMap(uint64_t version, TimePoint deadline) {
  while (GetMap().version() <= version) {
    if (!co_await network_.WaitForClusterMap(deadline)) co_return false;
  }
  co_return true;
}

std::vector<NodeId> MapClient::ListSources() const {
  std::vector<NodeId> sources = GetServers(GetMap());
  std::ranges::copy_if(configured_servers_, std::back_inserter(sources),
                       [this](NodeId node) { return FindNode(GetMap(), node) == nullptr; });
  return sources;
}

Task<Result<bool>> MapClient::AskNode(NodeId node) {
  pb::GetClusterMapRequest request;
  request.set_known_version(GetMap().version());
  auto response = co_await CallNode(network_, {node, 0}, methods::kGetClusterMap, request, kAnswerTimeout);
  FIRN_CO_RETURN_IF_ERROR(response);
  AdoptMap(network_, *response);
  co_return response->is_latest();
}

Task<> MapClient::AskInSurvey(NodeId node, Survey& survey) {
  const Result<bool> is_latest = co_await AskNode(node);
  if (is_latest.ok()) {
    survey.is_latest |= *is_latest;
    survey.deadline = std::min(survey.deadline, GetNow() + kStragglerTimeout);
  }
  --survey.pending_count;
  survey.answered.NotifyAll();
}

Task<bool> MapClient::AskNodes(std::vector<NodeId> nodes) {
  Survey survey{.deadline = kNoDeadline, .pending_count = nodes.size()};
  TaskScope calls;
  for (NodeId node : nodes) calls.Spawn(AskInSurvey(node, survey));
  while (!survey.is_latest && survey.pending_count > 0 && co_await survey.answered.Wait(survey.deadline)) {
  }
  co_return survey.is_latest;
}

Task<bool> MapClient::FetchLatestMap() {
  while (true) {
    const uint64_t version = GetMap().version();
    if (co_await AskNodes(ListSources())) co_return true;
    if (GetMap().version() == version) co_return false;  // Otherwise the newer map may name further servers.
  }
}

void MapClient::StartRefresh() {
  if (refresh_.GetTaskCount() == 0) refresh_.Spawn(Refresh());
}

Task<> MapClient::Refresh() {
  const TimePoint start = GetNow();
  if (!next_source_index_) next_source_index_ = GetRandom();
  const std::vector<NodeId> sources = ListSources();
  std::vector<NodeId> nodes(std::min(kRefreshSourceCount, sources.size()));
  for (NodeId& node : nodes) node = sources[(*next_source_index_)++ % sources.size()];
  // A frozen archive must delay no call that does not need it.
  const std::vector<NodeId> archive_nodes = GetNodesWithRole(GetMap(), kArchiveRole);
  const auto is_archive_node = [&](NodeId node) { return Contains(archive_nodes, node); };
  if (!nodes.empty() && std::ranges::all_of(nodes, is_archive_node)) {
    const std::vector<NodeId> meta_nodes = GetNodesWithRole(GetMap(), kMetaRole);
    if (!meta_nodes.empty()) nodes.back() = meta_nodes[*next_source_index_ % meta_nodes.size()];
  }
  co_await AskNodes(std::move(nodes));
  co_await SleepUntil(start + kMinRefreshInterval);
}

Task<> MapClient::FollowMap() {
  // A client has connections to the metadata nodes anyway.
  uint64_t source_index = GetRandom() % std::max<size_t>(1, GetNodesWithRole(GetMap(), kMetaRole).size());
  size_t failure_count = 0;
  while (true) {
    const std::vector<NodeId> sources = ListSources();
    if (!sources.empty() && !(co_await AskNode(sources[source_index % sources.size()])).ok()) {
      ++source_index;
      if (++failure_count < sources.size()) continue;
    }
    failure_count = 0;
    co_await Sleep(GetRandomDuration(kFollowInterval / 2, kFollowInterval));
    if (GetNow() - last_use_time_ > kIdleTimeout) co_await used_.Wait();
  }
}

}  // namespace firn
