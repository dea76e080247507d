// Measures the event loop, the network, the disk and the store, each by itself. Usage: runtime_bench [SECTION...]

#include <malloc.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <thread>

#include "common/coding.h"
#include "runtime/local_disk.h"
#include "support/echo_cluster.h"

namespace firn {
namespace {

constexpr Duration kRunDuration = 1s;
constexpr Duration kCallTimeout = 60s;

double ToMicroseconds(Duration duration) { return std::chrono::duration<double, std::micro>(duration).count(); }

void PrintMean(std::string_view name, int count, FunctionRef<void(int index)> operation) {
  const TimePoint start = GetNow();
  for (int index = 0; index < count; ++index) operation(index);
  fmt::print("{:<40} {:.3f} us\n", name, ToMicroseconds(GetNow() - start) / count);
}

Task<> RepeatUntil(TimePoint deadline, FunctionRef<Task<>()> operation, std::vector<Duration>& latencies) {
  for (TimePoint start = GetNow(); start < deadline; start += latencies.back()) {
    co_await operation();
    latencies.push_back(GetNow() - start);
  }
}

// Keeps `concurrency` operations in flight. Each moves `byte_count` bytes.
void PrintLatencies(std::string_view name, int concurrency, size_t byte_count, FunctionRef<Task<>()> operation) {
  std::vector<Duration> latencies;
  const TimePoint start = GetNow();
  TaskScope tasks;
  for (int index = 0; index < concurrency; ++index)
    tasks.Spawn(RepeatUntil(start + kRunDuration, operation, latencies));
  SystemLoop::GetCurrent().RunUntilComplete(tasks.WaitUntilAtMost(0));
  const double rate = 1e6 * static_cast<double>(latencies.size()) / ToMicroseconds(GetNow() - start);
  std::ranges::sort(latencies);
  const auto get_quantile = [&](size_t per_mille) {
    return ToMicroseconds(latencies[latencies.size() * per_mille / 1000]);
  };
  fmt::print("{:<40} {:.0f}/s, {:.0f} MB/s, p50 {:.1f} us, p99 {:.1f} us, p99.9 {:.1f} us\n", name, rate,
             rate * static_cast<double>(byte_count) / 1e6, get_quantile(500), get_quantile(990), get_quantile(999));
}

Task<> PostAndReturn(EventLoop& other) {
  const Future<bool> returned;
  other.Post([returned, &own = EventLoop::GetCurrent()] { own.Post([returned] { returned.Set(true); }); });
  co_await returned.Take();
}

void MeasureLoop(SystemLoop& loop) {
  PrintMean("post, batches of 100", 5'000'000, [&](int index) {
    loop.Post([] {});
    if (index % 100 == 0) loop.Stop(), loop.Run();
  });
  const TimePoint deadline = GetNow() + 1h;
  PrintMean("start and cancel a timer", 5'000'000, [&](int) { loop.CancelTimer(loop.StartTimer(deadline, [] {})); });
  LoopThread other;
  PrintLatencies("post to another loop and back", 1, 0, [&] { return PostAndReturn(other.GetLoop()); });
}

template <typename Response>
Task<> CallAndCheck(Network& network, Method<Bytes, Response> method, const Bytes& request) {
  const Result<Response> response = co_await CallNode(network, {1, 0}, method, request, kCallTimeout);
  FIRN_CHECK(response.ok(), "{}", response.status().ToString());
  if constexpr (std::is_same_v<Response, Bytes>) FIRN_CHECK(response->value() == request.value());
}

// The threads are asleep or busy elsewhere when a real request arrives, so the pause is longer than they poll.
void PrintPausedLatency(SystemLoop& loop, std::string_view name, FunctionRef<Task<>()> operation) {
  std::vector<Duration> latencies(1000);
  for (Duration& latency : latencies) {
    std::this_thread::sleep_for(1ms);
    const TimePoint start = GetNow();
    loop.RunUntilComplete(operation());
    latency = GetNow() - start;
  }
  std::ranges::sort(latencies);
  fmt::print("{:<40} p50 {:.1f} us, p99 {:.1f} us\n", name, ToMicroseconds(latencies[500]),
             ToMicroseconds(latencies[990]));
}

void MeasureOneClient(SystemLoop& loop, size_t max_direct_client_count) {
  EchoCluster cluster;
  ServerOptions options = cluster.GetServerOptions(1);
  options.max_direct_client_count = max_direct_client_count;
  const EchoServer server(options);
  const std::unique_ptr<Network> network = cluster.CreateClientFactory().CreateNetwork();
  const Bytes small = MakeBytes(std::string(100, 'x'));
  const Bytes large = MakeBytes(std::string(kMaxChunkSize, 'x'));
  loop.RunUntilComplete(CallAndCheck(*network, kEcho, small));
  PrintLatencies("echo 100 B, 1 in flight", 1, 100, [&] { return CallAndCheck(*network, kEcho, small); });
  PrintPausedLatency(loop, "echo 100 B, 1 ms apart", [&] { return CallAndCheck(*network, kEcho, small); });
  PrintLatencies("echo 100 B, 256 in flight", 256, 100, [&] { return CallAndCheck(*network, kEcho, small); });
  PrintLatencies("send 4 MiB, 4 in flight", 4, kMaxChunkSize, [&] { return CallAndCheck(*network, kDiscard, large); });
}

void MeasureNetwork(SystemLoop& loop) {
  fmt::print("direct connection\n");
  MeasureOneClient(loop, /*max_direct_client_count=*/1);
  fmt::print("shared connection\n");
  MeasureOneClient(loop, /*max_direct_client_count=*/0);
}

void MeasureConnections(SystemLoop& loop) {
  constexpr int kClientCount = 3000;
  EchoCluster cluster;
  const EchoServer server(cluster.GetServerOptions(1, 4));
  const ClientNetworkFactory factory = cluster.CreateClientFactory();
  const size_t initial_memory = mallinfo2().uordblks;
  const Bytes request;
  std::vector<std::unique_ptr<Network>> networks;
  TaskScope tasks;
  PrintMean("connect, 3000 at once, each", kClientCount, [&](int index) {
    tasks.Spawn(CallAndCheck(*networks.emplace_back(factory.CreateNetwork()), kEcho, request));
    if (index + 1 == kClientCount) loop.RunUntilComplete(tasks.WaitUntilAtMost(0));
  });
  fmt::print("{:<40} {} B\n", "memory of both ends", (mallinfo2().uordblks - initial_memory) / kClientCount);

  // No two requests share a packet. FIRN_POLL_MICROSECONDS=0 keeps polling out of the processor time.
  const Bytes small = MakeBytes(std::string(100, 'x'));
  size_t call_count = 0;
  const std::clock_t start_time = std::clock();
  PrintLatencies("echo 100 B, connections in turn", 256, 100,
                 [&] { return CallAndCheck(*networks[call_count++ % kClientCount], kEcho, small); });
  fmt::print("{:<40} {:.1f} us\n", "processor time of both ends, each",
             1e6 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / static_cast<double>(call_count));
}

Task<> Commit(File& file, uint64_t offset, size_t size) {
  FIRN_CHECK((co_await file.WriteAndSync(offset, std::string(size, 'x'))).ok());
}

void MeasureLog(SystemLoop& loop) {
  constexpr size_t kSegmentSize = 4 * kMiB;
  constexpr size_t kRecordSize = 300;
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = CreateLocalDisk(directory.GetPath(), kMiB);
  const std::shared_ptr<File> file = *loop.RunUntilComplete(disk->OpenFile("log", Disk::OpenMode::kCreate));
  FIRN_CHECK(loop.RunUntilComplete(file->WriteAndSync(0, std::string(kSegmentSize, '\0'))).ok());
  uint64_t offset = 0;
  PrintLatencies("commit 300 B to a pre-written file", 1, kRecordSize,
                 [&] { return Commit(*file, (offset += kRecordSize) % (kSegmentSize - kRecordSize), kRecordSize); });
}

std::string MakeKey(char table, uint64_t number) {
  std::string key(1, table);
  AppendBigEndian(key, number);
  return key;
}

void PutFile(KeyValueStore& store, uint64_t number) {
  pb::Attributes inode;
  inode.set_fid(MakeFid(1, number));
  inode.set_mode(0100644);
  inode.set_uid(1000 + number / 5000);
  inode.set_size(GetRandom() % kGiB);
  inode.set_atime(GetWallTime());
  inode.set_mtime(inode.atime());
  inode.set_ctime(inode.atime());
  WriteBatch batch;
  batch.Put(MakeKey('i', number), inode.SerializeAsString());
  batch.Put(MakeKey('d', GetRandom() % 1000) + fmt::format("run-{}.nc", number), MakeKey('f', number));
  store.Write(batch);
}

// Adds an item to a queue, and removes the first by a scan from the queue's start.
void CycleQueue(KeyValueStore& store, int index) {
  WriteBatch batch;
  store.Scan("q", "r", [&](std::string_view key, std::string_view /*value*/) {
    batch.Delete(std::string(key));
    return false;
  });
  batch.Put(MakeKey('q', index), "");
  store.Write(batch);
}

void MeasureStore(SystemLoop& loop) {
  constexpr int kFileCount = 2'000'000;
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = CreateLocalDisk(directory.GetPath(), ClusterConfig().store_memory_limit);
  const std::unique_ptr<KeyValueStore> store = *loop.RunUntilComplete(disk->OpenStore("store", {.has_own_log = false}));
  PrintMean("write an entry and an inode", kFileCount, [&](int index) { PutFile(*store, 2 * index); });
  FIRN_CHECK(loop.RunUntilComplete(store->Sync()).ok());
  PrintMean("get a present key", 300'000,
            [&](int) { FIRN_CHECK(store->Get(MakeKey('i', GetRandom() % kFileCount * 2))); });
  PrintMean("get an absent key", 300'000,
            [&](int) { FIRN_CHECK(!store->Get(MakeKey('i', GetRandom() % kFileCount * 2 + 1))); });
  uint64_t byte_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory.GetPath() / "store")) {
    std::error_code error;
    if (const uint64_t size = entry.file_size(error); !error) byte_count += size;
  }
  fmt::print("{:<40} {} B\n", "disk space per file", byte_count / kFileCount);
  PrintMean("cycle a queue", 20'000, [&](int index) { CycleQueue(*store, index); });
}

}  // namespace
}  // namespace firn

int main(int argc, char** argv) {
  using namespace firn;
  const std::map<std::string_view, void (*)(SystemLoop&)> sections = {{"loop", MeasureLoop},
                                                                      {"network", MeasureNetwork},
                                                                      {"connections", MeasureConnections},
                                                                      {"log", MeasureLog},
                                                                      {"store", MeasureStore}};
  std::vector<std::string_view> names(argv + 1, argv + argc);
  if (names.empty())
    std::ranges::transform(sections, std::back_inserter(names), [](const auto& section) { return section.first; });
  SystemLoop loop;
  for (const std::string_view name : names) {
    if (!sections.contains(name)) {
      fmt::print(stderr, "unknown section {}: expected loop, network, connections, log or store\n", name);
      return 2;
    }
    sections.at(name)(loop);
  }
}
