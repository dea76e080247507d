// Many mounts write one file at once, through a slow network. See journal/thousands-of-writers.md.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "data/data_server.h"
#include "meta/meta_server.h"
#include "sim/mount/simulated_mount.h"

namespace firn::sim {
namespace {

constexpr size_t kWriterCount = 100;
constexpr size_t kWritesPerMount = 6;
// Each write keeps its page locked until the reply, because it covers only a part of it.
constexpr size_t kRecordSize = kPageSize / 4;
constexpr size_t kFileSize = kWriterCount * kWritesPerMount * kRecordSize;
constexpr Duration kMessageInterval = 100us;  // Of the shard's messages to all mounts.
constexpr Duration kMaxUploadTime = 1s;
// A write waits for its own upload, and in each of two rounds of queries for those of the other mounts.
constexpr Duration kMaxWriteDuration = 3 * kMaxUploadTime + 500ms;

std::string MakeRecord(size_t index) { return fmt::format("{:{}}", index, kRecordSize); }

struct Host {
  Host(World& world, SimulatedKernel& kernel, const ClusterConfig& config, size_t index)
      : mount(world, kernel, fmt::format("mount{}", index), {.config = config, .client = {.connect_eagerly = true}}),
        thread(kernel.AddThread(mount.GetHost())) {}

  SimulatedMount mount;
  KernelModel& model = mount.GetModel();
  KernelThread& thread;
  KernelModel::File file;
};

// The fibers of the mounts cannot be unwound, so all tests share one cluster.
class Cluster {
 public:
  static Cluster& Get() {
    static auto* const cluster = new Cluster();
    return *cluster;
  }

  World world;
  SimulatedKernel kernel{world};
  std::deque<Host> writers;
  std::optional<Host> reader;

 private:
  Cluster() {
    config_.restore_on_fault = false;  // The model has no ptrace.
    world.AddNodes(config_, kMetaRole, StartMetaServer);
    data_nodes_ = world.AddNodes(config_, kDataRole, StartDataServer);
    reader.emplace(world, kernel, config_, kWriterCount);
    while (writers.size() < kWriterCount) writers.emplace_back(world, kernel, config_, writers.size());
    world.RunFor(10s);
    world.GetFabric().GetConditions() = {.min_latency = 1ms, .max_latency = 3ms};
    world.GetFabric().SetDelayFunction([this](const Message& message) { return GetMessageDelay(message); });
  }

  Duration GetMessageDelay(const Message& message) {
    if (!message.target.GetName().starts_with("mount")) return 0s;
    if (std::ranges::count(data_nodes_, &message.source) > 0) return world.GetRandom().GetDuration(0s, kMaxUploadTime);
    link_idle_time_ = std::max(link_idle_time_, world.GetNow()) + kMessageInterval;
    return link_idle_time_ - world.GetNow();
  }

  ClusterConfig config_ = MakeClusterConfig({.archive_count = 0, .mover_count = 0, .shard_count = 1});
  std::vector<Process*> data_nodes_;
  TimePoint link_idle_time_;
};

class ManyWritersTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(world_.Run(reader_.model.Open(reader_.thread, path_, O_RDONLY | O_CREAT, reader_.file)), 0);
    for (Host& host : writers_) ASSERT_EQ(world_.Run(host.model.Open(host.thread, path_, O_RDWR, host.file)), 0);
  }

  void TearDown() override {
    for (Host& host : writers_) EXPECT_EQ(world_.Run(host.model.Close(host.thread, host.file)), 0);
    EXPECT_EQ(world_.Run(reader_.model.Close(reader_.thread, reader_.file)), 0);
  }

  void RunWriters() {
    TaskScope tasks;
    for (size_t index = 0; index < kWriterCount; ++index) tasks.Spawn(WriteRecords(index));
    world_.Run(tasks.WaitUntilAtMost(0));
  }

  Task<> WriteRecords(size_t writer_index) {
    Host& host = writers_[writer_index];
    for (size_t index = writer_index; index < kWriterCount * kWritesPerMount; index += kWriterCount) {
      const TimePoint start_time = GetNow();
      if (co_await host.model.Write(host.thread, host.file, index * kRecordSize, MakeRecord(index)) != 0) {
        ++failure_count_;
      } else if (reader_.file.dentry->inode->attributes.size < (index + 1) * kRecordSize) {
        ++missed_write_count_;
      }
      max_write_duration_ = std::max(max_write_duration_, GetNow() - start_time);
      if (after_write_) after_write_(index);
    }
  }

  // Uses pread(2) on the mount that writes the next record.
  Task<> ExpectRecordOnNextWriter(size_t index) {
    Host& host = writers_[(index + 1) % kWriterCount];
    KernelThread& thread = Cluster::Get().kernel.AddThread(host.mount.GetHost());
    std::string data;
    const int error_number =
        co_await host.model.Read(thread, host.file, index * kRecordSize, kRecordSize, /*uses_attributes=*/true, data);
    EXPECT_EQ(error_number, 0) << "record " << index;
    EXPECT_TRUE(data == MakeRecord(index)) << "record " << index;
  }

  // Reads as sendfile(2) and a mapping do.
  size_t CountWrongRecords(Host& host) {
    size_t count = 0;
    for (size_t offset = 0; offset < kFileSize; offset += kRecordSize) {
      std::string data;
      world_.Run(host.model.Read(host.thread, host.file, offset, kRecordSize, /*uses_attributes=*/false, data));
      count += data != MakeRecord(offset / kRecordSize) ? 1 : 0;
    }
    return count;
  }

  const std::string path_ = testing::UnitTest::GetInstance()->current_test_info()->name();
  World& world_ = Cluster::Get().world;
  std::deque<Host>& writers_ = Cluster::Get().writers;
  Host& reader_ = *Cluster::Get().reader;
  Function<void(size_t)> after_write_;  // Gets the index of the record.
  size_t failure_count_ = 0;
  size_t missed_write_count_ = 0;  // The reader's kernel had a lower size when these returned.
  Duration max_write_duration_{};
};

TEST_F(ManyWritersTest, UnalignedWritesDoNotWaitForEachOther) {
  RunWriters();
  EXPECT_EQ(failure_count_, 0);
  EXPECT_LT(ToMilliseconds(max_write_duration_), ToMilliseconds(kMaxWriteDuration));
  EXPECT_EQ(missed_write_count_, 0);
  EXPECT_EQ(CountWrongRecords(reader_), 0);
  EXPECT_EQ(CountWrongRecords(writers_.front()), 0);
}

TEST_F(ManyWritersTest, OpenForWritingDoesNotReadTheExtentsOfAllWriters) {
  RunWriters();
  int extent_count = 0;
  world_.GetFabric().SetFilter([&](const Message& message) {
    if (message.method == methods::kGetInode.id && message.response_status != nullptr && message.body != nullptr)
      extent_count += static_cast<const pb::GetInodeResponse*>(message.body)->layout().extents_size();
    return true;
  });
  Host& host = writers_.front();
  EXPECT_EQ(world_.Run(host.model.Close(host.thread, host.file)), 0);
  EXPECT_EQ(world_.Run(host.model.Open(host.thread, path_, O_RDWR, host.file)), 0);
  world_.GetFabric().SetFilter(nullptr);
  EXPECT_EQ(extent_count, 1);
}

// The reply to a write does not wait for the pages of that mount.
TEST_F(ManyWritersTest, ReadOnAWritingMountSeesEachReturnedWrite) {
  TaskScope reads;
  after_write_ = [&](size_t index) { reads.Spawn(ExpectRecordOnNextWriter(index)); };
  RunWriters();
  world_.Run(reads.WaitUntilAtMost(0));
  EXPECT_EQ(failure_count_, 0);
}

// The reader acknowledges each new size before its kernel has it.
TEST_F(ManyWritersTest, WritesWaitForTheKernelOfAReader) {
  SimulatedKernel& kernel = Cluster::Get().kernel;
  const EventLoop* reader_loop = &reader_.mount.GetProcess().GetLoop();
  auto draw_delay = std::exchange(kernel.draw_worker_delay, [reader_loop]() -> Duration {
    return &EventLoop::GetCurrent() == reader_loop ? 300ms : 0s;
  });
  RunWriters();
  kernel.draw_worker_delay = std::move(draw_delay);
  EXPECT_EQ(failure_count_, 0);
  EXPECT_EQ(missed_write_count_, 0);
  EXPECT_EQ(CountWrongRecords(reader_), 0);
}

}  // namespace
}  // namespace firn::sim
