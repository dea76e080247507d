#include "cluster/map_client.h"

#include <gtest/gtest.h>

#include "cluster/map_methods.h"
#include "sim/runtime/world.h"

namespace firn {
namespace {

TEST(MapClientTest, NoRefreshAsksOnlyArchiveNodes) {
  sim::World world(1);
  const ClusterConfig config = sim::MakeClusterConfig({.archive_count = 7});
  for (const NodeConfig& node : config.nodes) world.AddProcess({.name = node.name, .role = node.role, .node = node.id});
  int other_request_count = 0;
  world.GetFabric().SetFilter([&](const sim::Message& message) {
    if (message.target.GetRole() != kArchiveRole) ++other_request_count;
    return false;
  });
  MapClient maps(world.GetNetwork(), config);
  for (size_t round = 0; round < config.nodes.size(); ++round) {
    other_request_count = 0;
    maps.StartRefresh();
    world.RunFor(2s);
    EXPECT_GT(other_request_count, 0) << "round " << round;
  }
}

}  // namespace
}  // namespace firn
