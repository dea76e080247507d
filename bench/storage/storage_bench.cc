// Measures three data nodes and one archive drive on the real runtime, without metadata servers. Every byte that is
// read is checked. Stores up to 3 GiB in the temporary directory. Usage: storage_bench [data | archive]

#include <algorithm>
#include <random>

#include <spdlog/spdlog.h>

#include "archive/archive_client.h"
#include "archive/archive_server.h"
#include "data/chunk_client.h"
#include "data/data_server.h"
#include "support/echo_cluster.h"

namespace firn {
namespace {

constexpr Duration kTimeout = 60s;
constexpr NodeId kFirstNode = 1;

// Nodes of one role in this process, and a mover's network on a thread of its own.
class LocalNodes {
 public:
  LocalNodes(ClusterConfig cluster_config, Role role, NodeId count, ServiceFactory factory)
      : config(std::move(cluster_config)), addresses_(count + 2) {
    config.cluster_id = GenerateClusterId();
    FIRN_CHECK(CreateAuthority(directory_.GetPath(), config.cluster_id).ok());
    std::vector<Role> roles(count, role);
    roles.insert(roles.end(), {kMetaRole, kMoverRole});  // The metadata node never starts.
    for (NodeId node = 1; node <= roles.size(); ++node) {
      config.nodes.push_back({node, std::to_string(node), roles[node - 1], addresses_[node - 1].address});
    }
    for (NodeId node = 1; node <= count; ++node) {
      ServerHost& host = *hosts_.emplace_back(
          *ServerHost::Create({config, node, directory_.GetPath() / std::to_string(node), Issue(role, node), 1}));
      services_.push_back(*host.GetReactorThread(0).RunTask(factory(host.GetEnvironment())));
    }
    const ClientNetworkFactory networks = *ClientNetworkFactory::Create(config, Issue(kMoverRole, count + 2));
    network = thread.RunFunction([&] { return networks.CreateNetwork(); });
  }
  ~LocalNodes() {
    thread.RunFunction([this] { network.reset(); });
    for (size_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index]->GetReactorThread(0).RunFunction([&] { services_[index].reset(); });
    }
  }

  ClusterConfig config;
  LoopThread thread;
  std::unique_ptr<Network> network;

 private:
  CredentialPaths Issue(Role role, NodeId node) {
    return *IssueCertificate(directory_.GetPath(), std::to_string(node), {config.cluster_id, role, node});
  }

  TemporaryDirectory directory_;
  std::vector<ReservedAddress> addresses_;
  std::vector<std::unique_ptr<ServerHost>> hosts_;
  std::vector<std::unique_ptr<Service>> services_;
};

struct Workload {
  uint64_t size;
  uint64_t count;
  size_t concurrency = 1;
};

// Different for neighbouring values of `index`.
std::string_view GetContent(uint64_t index, uint64_t size) {
  static const std::string random_bytes = [] {
    std::string bytes(2 * kMaxChunkSize, '\0');
    std::ranges::generate(bytes, std::mt19937(std::random_device()()));
    return bytes;
  }();
  return std::string_view(random_bytes).substr(index * 61 % kMaxChunkSize, size);
}

void PrintRate(std::string_view name, const Workload& workload, TimePoint start) {
  const double rate = static_cast<double>(workload.count) / std::chrono::duration<double>(GetNow() - start).count();
  fmt::print("{:<28} {:>5} KiB x {:>4} in flight {:>9.0f} /s {:>7.0f} MiB/s\n", name, workload.size / kKiB,
             workload.concurrency, rate, rate * static_cast<double>(workload.size) / kMiB);
}

Task<> TransferChunk(ChunkClient& client, ChunkId id, uint64_t size, bool is_write) {
  const std::string_view content = GetContent(id.nonce, size);
  if (is_write) {
    const Status status = co_await client.WriteChunk(id, std::string(content), GetNow() + kTimeout);
    FIRN_CHECK(status.ok(), "{}", status.ToString());
  } else {
    FIRN_CHECK(*co_await client.ReadChunk(id, 0, size, GetNow() + kTimeout) == content);
  }
}

Task<> MeasureChunks(LocalNodes& nodes, Workload workload) {
  const std::unique_ptr<ChunkClient> client = ChunkClient::Create(*nodes.network, nodes.config);
  FIRN_CHECK((co_await client->GetCapacity(GetNow() + kTimeout)).ok());  // Connects.
  for (const bool is_write : {true, false}) {
    const TimePoint start = GetNow();
    TaskScope transfers;
    for (uint64_t index = 0; index < workload.count; ++index) {
      co_await transfers.WaitUntilAtMost(workload.concurrency - 1);
      transfers.Spawn(TransferChunk(*client, {MakeFid(kFirstShard, index + 1), 1, index}, workload.size, is_write));
    }
    co_await transfers.WaitUntilAtMost(0);
    PrintRate(is_write ? "chunk write" : "chunk read", workload, start);
  }
}

// The reader verifies the checksums.
Task<> MeasureDrive(LocalNodes& nodes, Workload workload) {
  const std::unique_ptr<ArchiveClient> client = ArchiveClient::Create(*nodes.network, nodes.config);
  const uint64_t bandwidth = nodes.config.archive_bandwidth / kMiB;
  std::unique_ptr<VolumeWriter> writer = *co_await client->OpenWriter(kFirstNode, GetNow() + kTimeout);
  std::vector<CopyToRead> copies;
  uint64_t volume = 0;
  TimePoint start = GetNow();
  for (uint64_t index = 1; index <= workload.count; ++index) {
    pb::CopyDescriptor descriptor;
    descriptor.mutable_id()->set_fid(MakeFid(kFirstShard, index));
    descriptor.set_size(workload.size);
    FIRN_CHECK((co_await writer->Append(descriptor, std::string(GetContent(index, workload.size)))).ok());
    if (index % kMaxBatchSize != 0 && index != workload.count) continue;
    const std::vector<VolumeWriter::FlushedCopy> flushed_copies = *co_await writer->Flush();
    for (const VolumeWriter::FlushedCopy& copy : flushed_copies) {
      FIRN_CHECK(copy.status.ok());
      copies.push_back({copy.id, copy.location.offset(), workload.size, copy.checksum});
      volume = copy.location.volume();
    }
  }
  PrintRate(fmt::format("archive write, {} MiB/s", bandwidth), workload, start);
  writer.reset();

  const std::unique_ptr<VolumeReader> reader = *co_await client->OpenReader(kFirstNode, volume, GetNow() + kTimeout);
  start = GetNow();
  reader->Enqueue(std::move(copies));
  for (uint64_t count = 0; count < workload.count;) {
    const std::vector<CopyPiece> pieces = *co_await reader->ReadNext();
    FIRN_CHECK(std::ranges::all_of(pieces, &Status::ok, &CopyPiece::status));
    count += pieces.size();
  }
  PrintRate(fmt::format("archive read, {} MiB/s", bandwidth), workload, start);
}

void MeasureDataNodes() {
  for (const Workload& workload :
       {Workload{4 * kKiB, 2000, 1}, {4 * kKiB, 100000, 1024}, {64 * kKiB, 12000, 256}, {kMaxChunkSize, 256, 8}}) {
    LocalNodes nodes({}, kDataRole, 3, StartDataServer);
    nodes.thread.RunTask(MeasureChunks(nodes, workload));
  }
}

// With the default bandwidth, and with one that leaves only this code's own limit.
void MeasureArchive() {
  for (const uint64_t bandwidth : {400 * kMiB, 64 * kGiB}) {
    for (const Workload& workload : {Workload{4 * kKiB, 100000}, {kMaxChunkSize, 200}}) {
      LocalNodes nodes({.archive_mount_latency = 0s, .archive_bandwidth = bandwidth, .archive_full_seek_time = 0s},
                       kArchiveRole, 1, StartArchiveServer);
      nodes.thread.RunTask(MeasureDrive(nodes, workload));
    }
  }
}

}  // namespace
}  // namespace firn

int main(int argument_count, char** arguments) {
  const std::string_view section = argument_count > 1 ? arguments[1] : "";
  firn::PrepareProcess();
  spdlog::set_level(spdlog::level::err);
  if (section != "archive") firn::MeasureDataNodes();
  if (section != "data") firn::MeasureArchive();
}
