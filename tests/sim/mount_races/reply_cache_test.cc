// A change between the lookup of an inode and its GETATTR, as after an open with O_PATH, must end the cached reply.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "data/data_server.h"
#include "meta/meta_server.h"
#include "sim/mount/simulated_mount.h"

namespace firn::sim {
namespace {

constexpr mode_t kChangedMode = S_IRWXU;

// The fibers of the mounts cannot be unwound, so it is never destroyed.
struct Cluster {
  Cluster() {
    config.restore_on_fault = false;  // The model has no ptrace.
    world.AddNodes(config, kMetaRole, StartMetaServer);
    world.AddNodes(config, kDataRole, StartDataServer);
    for (const char* name : {"caching", "other"}) {
      SimulatedMount& mount = mounts.emplace_back(world, kernel, name, MountOptions{.config = config});
      mount.GetModel().keeps_directory_permissions = false;
      FIRN_CHECK(world.RunUntil([&] { return mount.IsReady(); }));
    }
  }

  World world;
  SimulatedKernel kernel{world};
  ClusterConfig config = MakeClusterConfig({.archive_count = 0, .mover_count = 0, .shard_count = 1});
  std::deque<SimulatedMount> mounts;
  int directory_count = 0;
};

Cluster& GetCluster() {
  static auto* const cluster = new Cluster();
  return *cluster;
}

class ReplyCacheTest : public testing::Test {
 protected:
  // The other mount makes the directory contended, so its files get brief leases and its times none.
  void SetUp() override {
    world_.RunFor(10s);  // A mount that has missed a revocation gets no leases for a while.
    ASSERT_EQ(world_.Run(other_.MakeNode(other_thread_, directory_, S_IFDIR | ACCESSPERMS, status_)), 0);
    ASSERT_EQ(world_.Run(other_.MakeNode(other_thread_, file_, S_IFREG | ACCESSPERMS, status_)), 0);
    for (int count = 0; count < 12; ++count) {
      ASSERT_EQ(world_.Run(model_.Stat(thread_, directory_ / "absent", status_)), ENOENT);
      ASSERT_EQ(world_.Run(other_.MakeNode(other_thread_, directory_ / "x", S_IFREG, status_)), 0);
      ASSERT_EQ(world_.Run(other_.Remove(other_thread_, directory_ / "x", /*is_directory=*/false)), 0);
    }
  }

  void OpenPath(const std::filesystem::path& path) {
    const SystemCallScope scope(thread_, SYS_openat, {});
    DentryCache& dentries = model_.GetDentries();
    dentry_ = world_.Run(dentries.WalkPath(thread_, dentries.GetRoot(), path, /*is_forced=*/false)).dentry;
  }

  Task<int> ReadStatus() {
    const SystemCallScope scope(thread_, SYS_fstat, {});
    co_return co_await model_.GetInodes().UpdateAttributes(thread_, *dentry_->inode, kAllFields, false, {}, &status_);
  }

  Task<int> CheckPermissions() {
    const SystemCallScope scope(thread_, SYS_fchdir, {});
    const int error_number = co_await model_.GetInodes().UpdateAttributes(thread_, *dentry_->inode, kPermissionFields);
    status_ = dentry_->inode->attributes;
    co_return error_number;
  }

  uint64_t CountCachedReplies(Task<int> call) {
    const uint64_t start_count = mount_.GetCachedReplyCount();
    EXPECT_EQ(world_.Run(std::move(call)), 0);
    return mount_.GetCachedReplyCount() - start_count;
  }

  void ChangeModeWhileIsolated(const std::filesystem::path& path) {
    world_.GetFabric().Isolate(mount_.GetProcess());
    ASSERT_EQ(world_.Run(other_.ChangeMode(other_thread_, path, kChangedMode)), 0);
  }

  void ExpectChangedModeAfterIsolation(Task<int> call) {
    const auto result = world_.Start(std::move(call));
    world_.RunFor(100ms);
    world_.GetFabric().Heal();
    ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }));
    EXPECT_EQ(**result, 0);
    EXPECT_EQ(status_.mode & ALLPERMS, kChangedMode);
  }

  Cluster& cluster_ = GetCluster();
  World& world_ = cluster_.world;
  SimulatedMount& mount_ = cluster_.mounts.front();
  KernelModel& model_ = mount_.GetModel();
  KernelThread& thread_ = cluster_.kernel.AddThread(mount_.GetHost());
  KernelModel& other_ = cluster_.mounts.back().GetModel();
  KernelThread& other_thread_ = cluster_.kernel.AddThread(cluster_.mounts.back().GetHost());
  const std::filesystem::path directory_ = std::to_string(cluster_.directory_count++);
  const std::filesystem::path file_ = directory_ / "file";
  DentryPointer dentry_;
  fuse_attr status_ = {};
};

// The parameter is the index of the mount that makes the change.
class FileChangeTest : public ReplyCacheTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    ReplyCacheTest::SetUp();
    OpenPath(file_);
  }

  KernelModel& changer_ = cluster_.mounts.at(GetParam()).GetModel();
  // The lookup of another thread would replace the cached reply.
  KernelThread& changing_thread_ = GetParam() == 0 ? thread_ : other_thread_;
};

TEST_F(ReplyCacheTest, AnswersOneStatusRequestAfterALookup) {
  OpenPath(file_);
  EXPECT_EQ(CountCachedReplies(ReadStatus()), 1);
  EXPECT_EQ(status_.mode, S_IFREG | ACCESSPERMS);
  EXPECT_EQ(CountCachedReplies(ReadStatus()), 0);
}

TEST_F(ReplyCacheTest, AnswersChecksOfADirectoryButNoStatusRequest) {
  OpenPath(directory_);
  CountCachedReplies(CheckPermissions());
  EXPECT_EQ(CountCachedReplies(CheckPermissions()), 1);
  EXPECT_EQ(CountCachedReplies(ReadStatus()), 0);
}

TEST_F(ReplyCacheTest, StatusOfAFileEndsWithItsLease) {
  OpenPath(file_);
  ChangeModeWhileIsolated(file_);
  ExpectChangedModeAfterIsolation(ReadStatus());
}

TEST_F(ReplyCacheTest, CheckOfADirectoryEndsWithItsLease) {
  OpenPath(directory_);
  CountCachedReplies(CheckPermissions());
  ASSERT_EQ(CountCachedReplies(CheckPermissions()), 1);
  ChangeModeWhileIsolated(directory_);
  ExpectChangedModeAfterIsolation(CheckPermissions());
}

TEST_P(FileChangeTest, StatusShowsAChangeOfTheMode) {
  ASSERT_EQ(world_.Run(changer_.ChangeMode(changing_thread_, file_, kChangedMode)), 0);
  ASSERT_EQ(world_.Run(ReadStatus()), 0);
  EXPECT_EQ(status_.mode & ALLPERMS, kChangedMode);
}

TEST_P(FileChangeTest, StatusShowsARename) {
  const fuse_attr old_status = dentry_->inode->attributes;
  ASSERT_EQ(world_.Run(changer_.Rename(changing_thread_, file_, directory_ / "new", /*flags=*/0)), 0);
  ASSERT_EQ(world_.Run(ReadStatus()), 0);
  EXPECT_GT(std::pair(status_.ctime, status_.ctimensec), std::pair(old_status.ctime, old_status.ctimensec));
}

TEST_P(FileChangeTest, StatusShowsAnUncommittedWrite) {
  KernelModel::File file;
  ASSERT_EQ(world_.Run(changer_.Open(changing_thread_, file_, O_WRONLY, file)), 0);
  ASSERT_EQ(world_.Run(changer_.Write(changing_thread_, file, 0, "data")), 0);
  ASSERT_EQ(world_.Run(ReadStatus()), 0);
  EXPECT_EQ(status_.size, 4);
  world_.Run(changer_.Close(changing_thread_, file));
}

INSTANTIATE_TEST_SUITE_P(OwnAndOtherMount, FileChangeTest, testing::Values(0, 1));

}  // namespace
}  // namespace firn::sim
