// A slow or half-connected data node, archive node or mover costs no more than one that is cut off (I14).
#include <array>
#include <map>
#include <optional>
#include <tuple>

#include <gmock/gmock.h>

#include "cluster/meta_methods.h"
#include "cluster/shard_router.h"
#include "sim/runtime/slow_process.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

constexpr uint64_t kFileSize = 256 * kKiB;
constexpr size_t kFileCount = 200;
// Slowness counts once it has lasted for seconds, whereas silence counts sooner.
constexpr Duration kDetectionMargin = 5s;

// One cluster. A test builds one for each fault, one after the other.
class FaultyCluster : public HsmClusterTest {
 public:
  explicit FaultyCluster(Role role) {
    config.archive_bandwidth = 512 * kKiB;
    config.archive_volume_size = 4 * kMiB;
    config.max_inline_file_size = 0;
    StartCluster();
    victim_ = (role == kDataRole ? data_nodes : role == kArchiveRole ? archive_nodes : movers).front();
    world.GetFabric().SetDelayFunction(
        [this](const sim::Message& message) { return slow_process_ ? slow_process_->GetDelay(message) : 0s; });
  }

  void SlowDown(const sim::Slowness& slowness) { slow_process_.emplace(world, *victim_, slowness); }
  void Isolate() { world.GetFabric().Isolate(*victim_); }
  void CutOffFromArchiveNode() { world.GetFabric().Partition({victim_}, {archive_nodes.front()}); }
  void CutOffFromDataNodes() { world.GetFabric().Partition({victim_}, data_nodes); }
  NodeId GetVictim() const { return victim_->GetNodeId(); }

  // `inject_fault` runs one second into the restore.
  Duration MeasureRestore(FunctionRef<void()> inject_fault) {
    const Files files = CreateReleasedFiles(kFileCount, kFileSize);
    UnloadDrives();
    const TimePoint start_time = world.GetNow();
    const Outcome outcome = StartRequest(pb::HSM_RESTORE, files);
    world.RunFor(1s);
    inject_fault();
    EXPECT_EQ(WaitForOutcome(outcome), pb::OK);
    const Duration duration = world.GetNow() - start_time;
    ExpectOriginalContent(files, kFileSize);
    return duration;
  }

  // Writes and reads small files, one at a time.
  Duration MeasureFileTransfers(uint64_t size) {
    const Files files = CreateFiles(1, size);
    const TimePoint start_time = world.GetNow();
    for (int count = 0; count < 2000; ++count) {
      WriteFile(files[0].fid(), 0, MakeContent(files[0].fid(), size));
      ExpectOriginalContent(files, size);
    }
    return world.GetNow() - start_time;
  }

  std::vector<NodeId> ListSlowNodes(Duration delay) {
    world.RunFor(delay);
    ShardRouter router(world.GetNetwork(), config);
    const auto status = world.Run(router.Call(kFirstShard, methods::kGetShardStatus, {}, GetNow() + 10s));
    return {status->slow_nodes().begin(), status->slow_nodes().end()};
  }

  void Recover() { slow_process_.reset(); }

 private:
  void TestBody() override {}

  sim::Process* victim_ = nullptr;
  std::optional<sim::SlowProcess> slow_process_;
};

Duration MeasureRestore(Role role, FunctionRef<void(FaultyCluster&)> inject_fault) {
  FaultyCluster cluster(role);
  return cluster.MeasureRestore([&] { inject_fault(cluster); });
}

void ExpectNoCostAboveIsolation(Role role, FunctionRef<void(FaultyCluster&)> inject_fault) {
  static std::map<Role, Duration> isolated_durations;  // The simulation is deterministic.
  Duration& isolated_duration = isolated_durations[role];
  if (isolated_duration == 0s)
    isolated_duration = MeasureRestore(role, [](FaultyCluster& cluster) { cluster.Isolate(); });
  const Duration duration = MeasureRestore(role, inject_fault);
  testing::Test::RecordProperty(
      "milliseconds", fmt::format("{} against {}", ToMilliseconds(duration), ToMilliseconds(isolated_duration)));
  EXPECT_LT(ToMilliseconds(duration), ToMilliseconds(isolated_duration + kDetectionMargin));
}

constexpr std::array<sim::Slowness, 3> kSlownessKinds = {
    {{.send_delay = 200ms}, {.bytes_per_second = 250'000}, {.loss_probability = 0.1}}};

class SlowRestoreTest : public testing::TestWithParam<std::tuple<Role, size_t>> {};

TEST_P(SlowRestoreTest, TakesNoLongerThanWithoutTheNode) {
  const auto [role, kind] = GetParam();
  ExpectNoCostAboveIsolation(role, [kind](FaultyCluster& cluster) { cluster.SlowDown(kSlownessKinds[kind]); });
}

INSTANTIATE_TEST_SUITE_P(Roles, SlowRestoreTest,
                         testing::Combine(testing::Values(kDataRole, kArchiveRole, kMoverRole),
                                          testing::Values(0, 1, 2)));

TEST(HalfConnectedMoverTest, OtherMoverReadsTheArchiveNode) {
  ExpectNoCostAboveIsolation(kMoverRole, [](FaultyCluster& cluster) { cluster.CutOffFromArchiveNode(); });
}

TEST(HalfConnectedMoverTest, OtherMoverWritesToTheDataNodes) {
  ExpectNoCostAboveIsolation(kMoverRole, [](FaultyCluster& cluster) { cluster.CutOffFromDataNodes(); });
}

TEST(SlowStorageTest, StatusNamesTheNodeUntilItHasRecovered) {
  for (const Role role : {kArchiveRole, kMoverRole}) {
    FaultyCluster cluster(role);
    EXPECT_THAT(cluster.ListSlowNodes(20s), testing::IsEmpty());
    cluster.SlowDown({.send_delay = 200ms});
    EXPECT_THAT(cluster.ListSlowNodes(10s), testing::ElementsAre(cluster.GetVictim()));
    cluster.Recover();
    EXPECT_THAT(cluster.ListSlowNodes(20s), testing::IsEmpty());
  }
}

class SlowDataNodeTest : public testing::TestWithParam<sim::Slowness> {};

TEST_P(SlowDataNodeTest, WritesAndReadsTakeNoLongerThanWithoutIt) {
  const auto measure = [](FunctionRef<void(FaultyCluster&)> inject_fault) {
    FaultyCluster cluster(kDataRole);
    inject_fault(cluster);
    return ToMilliseconds(cluster.MeasureFileTransfers(4 * kKiB));
  };
  static const int64_t isolated_ms = measure([](FaultyCluster& cluster) { cluster.Isolate(); });
  const int64_t slow_ms = measure([](FaultyCluster& cluster) { cluster.SlowDown(GetParam()); });
  RecordProperty("milliseconds", fmt::format("{} against {}", slow_ms, isolated_ms));
  EXPECT_LT(slow_ms, isolated_ms * 11 / 10);
}

INSTANTIATE_TEST_SUITE_P(Kinds, SlowDataNodeTest,
                         testing::Values(kSlownessKinds[0], kSlownessKinds[1], kSlownessKinds[2],
                                         sim::Slowness{.send_delay = 20ms}));

}  // namespace
}  // namespace firn::mover
