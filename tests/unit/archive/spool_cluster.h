#pragma once

#include "archive/archive_methods.h"
#include "archive/spool/remote_store.h"
#include "unit/archive/archive_cluster.h"

namespace firn {

inline ClusterConfig MakeBackendConfig() {
  ClusterConfig config = ArchiveCluster::MakeConfig();
  for (NodeConfig& node : config.nodes) {
    if (node.role == kArchiveRole)
      node.archive = {.kind = ArchiveBackendConfig::Kind::kCommand, .seal_delay = 2s, .cache_duration = 5s};
  }
  return config;
}

// An ArchiveCluster whose nodes have back ends.
class SpoolTest : public testing::Test, public ArchiveCluster {
 protected:
  explicit SpoolTest(ClusterConfig cluster_config = MakeBackendConfig()) : ArchiveCluster(std::move(cluster_config)) {}

  sim::SimObjectStore& GetStore(size_t index = 0) { return nodes[index]->GetObjectStore(); }
  std::string GetObjectName(uint64_t number) { return GetVolumeObjectName(GetLocation(kFirstNode, number).volume()); }

  void ArchiveAndStore(ObjectSizes sizes) {
    Archive(std::move(sizes));
    world.RunFor(5s);
    for (sim::Process* node : nodes) ASSERT_TRUE(node->GetDisk().ListAllFiles().empty());
  }

  // Repeats the read during its recall.
  ErrorCode RecallAndRead(uint64_t number, Duration timeout = 30s) {
    const TimePoint deadline = world.GetNow() + timeout;
    while (true) {
      const ErrorCode code = Read(kFirstNode, {number});
      if (code != pb::UNAVAILABLE || world.GetNow() >= deadline) return code;
      world.RunFor(1s);
    }
  }

  Result<pb::ListCopiesResponse> ListCopies() {
    return world.Run(ArchiveClient::Create(world.GetNetwork(), config)->ListCopies(kFirstNode, {}, 1s));
  }

  void RetireVolumeOf(uint64_t number) {
    pb::RepackVolumesRequest request;
    request.set_request_id(world.GetRandom().GetNext());
    request.set_retired_volume(GetLocation(kFirstNode, number).volume());
    ASSERT_TRUE(world.Run(CallNode(world.GetNetwork(), {kFirstNode}, methods::kRepackVolumes, request, 1s)).ok());
  }

  void ExpectNoBadCopies() {
    for (NodeId node : {kFirstNode, kSecondNode}) EXPECT_EQ(GetNodeStatus(node).bad_copies_found(), 0);
  }
};

}  // namespace firn
