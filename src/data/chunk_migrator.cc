#include "data/chunk_migrator.h"

#include <map>
#include <set>

#include "cluster/chunk_placement.h"
#include "cluster/placement.h"

namespace firn {
namespace {

constexpr size_t kPageSize = 1024;
constexpr Duration kFindTimeout = 2s;
constexpr Duration kMinPassPause = 500ms;  // The pause is also at least as long as the last pass.
constexpr Duration kIdleInterval = 5s;

}  // namespace

ChunkMigrator::ChunkMigrator(Network& network, NodeId node, ChunkStore& store, const Quarantine<ChunkId>& quarantine,
                             MapClient& maps)
    : network_(network),
      node_(node),
      store_(store),
      quarantine_(quarantine),
      maps_(maps),
      needs_pass_(GetChunkTargets(maps.GetMap(), {}).size() > kReplicaCount) {
  tasks_.Spawn(RunPasses());
}

void ChunkMigrator::TrackChunk(const ChunkId& id) { needs_pass_ = needs_pass_ || IsMisplaced(id); }

Task<Result<pb::FindChunksResponse>> ChunkMigrator::FindChunks(const pb::FindChunksRequest& request) {
  if (request.placement_version() != GetVersion()) co_return pb::STALE;
  pb::FindChunksResponse response;
  for (const pb::ChunkId& id : request.ids()) {
    FIRN_CO_RETURN_IF_ERROR(store_.CheckPresenceIsKnown(ChunkId::FromProto(id)));
    response.add_is_intact(store_.HasIntactChunk(ChunkId::FromProto(id)));
  }
  co_return response;
}

Task<> ChunkMigrator::RunPasses() {
  while (true) {
    while (IsSettled(GetVersion())) co_await maps_.WaitForNewerMap(maps_.GetMap().version(), GetNow() + kIdleInterval);
    const TimePoint start = GetNow();
    const uint64_t version = GetVersion();
    settled_version_.reset();
    needs_pass_ = is_copy_pending_ = false;
    silent_nodes_.clear();
    if (co_await RunPass()) settled_version_ = version;
    co_await Sleep(std::max(kMinPassPause, GetNow() - start));
    if (!is_copy_pending_) co_await WaitForSilentNodes(version);
  }
}

// Otherwise a substitute would scan its index for the whole of an outage.
Task<> ChunkMigrator::WaitForSilentNodes(uint64_t version) {
  pb::FindChunksRequest request;
  request.set_placement_version(version);
  while (!silent_nodes_.empty() && version == GetVersion()) {
    for (const NodeId node : silent_nodes_) {
      if ((co_await CallNode(network_, {node}, methods::kFindChunks, request, kFindTimeout)).ok()) co_return;
    }
    co_await Sleep(kMinPassPause);
  }
}

Task<bool> ChunkMigrator::RunPass() {
  bool is_complete = true;
  for (ChunkId cursor;;) {
    const pb::ListStoredChunksResponse page = co_await store_.List(cursor, kPageSize, /*verify_content=*/false);
    std::vector<ChunkId> misplaced_ids;
    for (const pb::ListStoredChunksResponse::Chunk& chunk : page.chunks()) {
      cursor = ChunkId::FromProto(chunk.id());
      // No other node fetches a chunk that the shard does not name.
      if (IsMisplaced(cursor) && !quarantine_.Contains(cursor)) misplaced_ids.push_back(cursor);
    }
    if (!co_await DropCopiedChunks(misplaced_ids)) is_complete = false;
    if (page.is_last_page()) co_return is_complete;
  }
}

Task<bool> ChunkMigrator::DropCopiedChunks(const std::vector<ChunkId>& ids) {
  const uint64_t version = GetVersion();
  std::map<NodeId, pb::FindChunksRequest> requests;
  for (const ChunkId& id : ids) {
    for (NodeId node : GetChunkReplicas(maps_.GetMap(), id)) *requests[node].add_ids() = id.ToProto();
  }
  std::set<ChunkId> copied_ids(ids.begin(), ids.end());
  for (auto& [node, request] : requests) {
    request.set_placement_version(version);
    Result<pb::FindChunksResponse> response = pb::UNREACHABLE;
    if (!silent_nodes_.contains(node))
      response = co_await CallNode(network_, {node}, methods::kFindChunks, request, kFindTimeout, kMaxTransferDuration);
    if (response.code() == pb::UNREACHABLE || response.code() == pb::TIMED_OUT) silent_nodes_.insert(node);
    for (int index = 0; index < request.ids_size(); ++index) {
      const bool is_intact = response.ok() && index < response->is_intact_size() && response->is_intact(index);
      if (!is_intact) copied_ids.erase(ChunkId::FromProto(request.ids(index)));
    }
  }
  if (version != GetVersion()) co_return false;
  const auto is_silent = [this](NodeId node) { return silent_nodes_.contains(node); };
  is_copy_pending_ =
      is_copy_pending_ || std::ranges::any_of(ids, [&](const ChunkId& id) {
        return !copied_ids.contains(id) && std::ranges::none_of(GetChunkReplicas(maps_.GetMap(), id), is_silent);
      });
  store_.Remove({copied_ids.begin(), copied_ids.end()});
  co_return copied_ids.size() == ids.size();
}

}  // namespace firn
