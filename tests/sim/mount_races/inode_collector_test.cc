// A mount must have the kernel forget removed directories as fast as its callers look them up.
#include <gmock/gmock.h>

#include "data/data_server.h"
#include "meta/meta_server.h"
#include "sim/mount/simulated_mount.h"

namespace firn::sim {
namespace {

constexpr int kThreadCount = 16;
constexpr Duration kLatency = 5ms;
constexpr Duration kLoadDuration = 15s;
constexpr Duration kMaxRetention = 4s;

// The fibers of the mounts cannot be unwound, so it is never destroyed.
struct Cluster {
  Cluster() {
    config.restore_on_fault = false;  // The model has no ptrace.
    world.AddNodes(config, kMetaRole, StartMetaServer);
    world.AddNodes(config, kDataRole, StartDataServer);
    for (const char* name : {"remover", "reader"}) {
      const SimulatedMount& mount = mounts.emplace_back(world, kernel, name, MountOptions{.config = config});
      FIRN_CHECK(world.RunUntil([&] { return mount.IsReady(); }));
    }
  }

  World world;
  SimulatedKernel kernel{world};
  ClusterConfig config = MakeClusterConfig({.archive_count = 0, .mover_count = 0, .shard_count = 1});
  std::deque<SimulatedMount> mounts;
  std::vector<Fid> removed_directories;
  TaskScope tasks;
};

Task<> CycleDirectories(Cluster& cluster, std::string parent) {
  KernelModel& remover = cluster.mounts.front().GetModel();
  KernelThread& removing_thread = cluster.kernel.AddThread(cluster.mounts.front().GetHost());
  KernelThread& reading_thread = cluster.kernel.AddThread(cluster.mounts.back().GetHost());
  fuse_attr status = {};
  EXPECT_EQ(co_await remover.MakeNode(removing_thread, parent, S_IFDIR | ACCESSPERMS, status), 0);
  for (int index = 0;; ++index) {
    const std::string path = fmt::format("{}/{}", parent, index);
    EXPECT_EQ(co_await remover.MakeNode(removing_thread, path, S_IFDIR | ACCESSPERMS, status), 0);
    EXPECT_EQ(co_await cluster.mounts.back().GetModel().Stat(reading_thread, path, status), 0);
    EXPECT_EQ(co_await remover.Remove(removing_thread, path, /*is_directory=*/true), 0);
    cluster.removed_directories.push_back(status.ino);
  }
}

TEST(InodeCollectorTest, ForgetsMoreThanOneDirectoryForEachRoundTrip) {
  static auto* const cluster = new Cluster();
  NetworkConditions& conditions = cluster->world.GetFabric().GetConditions();
  conditions.min_latency = conditions.max_latency = kLatency;
  for (int index = 0; index < kThreadCount; ++index)
    cluster->tasks.Spawn(CycleDirectories(*cluster, std::to_string(index)));
  cluster->world.RunFor(kLoadDuration - kMaxRetention);
  const std::vector<Fid> directories = cluster->removed_directories;
  ASSERT_GT(directories.size(), kLoadDuration / (2 * kLatency));
  cluster->world.RunFor(kMaxRetention);
  const InodeCache& inodes = cluster->mounts.back().GetModel().GetInodes();
  // A directory whose name had no lease waits for the next sweep.
  EXPECT_LT(std::ranges::count_if(directories, [&](Fid fid) { return inodes.FindInode(fid) != nullptr; }),
            directories.size() / 100);
}

}  // namespace
}  // namespace firn::sim
