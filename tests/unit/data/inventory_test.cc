#include "cluster/map_client.h"
#include "unit/data/data_cluster.h"

namespace firn {
namespace {

constexpr uint64_t kChunkCount = 600;

class InventoryTest : public testing::TestWithParam<uint32_t>, public DataCluster {
 protected:
  InventoryTest() : DataCluster(1, MakeConfig(GetParam())) {
    WriteCommitted(1, kChunkCount, 100);
    world.RunFor(5s);
  }

  uint64_t SumStatus(uint64_t (pb::DataNodeStatus::*get_field)() const) {
    uint64_t sum = 0;
    for (sim::Process* node : nodes) sum += (GetNodeStatus(*node).*get_field)();
    return sum;
  }
  uint64_t CountRecords() { return SumStatus(&pb::DataNodeStatus::inventory_records_read); }

  // Places the chunks on `placement`, and waits for their moves.
  void ChangePlacement(const pb::NodeSet& placement) {
    map.set_version(map.version() + 1);
    AppendPlacement(map, placement);
    for (sim::Process* node : nodes)
      node->Invoke([&] { AdoptMap(node->GetNetwork(), std::make_shared<pb::ClusterMap>(map)); });
    world.RunFor(15s);
  }

  pb::ClusterMap map = MakeInitialMap(config);
};

TEST_P(InventoryTest, PassOfAllNodesReadsEachReplicaTwice) {
  for (sim::Process* node : nodes) {
    node->Kill();
    node->Start();
  }
  world.RunFor(5s);
  EXPECT_EQ(CountRecords(), 2 * 3 * kChunkCount);
}

TEST_P(InventoryTest, ChangeOfThePlacementReadsOnlyTheChunksThatMove) {
  const uint64_t moved_count = GetNodeStatus(*nodes.back()).chunk_count();
  ASSERT_GT(moved_count, 0);
  const uint64_t initial_count = CountRecords();
  const pb::NodeSet all_nodes = map.chunk_placements(0);
  pb::NodeSet other_nodes = all_nodes;
  other_nodes.mutable_nodes()->RemoveLast();

  ChangePlacement(other_nodes);
  EXPECT_EQ(CountRecords() - initial_count, moved_count);
  EXPECT_EQ(GetNodeStatus(*nodes.back()).chunk_count(), 0);
  EXPECT_EQ(SumStatus(&pb::DataNodeStatus::chunk_count), 3 * kChunkCount);

  ChangePlacement(all_nodes);
  EXPECT_EQ(CountRecords() - initial_count, 2 * moved_count);
  EXPECT_EQ(GetNodeStatus(*nodes.back()).chunk_count(), moved_count);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, InventoryTest, testing::Values(4, 20));

}  // namespace
}  // namespace firn
