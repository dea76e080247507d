// Calls whose thread loses its CPU at each possible point in turn, while another mount changes what they use. Unlike a
// seed of firn_mount_sim, such a case stays the same when the code changes.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <cstdio>

#include <absl/strings/match.h>

#include "data/data_server.h"
#include "meta/meta_server.h"
#include "sim/mount/simulated_mount.h"

namespace firn::sim {
namespace {

using testing::AllOf;
using testing::AnyOf;
using testing::Combine;
using testing::Contains;
using testing::Each;
using testing::Gt;
using testing::SizeIs;
using testing::Values;

// Long enough for another mount's change, and shorter than kLeaseMargin.
constexpr Duration kShortDelay = 60ms;
constexpr Duration kLongDelay = 5s;  // Longer than a lease.
// A mount that has answered a revocation late gets no leases for a while.
constexpr Duration kRecoveryTime = 4s;

using Errors = std::pair<int, int>;

// The fibers of the mounts cannot be unwound, so all tests share one cluster.
class Cluster {
 public:
  static Cluster& Get() {
    static auto* const cluster = new Cluster();
    return *cluster;
  }

  SimulatedMount& GetMount(bool cache_file_names) { return mounts_[cache_file_names ? 1 : 0]; }
  SimulatedMount& GetOtherMount() { return mounts_.back(); }

  World world;
  SimulatedKernel kernel{world};
  int name_count = 0;

 private:
  Cluster() {
    config_.restore_on_fault = false;  // The model has no ptrace.
    world.AddNodes(config_, kMetaRole, StartMetaServer);
    world.AddNodes(config_, kDataRole, StartDataServer);
    for (const bool cache_file_names : {false, true, false}) {
      const SimulatedMount& mount = mounts_.emplace_back(
          world, kernel, fmt::format("mount{}", mounts_.size()),
          MountOptions{.config = config_, .client = {.connect_eagerly = true}, .cache_file_names = cache_file_names});
      FIRN_CHECK(world.RunUntil([&] { return mount.IsReady(); }));
    }
  }

  ClusterConfig config_ = MakeClusterConfig({.archive_count = 0, .mover_count = 0, .shard_count = 1});
  std::deque<SimulatedMount> mounts_;
};

struct Thread {
  explicit Thread(SimulatedMount& mount)
      : model(mount.GetModel()), thread(Cluster::Get().kernel.AddThread(mount.GetHost())) {}

  Task<int> StartRename(const std::string& source, const std::string& target, unsigned flags = 0) {
    return model.Rename(thread, source, target, flags);
  }
  int Rename(const std::string& source, const std::string& target, unsigned flags = 0) {
    return Cluster::Get().world.Run(StartRename(source, target, flags));
  }
  int Stat(const std::string& path) { return Cluster::Get().world.Run(model.Stat(thread, path, status)); }
  int Create(const std::string& path, mode_t type) {
    return Cluster::Get().world.Run(model.MakeNode(thread, path, type | ACCESSPERMS, status));
  }
  int Unlink(const std::string& path) {
    return Cluster::Get().world.Run(model.Remove(thread, path, /*is_directory=*/false));
  }

  KernelModel& model;
  KernelThread& thread;
  fuse_attr status = {};
};

// What happens to the source before the race.
enum class History {
  kNone,
  kCached,           // Another thread of the mount has looked it up.
  kAbsentAndCached,  // The same, after the renaming thread has found it absent.
  kReplaced,         // The mount has cached an earlier file of that name.
  kFailedReverse,    // The thread's rename in the other direction has failed in its retry.
};

// The parameters are --cache-file-names, the target's path, and the history. The source is `a/x`.
class RenameRaceTest : public testing::TestWithParam<std::tuple<bool, const char*, History>> {
 protected:
  // Another mount makes the same rename. Each result has the errno of both.
  std::vector<Errors> RaceWithEqualRename(unsigned flags, Duration delay) {
    return RaceAtEachStep(flags, delay, [&] { return other_.Rename(source_, target_, flags); });
  }

  // Another mount unlinks the source and then creates the target, so both never exist at once.
  std::vector<Errors> RaceWithLaterTarget(Duration delay) {
    return RaceAtEachStep(RENAME_NOREPLACE, delay, [&] {
      const int error_number = other_.Unlink(source_);
      return error_number != 0 ? error_number : other_.Create(target_, S_IFREG);
    });
  }

 private:
  std::vector<Errors> RaceAtEachStep(unsigned flags, Duration delay, FunctionRef<int()> change_names) {
    for (std::vector<Errors> results;;) {
      world_.RunFor(kRecoveryTime);
      CreateSource();
      size_t step_count = 0;
      renamer_.thread.draw_delay = [&] { return step_count++ == results.size() ? delay : 0s; };
      const auto result = world_.Start(renamer_.StartRename(source_, target_, flags));
      EXPECT_TRUE(world_.RunUntil([&] { return step_count > results.size() || result->has_value(); }));
      const int other_result = change_names();
      EXPECT_TRUE(world_.RunUntil([&] { return result->has_value(); }));
      renamer_.thread.draw_delay = nullptr;
      if (step_count <= results.size()) return results;
      results.emplace_back(**result, other_result);
    }
  }

  void CreateSource() {
    const std::string root = std::to_string(++Cluster::Get().name_count);
    for (const char* path : {"", "/a", "/b"}) ASSERT_EQ(other_.Create(root + path, S_IFDIR), 0);
    source_ = root + "/a/x";
    target_ = root + "/" + std::get<const char*>(GetParam());
    const History history = std::get<History>(GetParam());
    if (history == History::kAbsentAndCached) EXPECT_EQ(renamer_.Stat(source_), ENOENT);
    if (history == History::kFailedReverse) {
      FailReverseRename();
    } else {
      ASSERT_EQ(other_.Create(source_, S_IFREG), 0);
    }
    if (history == History::kCached || history == History::kAbsentAndCached || history == History::kReplaced)
      CacheName(source_);
    if (history == History::kReplaced) ReplaceFile(source_);
    for (const char* path : {"/a", "/b"}) CacheName(root + path);
  }

  void CacheName(const std::string& path) {
    for (int index = 0; index < 4; ++index) EXPECT_EQ(neighbor_.Stat(path), 0);
  }

  void ReplaceFile(const std::string& path) {
    EXPECT_EQ(other_.Unlink(path), 0);
    EXPECT_EQ(other_.Create(path, S_IFREG), 0);
  }

  // The rename of a cached directory fails with ESTALE. The source appears before the retry.
  void FailReverseRename() {
    ASSERT_EQ(other_.Create(target_, S_IFDIR), 0);
    CacheName(target_);
    const auto result = world_.Start(renamer_.StartRename(target_, source_, RENAME_NOREPLACE));
    const auto is_renaming = [&] {
      return absl::StrContains(renamer_.model.GetConnection().DescribePendingRequest(),
                               fmt::format("opcode {}", static_cast<int>(FUSE_RENAME2)));
    };
    ASSERT_TRUE(world_.RunUntil(is_renaming, 1s));
    renamer_.thread.draw_delay = [delay = kShortDelay]() mutable { return std::exchange(delay, 0s); };
    EXPECT_EQ(other_.Create(source_, S_IFREG), 0);
    ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }));
    EXPECT_EQ(*result, EEXIST);
    EXPECT_EQ(world_.Run(other_.model.Remove(other_.thread, target_, /*is_directory=*/true)), 0);
    EXPECT_EQ(renamer_.Stat("absent"), ENOENT);  // The thread's last lookup is then no possible source.
  }

  World& world_ = Cluster::Get().world;
  SimulatedMount& mount_ = Cluster::Get().GetMount(std::get<bool>(GetParam()));
  Thread renamer_{mount_};
  Thread neighbor_{mount_};
  Thread other_{Cluster::Get().GetOtherMount()};
  std::string source_;
  std::string target_;
};

auto HasOneWinnerEach() { return AllOf(SizeIs(Gt(4)), Each(AnyOf(Errors(0, ENOENT), Errors(ENOENT, 0)))); }

TEST_P(RenameRaceTest, OneOfTwoEqualRenamesSucceeds) {
  EXPECT_THAT(RaceWithEqualRename(/*flags=*/0, kShortDelay), HasOneWinnerEach());
  EXPECT_THAT(RaceWithEqualRename(/*flags=*/0, kLongDelay), HasOneWinnerEach());
}

TEST_P(RenameRaceTest, NoReplaceReportsNoTargetThatAppearedAfterTheSourceHadGone) {
  for (const Duration delay : {kShortDelay, kLongDelay}) {
    EXPECT_THAT(RaceWithEqualRename(RENAME_NOREPLACE, delay), HasOneWinnerEach());
    EXPECT_THAT(RaceWithLaterTarget(delay), HasOneWinnerEach());
  }
}

INSTANTIATE_TEST_SUITE_P(All, RenameRaceTest,
                         Combine(testing::Bool(), Values("a/y", "b/x"),
                                 Values(History::kNone, History::kCached, History::kAbsentAndCached, History::kReplaced,
                                        History::kFailedReverse)));

// In the retry of a RENAME_NOREPLACE of `a/x` to `b/x`, the kernel has the dentry of an earlier file `b/x`. So it looks
// up the target twice, and the first result seems to end the call.
class RepeatedLookupTest : public testing::Test {
 protected:
  // Another mount unlinks `removed_path` at each step of the retry in turn. Returns the errno of each rename.
  std::vector<int> RaceWithUnlink(const std::string& removed_path) {
    for (std::vector<int> results;;) {
      world_.RunFor(kRecoveryTime);
      const std::string root = std::to_string(++Cluster::Get().name_count);
      CreateCachedSource(root);
      const auto result = world_.Start(renamer_.StartRename(root + "/a/x", root + "/b/x", RENAME_NOREPLACE));
      PauseBeforeRetry();
      size_t step_count = 0;
      renamer_.thread.draw_delay = [&] { return step_count++ == results.size() ? kShortDelay : 0s; };
      ReplaceFileWithDentry(root + "/b/x");
      EXPECT_TRUE(world_.RunUntil([&] { return step_count > results.size() || result->has_value(); }));
      EXPECT_EQ(other_.Unlink(root + removed_path), 0);
      EXPECT_TRUE(world_.RunUntil([&] { return result->has_value(); }));
      renamer_.thread.draw_delay = nullptr;
      if (step_count <= results.size()) return results;
      results.push_back(**result);
    }
  }

 private:
  void CreateCachedSource(const std::string& root) {
    for (const char* path : {"", "/a", "/b"}) ASSERT_EQ(other_.Create(root + path, S_IFDIR), 0);
    ASSERT_EQ(other_.Create(root + "/a/x", S_IFREG), 0);
    for (int index = 0; index < 4; ++index) ASSERT_EQ(neighbor_.Stat(root + "/a/x"), 0);
  }

  // The first attempt fails with ESTALE, because its source is cached.
  void PauseBeforeRetry() {
    ASSERT_TRUE(world_.RunUntil([&] {
      return absl::StrContains(renamer_.model.GetConnection().DescribePendingRequest(),
                               fmt::format("opcode {}", static_cast<int>(FUSE_RENAME2)));
    }));
    bool is_paused = false;
    renamer_.thread.draw_delay = [&] {
      is_paused = renamer_.model.GetDentries().GetRenameLock().IsFree();
      return is_paused ? kShortDelay : 0s;
    };
    EXPECT_TRUE(world_.RunUntil([&] { return is_paused; }));
    renamer_.thread.draw_delay = nullptr;
  }

  void ReplaceFileWithDentry(const std::string& path) {
    EXPECT_EQ(other_.Create(path, S_IFREG), 0);
    EXPECT_EQ(neighbor_.Stat(path), 0);
    EXPECT_EQ(other_.Unlink(path), 0);
    EXPECT_EQ(other_.Create(path, S_IFREG), 0);
  }

  World& world_ = Cluster::Get().world;
  Thread renamer_{Cluster::Get().GetMount(/*cache_file_names=*/true)};
  Thread neighbor_{Cluster::Get().GetMount(/*cache_file_names=*/true)};
  Thread other_{Cluster::Get().GetOtherMount()};
};

TEST_F(RepeatedLookupTest, RenameSucceedsIfTheTargetIsRemovedBetweenItsLookups) {
  EXPECT_THAT(RaceWithUnlink("/b/x"), AllOf(Contains(0), Each(AnyOf(0, EEXIST))));
}

// An expected failure, which README.md lists: the correct results are ENOENT and EEXIST.
TEST_F(RepeatedLookupTest, GivesEstaleIfTheSourceIsRemovedBetweenTheLookups) {
  EXPECT_THAT(RaceWithUnlink("/a/x"), AllOf(Contains(ESTALE), Each(AnyOf(ENOENT, EEXIST, ESTALE))));
}

TEST(OpenRaceTest, DescriptorShowsTheModeThatWasSetDuringItsOpen) {
  World& world = Cluster::Get().world;
  Thread opener(Cluster::Get().GetMount(/*cache_file_names=*/false));
  Thread other(Cluster::Get().GetOtherMount());
  for (const Duration delay : {300ms, 1500ms}) {
    for (int step = 0, step_count = 1; step < step_count; ++step) {
      world.RunFor(kRecoveryTime);
      const std::string path = std::to_string(++Cluster::Get().name_count);
      ASSERT_EQ(other.Create(path, S_IFREG), 0);
      step_count = 0;
      opener.thread.draw_delay = [&] { return step_count++ == step ? delay : 0s; };
      KernelModel::File file;
      const auto result = world.Start(opener.model.Open(opener.thread, path, O_RDONLY, file));
      ASSERT_TRUE(world.RunUntil([&] { return step_count > step || result->has_value(); }));
      ASSERT_EQ(world.Run(other.model.ChangeMode(other.thread, path, S_IRUSR)), 0);
      ASSERT_TRUE(world.RunUntil([&] { return *result == 0; }, kLongDelay));
      opener.thread.draw_delay = nullptr;
      EXPECT_EQ(world.Run(opener.model.StatFile(opener.thread, file, opener.status)), 0);
      EXPECT_EQ(opener.status.mode, S_IFREG | S_IRUSR) << "at step " << step;
      world.Run(opener.model.Close(opener.thread, file));
    }
  }
}

// The kernel moves a directory's dentry to the name of any lookup that returns its node, or gives ESTALE if it cannot.
TEST(MoveRaceTest, LateLookupOfTheFormerNameDoesNotMoveTheDentryBack) {
  World& world = Cluster::Get().world;
  Thread reader(Cluster::Get().GetMount(/*cache_file_names=*/false));
  Thread other(Cluster::Get().GetOtherMount());
  DentryCache& dentries = reader.model.GetDentries();
  for (int step = 0, step_count = 1; step < step_count; ++step) {
    world.RunFor(kRecoveryTime);
    const std::string root = std::to_string(++Cluster::Get().name_count);
    for (const char* path : {"", "/a", "/b", "/a/x"}) ASSERT_EQ(other.Create(root + path, S_IFDIR), 0);
    step_count = 0;
    reader.thread.draw_delay = [&] { return step_count++ == step ? kLongDelay / 2 : 0s; };
    const auto result = world.Start(reader.model.Stat(reader.thread, root + "/a/x", reader.status));
    ASSERT_TRUE(world.RunUntil([&] { return step_count > step || result->has_value(); }));
    ASSERT_EQ(other.Rename(root + "/a/x", root + "/b/x"), 0);
    ASSERT_TRUE(world.RunUntil([&] { return result->has_value(); }, kLongDelay));
    reader.thread.draw_delay = nullptr;
    world.RunFor(kShortDelay);
    const SimLock::Guard rename_lock = world.Run(dentries.GetRenameLock().Acquire());
    EXPECT_EQ(reader.Stat(root + "/b/x"), 0) << "at step " << step;
  }
}

// The starved thread starts the dentry's timeout during or after the rename, which takes that timeout to the new name.
TEST(MoveRaceTest, LateLookupOfTheSourceDoesNotCacheTheTarget) {
  Cluster& cluster = Cluster::Get();
  World& world = cluster.world;
  Thread starved(cluster.GetMount(false));
  Thread renamer(cluster.GetMount(false));
  Thread other(cluster.GetOtherMount());
  for (const Duration renamer_delay : {0ms, 10ms, 20ms}) {
    for (size_t delayed_step = 0, step_count = 1; step_count > delayed_step; ++delayed_step) {
      const std::string directory = fmt::format("late{}", ++cluster.name_count);
      const std::string source = directory + "/x";
      const std::string target = directory + "/y";
      for (const std::string& path : {directory, source}) ASSERT_EQ(renamer.Create(path, S_IFDIR), 0);
      world.RunFor(kLongDelay);
      step_count = 0;
      starved.thread.draw_delay = [&] { return step_count++ == delayed_step ? 400ms : 0ms; };
      const auto stat_result = world.Start(starved.model.Stat(starved.thread, source, starved.status));
      world.RunFor(150ms);
      renamer.thread.draw_delay = [renamer_delay] { return renamer_delay; };
      ASSERT_EQ(renamer.Rename(source, target), 0);
      renamer.thread.draw_delay = nullptr;
      ASSERT_TRUE(world.RunUntil([&] { return stat_result->has_value(); }));
      starved.thread.draw_delay = nullptr;
      ASSERT_EQ(other.Rename(target, directory + "/z"), 0);
      EXPECT_EQ(renamer.Stat(target), ENOENT) << "step " << delayed_step << ", " << ToMilliseconds(renamer_delay);
    }
  }
}

// One mount has a file of one page open, and has written to it before.
class RefillRaceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(writer_.Create(path_, S_IFREG), 0);
    ASSERT_EQ(world_.Run(writer_.model.Open(writer_.thread, path_, O_RDWR, file_)), 0);
    for (int index = 0; index < 2; ++index) ASSERT_EQ(world_.Run(StartWrite(std::string(kPageSize, '.'))), 0);
  }
  void TearDown() override { world_.Run(writer_.model.Close(writer_.thread, file_)); }

  Task<int> StartWrite(std::string data) { return writer_.model.Write(writer_.thread, file_, 0, std::move(data)); }
  Task<int> StartRead() { return reader_.model.Read(reader_.thread, file_, 0, 1, /*uses_attributes=*/true, data_); }
  void ReclaimPages() {
    std::erase_if(file_.dentry->inode->pages, [](const auto& entry) { return entry.second->lock.IsFree(); });
  }

  World& world_ = Cluster::Get().world;
  SimulatedMount& mount_ = Cluster::Get().GetMount(/*cache_file_names=*/false);
  Thread reader_{mount_};
  Thread writer_{mount_};
  const std::string path_ = std::to_string(++Cluster::Get().name_count);
  KernelModel::File file_;
  std::string data_;
};

TEST_F(RefillRaceTest, ReadSeesAWriteWhosePageWasReclaimedAndRefilled) {
  char byte = 'a';
  for (const size_t length : {size_t{1}, size_t{kPageSize}}) {
    for (int step = 0, step_count = 1; step < step_count; ++step, ++byte) {
      step_count = 0;
      writer_.thread.draw_delay = [&] { return step_count++ == step ? kShortDelay : 0s; };
      const auto write = world_.Start(StartWrite(std::string(length, byte)));
      ASSERT_TRUE(world_.RunUntil([&] { return step_count > step || write->has_value(); }));
      ReclaimPages();
      ASSERT_EQ(world_.Run(StartRead()), 0);
      ASSERT_TRUE(world_.RunUntil([&] { return *write == 0; }, kLongDelay));
      writer_.thread.draw_delay = nullptr;
      ASSERT_EQ(world_.Run(StartRead()), 0);
      EXPECT_EQ(data_, std::string(1, byte)) << "at step " << step << " of a write of " << length << " bytes";
    }
  }
}

TEST_F(RefillRaceTest, PageStaysCachedWhileWritesAlternateWithReads) {
  ReclaimPages();
  int drop_count = 0;
  for (int index = 0; index < 10; ++index) {
    ASSERT_EQ(world_.Run(StartRead()), 0);
    ASSERT_EQ(world_.Run(StartWrite("x")), 0);
    drop_count += file_.dentry->inode->pages.empty() ? 1 : 0;
  }
  EXPECT_LE(drop_count, 1);
}

// Both mounts have a file of kInitialSize open for writing.
class SizeRaceTest : public testing::Test {
 protected:
  static constexpr uint64_t kBlockSize = 1024;
  static constexpr uint64_t kInitialSize = 4 * kBlockSize;

  void SetUp() override {
    world_.RunFor(kRecoveryTime);
    ASSERT_EQ(other_.Create(path_, S_IFREG), 0);
    ASSERT_EQ(world_.Run(other_.model.Open(other_.thread, path_, O_WRONLY, other_file_)), 0);
    ASSERT_EQ(world_.Run(writer_.model.Open(writer_.thread, path_, O_WRONLY, written_file_)), 0);
    ASSERT_EQ(world_.Run(WriteBlock(writer_, written_file_, /*end=*/kBlockSize)), 0);
    ASSERT_EQ(world_.Run(WriteBlock(other_, other_file_, /*end=*/kInitialSize)), 0);
    ASSERT_EQ(world_.Run(other_.model.Sync(other_.thread, other_file_)), 0);
  }

  void TearDown() override {
    world_.GetFabric().SetDelayFunction(nullptr);
    world_.Run(writer_.model.Close(writer_.thread, written_file_));
    world_.Run(other_.model.Close(other_.thread, other_file_));
  }

  static Task<int> WriteBlock(Thread& writer, const KernelModel::File& file, uint64_t end) {
    return writer.model.Write(writer.thread, file, end - kBlockSize, std::string(kBlockSize, 'x'));
  }

  World& world_ = Cluster::Get().world;
  SimulatedMount& mount_ = Cluster::Get().GetMount(/*cache_file_names=*/false);
  Thread reader_{mount_};
  Thread writer_{mount_};
  Thread other_{Cluster::Get().GetOtherMount()};
  const std::string path_ = std::to_string(++Cluster::Get().name_count);
  KernelModel::File written_file_;
  KernelModel::File other_file_;
};

TEST_F(SizeRaceTest, StatDuringTwoWritesGivesASizeThatTheFileHad) {
  constexpr uint64_t kFinalSize = 12 * kBlockSize;
  constexpr uint64_t kShorterEnd = 7 * kBlockSize;
  bool is_read_answered = false;
  world_.GetFabric().SetDelayFunction([&](const Message& message) -> Duration {
    if (&message.target != &mount_.GetProcess()) return 0s;
    if (message.method == methods::kMutate.id) return kShortDelay;
    pb::GetInodeRequest request;
    const bool reads_size = message.method == methods::kGetInode.id &&
                            request.ParseFromString(std::string(message.request_payload)) &&
                            !request.needs_only_permissions();
    is_read_answered |= reads_size;
    return reads_size ? kShortDelay : 0s;
  });
  const auto result = world_.Start(reader_.model.StatFile(reader_.thread, written_file_, reader_.status));
  ASSERT_TRUE(world_.RunUntil([&] { return is_read_answered; }, 1s));
  EXPECT_EQ(world_.Run(WriteBlock(other_, other_file_, kFinalSize)), 0);
  EXPECT_EQ(world_.Run(WriteBlock(writer_, written_file_, kShorterEnd)), 0);
  ASSERT_TRUE(world_.RunUntil([&] { return *result == 0; }, kLongDelay));
  EXPECT_THAT(reader_.status.size, AnyOf(kInitialSize, kFinalSize));
}

class SendfileRaceTest : public SizeRaceTest {
 protected:
  void SetUp() override {
    SizeRaceTest::SetUp();
    ASSERT_EQ(world_.Run(reader_.model.Open(reader_.thread, path_, O_RDONLY, read_file_)), 0);
    ASSERT_EQ(SendBlock(/*end=*/kInitialSize).size(), kBlockSize);
  }

  void TearDown() override {
    world_.Run(reader_.model.Close(reader_.thread, read_file_));
    SizeRaceTest::TearDown();
  }

  // Reads as sendfile(2) does.
  std::string SendBlock(uint64_t end) {
    std::string data;
    EXPECT_EQ(world_.Run(reader_.model.Read(reader_.thread, read_file_, end - kBlockSize, kBlockSize,
                                            /*uses_attributes=*/false, data)),
              0);
    return data;
  }

  KernelModel::File read_file_;
};

TEST_F(SendfileRaceTest, SeesAWriteDuringAStarvedTruncation) {
  constexpr uint64_t kTruncatedSize = 10 * kBlockSize;
  constexpr uint64_t kWrittenEnd = 9 * kBlockSize;
  bool is_committed = false;
  world_.GetFabric().SetDelayFunction([&](const Message& message) {
    is_committed |= &message.target == &mount_.GetProcess() && message.method == methods::kMutate.id;
    return Duration::zero();
  });
  writer_.thread.draw_delay = [&]() -> Duration { return is_committed ? 1s : 0s; };
  const auto result = world_.Start(writer_.model.Truncate(writer_.thread, written_file_, kTruncatedSize));
  ASSERT_TRUE(world_.RunUntil([&] { return is_committed; }, 1s));
  world_.RunFor(kShortDelay);
  writer_.thread.draw_delay = nullptr;
  EXPECT_EQ(world_.Run(WriteBlock(other_, other_file_, kWrittenEnd)), 0);
  EXPECT_EQ(SendBlock(kWrittenEnd), std::string(kBlockSize, 'x'));
  EXPECT_FALSE(result->has_value());
  ASSERT_TRUE(world_.RunUntil([&] { return *result == 0; }, kLongDelay));
  EXPECT_EQ(SendBlock(kWrittenEnd).size(), kBlockSize);
}

// The kernel applies the size in any reply to a SETATTR, and drops the pages beyond it.
TEST_F(SendfileRaceTest, SeesAnOwnWriteAfterAChmodBesideABlockedInvalidation) {
  constexpr uint64_t kWrittenEnd = 9 * kBlockSize;
  ASSERT_EQ(world_.Run(WriteBlock(writer_, written_file_, kWrittenEnd)), 0);
  auto draw_delay = std::exchange(Cluster::Get().kernel.draw_worker_delay, [] { return kLongDelay; });
  EXPECT_EQ(world_.Run(reader_.model.ChangeMode(reader_.thread, path_, S_IRWXU)), 0);
  EXPECT_EQ(read_file_.dentry->inode->attributes.size, kWrittenEnd);
  EXPECT_EQ(SendBlock(kWrittenEnd), std::string(kBlockSize, 'x'));
  Cluster::Get().kernel.draw_worker_delay = std::move(draw_delay);
  world_.RunFor(4 * kLongDelay);
}

// An expected failure, which README.md lists: the correct result is the block. The first writes make the shard classify
// the mount as slow.
TEST_F(SendfileRaceTest, MissesAWriteOnASlowMount) {
  constexpr Duration kMessageDelay = 300ms;
  world_.GetFabric().SetDelayFunction(
      [&](const Message& message) -> Duration { return &message.target == &mount_.GetProcess() ? kMessageDelay : 0s; });
  uint64_t end = kInitialSize;
  for (int index = 0; index < 20; ++index) {
    world_.RunFor(2 * kMessageDelay);
    EXPECT_EQ(world_.Run(WriteBlock(other_, other_file_, end += kBlockSize)), 0);
  }
  EXPECT_EQ(SendBlock(end), "");
  world_.RunFor(kLongDelay);
  EXPECT_EQ(SendBlock(end).size(), kBlockSize);
}

}  // namespace
}  // namespace firn::sim
