// An untraceable caller's RWF_APPEND, after a starved chmod has lowered the kernel's size.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/uio.h>

#include "data/data_server.h"
#include "meta/meta_server.h"
#include "sim/mount/simulated_mount.h"

namespace firn::sim {
namespace {

// The fibers of the mounts cannot be unwound, so this lasts until the process ends.
struct Cluster {
  Cluster() {
    config.restore_on_fault = false;  // The model has no ptrace.
    world.AddNodes(config, kMetaRole, StartMetaServer);
    world.AddNodes(config, kDataRole, StartDataServer);
    for (const char* name : {"mount0", "mount1"}) {
      const SimulatedMount& mount = mounts.emplace_back(world, kernel, name, MountOptions{.config = config});
      FIRN_CHECK(world.RunUntil([&] { return mount.IsReady(); }));
    }
  }

  World world;
  SimulatedKernel kernel{world};
  ClusterConfig config = MakeClusterConfig({.archive_count = 0, .mover_count = 0, .shard_count = 1});
  std::deque<SimulatedMount> mounts;
};

class AppendRaceTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  static Cluster& GetCluster() {
    static auto* const cluster = new Cluster();
    return *cluster;
  }
  static KernelThread& AddThread(size_t mount_index) {
    return GetCluster().kernel.AddThread(GetCluster().mounts.at(mount_index).GetHost());
  }
  void AppendOnOtherMount(const std::string& record, int flags) {
    KernelModel::File file;
    ASSERT_EQ(world_.Run(other_model_.Open(other_thread_, path_, flags, file)), 0);
    ASSERT_EQ(world_.Run(other_model_.Write(other_thread_, file, 0, record, RWF_APPEND)), 0);
    ASSERT_EQ(world_.Run(other_model_.Close(other_thread_, file)), 0);
  }

  World& world_ = GetCluster().world;
  KernelModel& model_ = GetCluster().mounts.front().GetModel();
  KernelModel& other_model_ = GetCluster().mounts.back().GetModel();
  KernelThread& other_thread_ = AddThread(1);
  const std::string path_ = fmt::format("{}-{}", std::get<0>(GetParam()), std::get<1>(GetParam()));
};

// The chmod's delay in milliseconds, and the step of the append at which it loses its CPU to a stat.
INSTANTIATE_TEST_SUITE_P(, AppendRaceTest, testing::Combine(testing::Values(300, 3000), testing::Range(0, 6)));

TEST_P(AppendRaceTest, ReplacesNoDataIfAStatCorrectsTheSize) {
  const auto [chmod_delay_ms, delayed_step] = GetParam();
  AppendOnOtherMount("first,", O_CREAT | O_WRONLY);
  KernelThread& starved = AddThread(0);
  KernelThread& writer = AddThread(0);
  writer.is_traceable = false;
  fuse_attr status = {};
  ASSERT_EQ(world_.Run(model_.Stat(starved, path_, status)), 0);
  const InodePointer inode = model_.GetInodes().FindInode(status.ino);
  uint64_t locked_request_count = UINT64_MAX;
  starved.draw_delay = [&, delay = std::chrono::milliseconds(chmod_delay_ms)] {
    const uint64_t request_count = model_.GetConnection().GetRequestCount();
    if (!inode->lock.IsFree()) locked_request_count = std::min(locked_request_count, request_count);
    return request_count > locked_request_count ? delay : 0ms;
  };
  const auto chmod_result = world_.Start(model_.ChangeMode(starved, path_, S_IRWXU));
  world_.RunFor(50ms);
  AppendOnOtherMount("other,", O_WRONLY);
  KernelModel::File file;
  ASSERT_EQ(world_.Run(model_.Open(writer, path_, O_WRONLY, file)), 0);
  ASSERT_TRUE(world_.RunUntil([&] { return chmod_result->has_value(); }));
  starved.draw_delay = nullptr;

  writer.draw_delay = [step = 0, delayed_step = delayed_step]() mutable { return step++ == delayed_step ? 40ms : 0ms; };
  const auto write_result = world_.Start(model_.Write(writer, file, 0, "own...", RWF_APPEND));
  world_.RunFor(1us);
  ASSERT_EQ(world_.Run(model_.StatFile(starved, file, status)), 0);
  ASSERT_TRUE(world_.RunUntil([&] { return write_result->has_value(); }));
  writer.draw_delay = nullptr;
  if (*write_result == ESTALE) *write_result = world_.Run(model_.Write(writer, file, 0, "own...", RWF_APPEND));
  EXPECT_EQ(*write_result, 0);
  ASSERT_EQ(world_.Run(model_.Close(writer, file)), 0);

  std::string content;
  ASSERT_EQ(world_.Run(other_model_.Open(other_thread_, path_, O_RDONLY, file)), 0);
  ASSERT_EQ(world_.Run(other_model_.Read(other_thread_, file, 0, kPageSize, /*uses_attributes=*/true, content)), 0);
  ASSERT_EQ(world_.Run(other_model_.Close(other_thread_, file)), 0);
  EXPECT_EQ(content, "first,other,own...");
}

}  // namespace
}  // namespace firn::sim
