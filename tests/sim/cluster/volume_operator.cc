#include "sim/cluster/volume_operator.h"

#include <spdlog/spdlog.h>

#include "admin/status.h"
#include "archive/archive_methods.h"

namespace firn::sim {

void VolumeOperator::Start() {
  if (scenario_.mean_repack_interval > 0s) process_.Invoke([this] { tasks_.Spawn(RunRequests()); });
}

Task<> VolumeOperator::RunRequests() {
  Random& random = world_.GetRandom();
  const std::vector<NodeId> nodes = ListAllNodes(scenario_.config, kArchiveRole);
  while (true) {
    co_await Sleep(random.GetDuration(0s, 2 * scenario_.mean_repack_interval));
    const NodeId node = random.Choose(nodes);
    const auto page = co_await CallNode(process_.GetNetwork(), {node}, methods::kListVolumes, {}, 1s);
    if (!page.ok() || page->volumes().empty()) continue;
    pb::RepackVolumesRequest request;
    request.set_request_id(random.GetNext());
    if (random.Draw(0.5)) {
      request.set_max_live_percent(random.ChooseOneOf({50, 100}));
    } else {
      request.set_retired_volume(page->volumes(static_cast<int>(random.GetBelow(page->volumes_size()))).id());
    }
    const auto progress = co_await CallNode(process_.GetNetwork(), {node}, methods::kRepackVolumes, request, 1s);
    spdlog::warn("operator: on node {}: {}: {}", node, request.ShortDebugString(), progress.status().ToString());
  }
}

std::string VolumeOperator::DescribeUnfinishedRepacks() {
  const pb::StatusReport status = world_.Run(CollectStatus(world_.GetNetwork(), scenario_.config));
  for (const pb::NodeReport& node : status.nodes()) {
    if (node.archive().volumes_to_repack() != 0) return "a repack is unfinished: " + node.ShortDebugString();
  }
  return {};
}

}  // namespace firn::sim
