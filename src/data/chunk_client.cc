#include "data/chunk_client.h"

#include <algorithm>
#include <utility>

#include "cluster/map_client.h"
#include "cluster/placement.h"
#include "common/extents.h"
#include "common/retry_delays.h"
#include "data/replica_reader.h"
#include "data/replica_writer.h"

namespace firn {
namespace {

constexpr size_t kMaxConcurrentExtentReads = 32;
constexpr Duration kStatusTimeout = 500ms;

class ReplicatedChunkClient final : public ChunkClient {
 public:
  ReplicatedChunkClient(Network& network, const ClusterConfig& config, uint32_t reactor_key)
      : network_(network),
        maps_(network, config),
        reader_(network, suspects_, reactor_key),
        writer_(network, suspects_, reactor_key) {}

  Task<Status> WriteChunk(ChunkId id, std::string data, TimePoint deadline) override {
    FIRN_CHECK(!data.empty() && data.size() <= kMaxChunkSize, "chunk of {} bytes", data.size());
    while (true) {
      const uint64_t version = maps_.GetMap().version();
      const Status status =
          co_await writer_.Write(id, GetChunkReplicas(maps_.GetMap(), id), std::exchange(data, {}), deadline, &data);
      if (status.code() != pb::STALE) co_return status;
      FIRN_CO_RETURN_IF_ERROR(co_await PrepareRetry(version, deadline));
    }
  }

  Task<Result<std::string>> ReadChunk(ChunkId id, uint64_t offset, uint64_t length, TimePoint deadline) override {
    if (length == 0) co_return std::string();
    while (true) {
      const uint64_t version = maps_.GetMap().version();
      Result<std::string> data =
          co_await reader_.Read(id, GetChunkSources(maps_.GetMap(), id), offset, length, deadline);
      if (data.code() != pb::STALE) co_return data;
      FIRN_CO_RETURN_IF_ERROR(co_await PrepareRetry(version, deadline));
    }
  }

  Task<Result<std::string>> ReadExtents(std::vector<pb::Extent> extents, uint64_t offset, uint64_t length,
                                        TimePoint deadline) override {
    std::string output;
    Status status;
    TaskScope scope;
    for (const pb::Extent& extent : extents) {
      const uint64_t begin = std::max(offset, extent.offset());
      const uint64_t end = std::min(offset + length, extent.offset() + extent.length());
      if (begin >= end || IsHoleExtent(extent)) continue;
      if (!extent.has_chunk()) {
        output.resize(length);
        output.replace(begin - offset, end - begin, extent.inline_data(), begin - extent.offset(), end - begin);
        continue;
      }
      Task<Result<std::string>> read = ReadChunk(
          ChunkId::FromProto(extent.chunk()), extent.chunk_offset() + begin - extent.offset(), end - begin, deadline);
      if (end - begin == length) co_return co_await read;
      output.resize(length);
      co_await scope.WaitUntilAtMost(kMaxConcurrentExtentReads - 1);
      FIRN_CO_RETURN_IF_ERROR(status);
      scope.Spawn(CopyInto(std::move(read), output, begin - offset, status));
    }
    co_await scope.WaitUntilAtMost(0);
    FIRN_CO_RETURN_IF_ERROR(status);
    output.resize(length);
    co_return output;
  }

  Task<Result<Capacity>> GetCapacity(TimePoint deadline) override {
    const auto nodes = maps_.GetMap().chunk_placements().rbegin()->nodes();
    const pb::Empty request;
    std::vector<Task<Result<pb::DataNodeStatus>>> calls;
    calls.reserve(nodes.size());
    for (NodeId node : nodes) {
      calls.push_back(CallNode(network_, {node}, methods::kGetDataNodeStatus, request,
                               std::min(kStatusTimeout, deadline - GetNow())));
    }
    Capacity capacity;
    for (const Result<pb::DataNodeStatus>& status : co_await WhenAll(std::move(calls))) {
      if (!status.ok()) continue;
      capacity.total_bytes += status->total_bytes() / std::min<size_t>(nodes.size(), kReplicaCount);
      capacity.available_bytes += status->available_bytes() / std::min<size_t>(nodes.size(), kReplicaCount);
    }
    if (capacity.total_bytes == 0) co_return Status(pb::UNAVAILABLE, "no data node answered");
    co_return capacity;
  }

 private:
  // After a data node has refused the placement of the map `version`.
  Task<Status> PrepareRetry(uint64_t version, TimePoint deadline) {
    if (maps_.GetMap().version() == version) maps_.StartRefresh();
    co_await maps_.WaitForNewerMap(version, std::min(deadline, GetNow() + kForegroundRetryDelay));
    if (GetNow() < deadline) co_return Status();
    co_return Status(pb::UNAVAILABLE, "the data nodes have a newer chunk placement than this process could fetch");
  }

  static Task<> CopyInto(Task<Result<std::string>> read, std::string& output, uint64_t position, Status& status) {
    const Result<std::string> data = co_await read;
    if (data.ok()) {
      output.replace(position, data->size(), *data);
    } else if (status.code() != pb::NOT_FOUND) {  // A stale layout explains any other error.
      status = data.status();
    }
  }

  Network& network_;
  MapClient maps_;
  SuspectList suspects_;
  ReplicaReader reader_;
  ReplicaWriter writer_;
};

}  // namespace

std::unique_ptr<ChunkClient> ChunkClient::Create(Network& network, const ClusterConfig& config, uint32_t reactor_key) {
  return std::make_unique<ReplicatedChunkClient>(network, config, reactor_key);
}

}  // namespace firn
