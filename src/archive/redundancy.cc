#include "archive/redundancy.h"

#include <algorithm>

#include "archive/imported_volume.h"

namespace firn {

RedundancyFault FindRedundancyFault(const pb::ClusterMap& map, const pb::ArchiveObject& object, bool retires_imports) {
  const auto& locations = object.locations();
  const auto is_in_use = [&map](NodeId node) { return Contains(map.archive_nodes(), node); };
  if (map.archive_nodes_size() < 2 || locations.empty()) return RedundancyFault::kNone;
  // The copies on other nodes are the subject of an evacuation.
  if (!std::ranges::all_of(locations, is_in_use, &pb::ArchiveLocation::node)) return RedundancyFault::kNone;
  if (!retires_imports && std::ranges::all_of(locations, IsImportedVolume, &pb::ArchiveLocation::volume))
    return RedundancyFault::kNone;
  if (locations.size() == 1) return RedundancyFault::kSingleCopy;
  const std::vector<NodeId> first_node = {locations[0].node()};
  const auto is_in_other_domain = [&](NodeId node) {
    return node != first_node[0] && CountDomainConflicts(map, node, first_node) == 0;
  };
  return !is_in_other_domain(locations[1].node()) && std::ranges::any_of(map.archive_nodes(), is_in_other_domain)
             ? RedundancyFault::kSharedDomain
             : RedundancyFault::kNone;
}

}  // namespace firn
