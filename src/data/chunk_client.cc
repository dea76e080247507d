#include "data/chunk_client.h"

#include <algorithm>
#include <span>
#include <utility>

#include "cluster/chunk_placement.h"
#include "cluster/chunk_shares.h"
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

// Transferring this many unused bytes costs less than another request.
constexpr uint64_t kMaxReadGap = 8 * kKiB;

// The end of the chunk's range that one request reads for `extents`, which are sorted by chunk and chunk_offset, and
// the number of extents in that range.
std::pair<uint64_t, size_t> GetMergedRead(std::span<const pb::Extent> extents) {
  uint64_t end = extents.front().chunk_offset();
  size_t count = 0;
  for (const pb::Extent& extent : extents) {
    const bool is_same_chunk = ChunkId::FromProto(extent.chunk()) == ChunkId::FromProto(extents.front().chunk());
    if (!is_same_chunk || extent.chunk_offset() > end + kMaxReadGap) break;
    end = std::max(end, extent.chunk_offset() + extent.length());
    ++count;
  }
  return {end, count};
}

class ReplicatedChunkClient final : public ChunkClient {
 public:
  ReplicatedChunkClient(Network& network, const ClusterConfig& config, uint32_t reactor_key, Duration max_read_overtime)
      : network_(network),
        maps_(network, config),
        reader_(network, suspects_, reactor_key, max_read_overtime),
        writer_(network, suspects_, reactor_key) {}

  Task<Status> WriteChunk(ChunkId id, std::string data, TimePoint deadline) override {
    FIRN_CHECK(!data.empty() && data.size() <= kMaxChunkSize, "chunk of {} bytes", data.size());
    while (true) {
      const uint64_t version = maps_.GetMap().version();
      const Status status =
          co_await writer_.Write(id, GetChunkTargets(maps_.GetMap(), id), std::exchange(data, {}), deadline, &data);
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
    for (pb::Extent& extent : extents) {
      if (!ClipExtent(extent, offset, offset + length)) extent.Clear();
      if (extent.has_chunk()) {
        extent.set_offset(extent.offset() - offset);
      } else if (!IsHoleExtent(extent)) {
        output.resize(length);
        output.replace(extent.offset() - offset, extent.length(), extent.inline_data());
      }
    }
    std::erase_if(extents, [](const pb::Extent& extent) { return !extent.has_chunk(); });
    std::ranges::sort(extents, {}, [](const pb::Extent& extent) {
      return std::pair(ChunkId::FromProto(extent.chunk()), extent.chunk_offset());
    });
    Status status;
    TaskScope scope;
    for (std::span<const pb::Extent> remaining = extents; !remaining.empty();) {
      const pb::Extent& first = remaining.front();
      const auto [end, count] = GetMergedRead(remaining);
      Task<Result<std::string>> read =
          ReadChunk(ChunkId::FromProto(first.chunk()), first.chunk_offset(), end - first.chunk_offset(), deadline);
      if (first.length() == length) co_return co_await read;
      output.resize(length);
      co_await scope.WaitUntilAtMost(kMaxConcurrentExtentReads - 1);
      FIRN_CO_RETURN_IF_ERROR(status);
      scope.Spawn(CopyInto(std::move(read), remaining.first(count), output, status));
      remaining = remaining.subspan(count);
    }
    co_await scope.WaitUntilAtMost(0);
    FIRN_CO_RETURN_IF_ERROR(status);
    output.resize(length);
    co_return output;
  }

  Task<Result<Capacity>> GetCapacity(TimePoint deadline) override {
    const std::map<NodeId, double> shares = shares_.GetShares(maps_.GetMap());
    const pb::Empty request;
    std::vector<Task<Result<pb::DataNodeStatus>>> calls;
    calls.reserve(shares.size());
    for (const auto& [node, share] : shares) {
      calls.push_back(CallNode(network_, {node}, methods::kGetDataNodeStatus, request,
                               std::min(kStatusTimeout, deadline - GetNow())));
    }
    Capacity capacity;
    std::vector<uint64_t> limits;  // For each node, the bytes of new chunks that fill it.
    const std::vector<Result<pb::DataNodeStatus>> statuses = co_await WhenAll(std::move(calls));
    for (auto next_status = statuses.begin(); const auto& [node, share] : shares) {
      const Result<pb::DataNodeStatus>& status = *next_status++;
      if (!status.ok()) continue;
      capacity.total_bytes += status->total_bytes() / std::min(shares.size(), kReplicaCount);
      capacity.available_bytes += status->available_bytes() / std::min(shares.size(), kReplicaCount);
      limits.push_back(static_cast<uint64_t>(static_cast<double>(status->available_bytes()) / share));
    }
    // A chunk is refused once two of its replicas are.
    std::ranges::sort(limits);
    if (limits.size() > 1) capacity.available_bytes = std::min(capacity.available_bytes, limits[1]);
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

  // `read` starts at the first of `extents`, whose offsets are those in `output`.
  static Task<> CopyInto(Task<Result<std::string>> read, std::span<const pb::Extent> extents, std::string& output,
                         Status& status) {
    const Result<std::string> data = co_await read;
    if (data.ok()) {
      for (const pb::Extent& extent : extents) {
        output.replace(extent.offset(), extent.length(), *data, extent.chunk_offset() - extents.front().chunk_offset(),
                       extent.length());
      }
    } else if (status.code() != pb::NOT_FOUND) {  // A stale layout explains any other error.
      status = data.status();
    }
  }

  Network& network_;
  MapClient maps_;
  ChunkShareCache shares_;
  SuspectList suspects_;
  ReplicaReader reader_;
  ReplicaWriter writer_;
};

}  // namespace

std::unique_ptr<ChunkClient> ChunkClient::Create(Network& network, const ClusterConfig& config, uint32_t reactor_key,
                                                 Duration max_read_overtime) {
  return std::make_unique<ReplicatedChunkClient>(network, config, reactor_key, max_read_overtime);
}

}  // namespace firn
