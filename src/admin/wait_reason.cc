#include "admin/wait_reason.h"

#include <algorithm>
#include <vector>

#include <fmt/format.h>

#include "cluster/config_file.h"
#include "cluster/placement.h"

namespace firn {
namespace {

// The nodes of which a request needs `required_count`.
struct RequiredNodes {
  std::vector<const pb::NodeReport*> candidates;
  size_t required_count = 1;
};

RequiredNodes ListNodes(const pb::StatusReport& report, Role role) {
  RequiredNodes nodes;
  for (const pb::NodeReport& node : report.nodes()) {
    if (node.role() == GetRoleName(role)) nodes.candidates.push_back(&node);
  }
  return nodes;
}

RequiredNodes ListArchiveNodes(const pb::StatusReport& report, const pb::HsmFileStatus& request) {
  RequiredNodes nodes = ListNodes(report, kArchiveRole);
  if (request.action() == pb::ACTION_ARCHIVE) {
    nodes.required_count = std::min(kArchiveCopyCount, nodes.candidates.size());
    return nodes;
  }
  std::erase_if(nodes.candidates, [&](const pb::NodeReport* node) {
    return std::ranges::count(request.locations(), node->id(), &pb::ArchiveLocation::node) == 0;
  });
  return nodes;
}

// The names of the nodes that do not answer, or an empty string if enough others do.
std::string ListBlockingNodes(const RequiredNodes& nodes) {
  std::vector<std::string> names;
  for (const pb::NodeReport* node : nodes.candidates) {
    if (node->has_error()) names.push_back(node->name());
  }
  if (nodes.candidates.size() - names.size() >= nodes.required_count) return {};
  return fmt::to_string(fmt::join(names, ", "));
}

std::string DescribeAwaitedResource(const pb::StatusReport& report, const pb::HsmFileStatus& request) {
  if (const std::string names = ListBlockingNodes(ListNodes(report, kMoverRole)); !names.empty()) {
    return "a mover; no answer from " + names;
  }
  if (request.mover() != 0) {
    return fmt::format("{}, in attempt {}", GetNodeName(report, request.mover()), request.attempt());
  }
  if (request.is_waiting_for_space()) return "space in the fast tier";
  if (const std::string names = ListBlockingNodes(ListArchiveNodes(report, request)); !names.empty()) {
    return "an archive node; no answer from " + names;
  }
  if (request.error() != pb::OK) return fmt::format("a retry after {}", pb::ErrorCode_Name(request.error()));
  if (request.action() == pb::ACTION_ARCHIVE) return "a drive on each of two archive nodes";
  std::vector<uint64_t> volumes;
  for (const pb::ArchiveLocation& location : request.locations()) volumes.push_back(location.volume());
  return fmt::format("a drive for volume {}", fmt::join(volumes, " or "));
}

}  // namespace

std::string GetNodeName(const pb::StatusReport& report, uint32_t id) {
  const auto node = std::ranges::find(report.nodes(), id, &pb::NodeReport::id);
  return node == report.nodes().end() ? fmt::format("node {}", id) : node->name();
}

std::string DescribeWaitReason(const pb::StatusReport& report, const pb::HsmFileStatus& request) {
  return fmt::format("the {} of FID {} for uid {} waits for {}",
                     request.action() == pb::ACTION_RESTORE ? "restore" : "archive", request.fid(), request.uid(),
                     DescribeAwaitedResource(report, request));
}

}  // namespace firn
