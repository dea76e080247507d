#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "cluster/chunk_placement.h"
#include "cluster/cluster_map.h"
#include "cluster/inventory_methods.h"
#include "cluster/meta_methods.h"
#include "common/coding.h"
#include "data/chunk_client.h"
#include "data/data_methods.h"
#include "data/data_server.h"
#include "rpc/server.h"
#include "unit/storage/storage_test_support.h"

namespace firn {

// The one shard of a test cluster, as far as data nodes see it.
class FakeChunkShard {
 public:
  explicit FakeChunkShard(Network& network) : server_(network) {
    server_.Register(methods::kFollowHistory, [this](const CallContext&, auto& claim) { return Follow(claim); });
    server_.Register(methods::kListGroupChunks, [this](const CallContext&, auto& request) { return List(request); });
    server_.Register(methods::kReadChunkEvents, [this](const CallContext&, auto& request) { return Poll(request); });
    server_.Register(methods::kCheckChunks, [this](const CallContext&, auto& request) { return Check(request); });
    server_.Register(methods::kReportLostChunks, [this](const CallContext&, auto& request) { return Report(request); });
  }

  // Fails if the chunk has been fenced.
  bool Commit(const ChunkId& id) {
    if (garbage_.contains(id)) return false;
    live_.insert(id);
    AddEvent(id, false);
    return true;
  }
  void Remove(const ChunkId& id) {
    live_.erase(id);
    garbage_.insert(id);
    AddEvent(id, true);
  }
  void TrimEvents() { first_sequence_ = events_.size(); }

  // Stands for the election of a replica whose store lacks the records of `ids`.
  void ChangeLeader(std::set<ChunkId> ids) {
    unknown_chunks_ = std::move(ids);
    position_.set_branch(position_.branch() + 1);
  }

  std::set<ChunkId> unfenceable_chunks;  // Of a running restore.
  std::set<ChunkId> lost_chunks;
  bool withholds_removals = false;  // As a disputed leader does.

 private:
  void AddEvent(const ChunkId& id, bool is_removed) {
    *events_.emplace_back().mutable_chunk() = id.ToProto();
    events_.back().set_is_removed(is_removed);
    event_added_.NotifyAll();
  }

  Task<Result<pb::FollowHistoryResponse>> Follow(const pb::HistoryClaim& claim) {
    if (claim.has_position()) co_await Sleep(kLongPollDuration);
    pb::FollowHistoryResponse response;
    *response.mutable_position() = position_;
    response.set_is_continuous(claim.has_position());
    co_return response;
  }

  Task<Result<pb::ListGroupChunksResponse>> List(const pb::ListGroupChunksRequest& request) {
    pb::ListGroupChunksResponse page;
    auto id = live_.upper_bound(ChunkId::FromProto(ParseStored<pb::ChunkId>(request.cursor())));
    for (; id != live_.end() && page.chunks_size() < 100; ++id) {
      if (std::ranges::binary_search(request.groups(), GetPlacementGroup(*id))) *page.add_chunks() = id->ToProto();
    }
    if (id != live_.end()) page.set_cursor(page.chunks().rbegin()->SerializeAsString());
    page.set_scanned_count(page.chunks_size());
    page.set_next_event_sequence(events_.size());
    co_return page;
  }

  Task<Result<pb::ReadChunkEventsResponse>> Poll(const pb::ReadChunkEventsRequest& request) {
    if (request.sequence() == events_.size()) co_await event_added_.Wait(GetNow() + kLongPollDuration);
    pb::ReadChunkEventsResponse response;
    response.set_is_trimmed(request.sequence() < first_sequence_);
    for (size_t index = request.sequence(); !response.is_trimmed() && index < events_.size(); ++index) {
      if (!withholds_removals || !events_[index].is_removed()) *response.add_events() = events_[index];
    }
    response.set_next_sequence(events_.size());
    *response.mutable_position() = position_;
    co_return response;
  }

  Task<Result<pb::CheckChunksResponse>> Check(const pb::CheckChunksRequest& request) {
    pb::CheckChunksResponse response;
    for (const pb::ChunkId& proto_id : request.chunks()) {
      const ChunkId id = ChunkId::FromProto(proto_id);
      if (request.fence() && !live_.contains(id) && !unfenceable_chunks.contains(id)) garbage_.insert(id);
      const pb::Verdict unreferenced_verdict = garbage_.contains(id) ? pb::VERDICT_GARBAGE : pb::VERDICT_PENDING;
      const pb::Verdict verdict = live_.contains(id) ? pb::VERDICT_LIVE : unreferenced_verdict;
      response.add_verdicts(unknown_chunks_.contains(id) ? pb::VERDICT_GARBAGE : verdict);
    }
    response.set_next_event_sequence(events_.size());
    *response.mutable_position() = position_;
    co_return response;
  }

  Task<Result<pb::Empty>> Report(const pb::ReportLostChunksRequest& request) {
    for (const pb::ChunkId& id : request.chunks()) lost_chunks.insert(ChunkId::FromProto(id));
    co_return pb::Empty();
  }

  std::set<ChunkId> live_;
  std::set<ChunkId> garbage_;
  std::set<ChunkId> unknown_chunks_;
  pb::HistoryPosition position_;
  std::vector<pb::ChunkEvent> events_;
  uint64_t first_sequence_ = 0;
  Notifier event_added_;
  RpcServer server_;
};

// Data nodes, a fake shard and a client.
struct DataCluster {
  explicit DataCluster(uint64_t seed = 1, ClusterConfig cluster_config = MakeConfig(3))
      : world(seed), config(std::move(cluster_config)) {
    world.RunFor(1s);
  }

  static ClusterConfig MakeConfig(uint32_t data_count) {
    ClusterConfig config = sim::MakeClusterConfig(
        {.meta_count = 1, .data_count = data_count, .archive_count = 0, .mover_count = 0, .shard_count = 1});
    config.purge_delay =
        2min;  // Longer than the waits for a prompt deletion, so that a quarantine cannot pass for one.
    return config;
  }

  static ChunkId MakeId(uint64_t number) { return {MakeFid(kFirstShard, number), 1, number}; }

  Task<Status> StartWrite(uint64_t number, size_t size) {
    return client->WriteChunk(MakeId(number), MakeContent(number, size), GetNow() + 10s);
  }
  Status Write(uint64_t number, size_t size) { return world.Run(StartWrite(number, size)); }

  // Writes the chunks [first, first + count) concurrently, and commits them.
  void WriteCommitted(uint64_t first, uint64_t count, size_t size) {
    std::vector<Task<Status>> writes;
    for (uint64_t number = first; number < first + count; ++number) writes.push_back(StartWrite(number, size));
    for (const Status& status : world.Run(WhenAll(std::move(writes)))) ASSERT_TRUE(status.ok()) << status.ToString();
    for (uint64_t number = first; number < first + count; ++number) ASSERT_TRUE(shard.Commit(MakeId(number)));
  }

  Result<std::string> Read(uint64_t number, uint64_t offset, uint64_t length) {
    return world.Run(client->ReadChunk(MakeId(number), offset, length, GetNow() + 10s));
  }
  bool IsReadable(uint64_t number, size_t size) {
    const Result<std::string> data = Read(number, 0, size);
    return data.ok() && *data == MakeContent(number, size);
  }

  // The numbers of the chunks of which the node has an intact copy.
  std::set<uint64_t> ListIntact(sim::Process& node) {
    std::set<uint64_t> numbers;
    pb::ListStoredChunksRequest request;
    request.set_verify_content(true);
    while (true) {
      const auto page =
          *world.Run(CallNode(world.GetNetwork(), {node.GetNodeId()}, methods::kListStoredChunks, request, 10s));
      if (page.chunks().empty()) return numbers;
      for (const auto& chunk : page.chunks()) {
        if (!chunk.is_bad()) numbers.insert(chunk.id().nonce());
        *request.mutable_after() = chunk.id();
      }
    }
  }
  void ExpectAllNodesHold(const std::set<uint64_t>& numbers) {
    for (sim::Process* node : nodes) EXPECT_EQ(ListIntact(*node), numbers) << node->GetName();
  }

  pb::DataNodeStatus GetNodeStatus(sim::Process& node) {
    return *world.Run(CallNode(world.GetNetwork(), {node.GetNodeId()}, methods::kGetDataNodeStatus, {}, 10s));
  }

  // The replica of a chunk that readers try as number `rank`, from 0.
  sim::Process& GetReplica(uint64_t number, size_t rank) {
    return world.GetNode(GetChunkReplicas(MakeInitialMap(config), MakeId(number))[rank]);
  }

  sim::World world;
  ClusterConfig config;
  sim::Process& meta = world.AddNode(config, 1);
  FakeChunkShard& shard = meta.Own(std::make_unique<FakeChunkShard>(meta.GetNetwork()));
  std::vector<sim::Process*> nodes = world.AddNodes(config, kDataRole, StartDataServer, /*reactor_count=*/2);
  std::unique_ptr<ChunkClient> client = ChunkClient::Create(world.GetNetwork(), config);
};

inline std::set<uint64_t> MakeNumbers(uint64_t first, uint64_t count) {
  std::set<uint64_t> numbers;
  while (count > 0) numbers.insert(first + --count);
  return numbers;
}

class DataTest : public testing::Test, public DataCluster {};

}  // namespace firn
