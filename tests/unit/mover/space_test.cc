// Where data goes when disks are small or share failure domains.
#include "cluster/placement.h"
#include "mover/capacity_reporter.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

TEST_F(HsmClusterTest, WritersWaitForDiskSpaceThatThePolicyIsFreeing) {
  StartCluster();
  for (sim::Process* node : data_nodes) node->GetDisk().GetConditions().capacity_bytes = 64 * kMiB;
  world.RunFor(2 * kCapacityReportInterval);
  // Each write and close is expected to succeed.
  for (int round = 0; round < 10; ++round) CreateFiles(4, 4 * kMiB);
  EXPECT_GT(SumCounter(&pb::ShardCounters::policy_releases), 0);
}

TEST_F(HsmClusterTest, CopiesAreInDifferentDomains) {
  config = sim::MakeClusterConfig({.archive_count = 4, .shard_count = kShardCount});
  const std::vector<NodeId> nodes = GetNodesWithRole(config, kArchiveRole);
  for (NodeConfig& node : config.nodes) {
    if (node.role == kArchiveRole) node.domain = node.id < nodes[2] ? "first" : "second";
  }
  StartCluster();
  const auto count_copies = [&](size_t index) {
    return world.Run(archive->GetNodeStatus(nodes[index], kRequestTimeout))->copy_count();
  };
  CreateReleasedFiles(30, kKiB);
  EXPECT_EQ(count_copies(0) + count_copies(1), 30);
  EXPECT_EQ(count_copies(2) + count_copies(3), 30);
}

}  // namespace
}  // namespace firn::mover
