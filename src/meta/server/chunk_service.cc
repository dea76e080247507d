#include "meta/server/chunk_service.h"

#include <algorithm>
#include <functional>

#include "data/data_methods.h"
#include "meta/state/garbage.h"

namespace firn::meta {
namespace {

// A data node that falls further behind compares inventories instead.
constexpr uint64_t kRetainedEventCount = 100'000;
constexpr uint64_t kEventsPerTrim = 512;

// Lets events accumulate, so that a busy shard answers each data node a few times a second and not once per commit.
constexpr Duration kEventBatchDelay = 50ms;

}  // namespace

ChunkService::ChunkService(LeaderCore& core) : core_(core) { tasks_.Spawn(TrimEvents()); }

void ChunkService::HandleEffects(const Effects& effects) {
  if (effects.has_chunk_events) event_added_.NotifyAll();
}

Task<Result<pb::ListChunksResponse>> ChunkService::ListChunks(const CallContext& /*context*/,
                                                              const pb::ListChunksRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::ListChunksResponse response;
  response.set_next_event_sequence(core_.GetState().header().next_chunk_event());
  core_.GetState().Scan(MakeKey(Table::kChunk, ChunkId::FromProto(request.after()), uint8_t{0}),
                        GetPrefixEnd(MakeKey(Table::kChunk)), [&](std::string_view key, std::string_view /*value*/) {
                          *response.add_chunks() =
                              ChunkId{GetKeyInteger(key, 0), GetKeyInteger(key, 1), GetKeyInteger(key, 2)}.ToProto();
                          return response.chunks_size() < kMaxBatchSize;
                        });
  response.set_is_last_page(response.chunks_size() < kMaxBatchSize);
  co_return response;
}

Task<Result<pb::ReadChunkEventsResponse>> ChunkService::ReadEvents(const CallContext& /*context*/,
                                                                   const pb::ReadChunkEventsRequest& request) {
  const ShardState& state = core_.GetState();
  if (request.sequence() >= state.header().next_chunk_event() &&
      co_await event_added_.Wait(GetNow() + kLongPollDuration - kEventBatchDelay)) {
    co_await Sleep(kEventBatchDelay);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());

  pb::ReadChunkEventsResponse response;
  *response.mutable_position() = state.header().history().position();
  if (request.sequence() < state.header().first_chunk_event() ||
      request.sequence() > state.header().next_chunk_event()) {
    response.set_is_trimmed(true);
    response.set_next_sequence(state.header().next_chunk_event());
    co_return response;
  }
  state.Scan(MakeKey(Table::kChunkEvent, request.sequence()), GetPrefixEnd(MakeKey(Table::kChunkEvent)),
             [&](std::string_view /*key*/, std::string_view value) {
               *response.add_events() = ParseStored<pb::ChunkEvent>(value);
               return response.events_size() < kMaxBatchSize;
             });
  response.set_next_sequence(request.sequence() + response.events_size());
  if (core_.IsDisputed()) {  // A later inventory comparison finds these chunks.
    auto& events = *response.mutable_events();
    events.erase(std::remove_if(events.begin(), events.end(), std::mem_fn(&pb::ChunkEvent::is_removed)), events.end());
  }
  co_return response;
}

Task<Result<pb::CheckChunksResponse>> ChunkService::CheckChunks(const CallContext& context,
                                                                const pb::CheckChunksRequest& request) {
  std::erase_if(min_fence_times_, [](const auto& entry) { return entry.second <= GetNow(); });
  for (const Fid fid : request.uploading_fids()) min_fence_times_[fid] = GetNow() + kFenceDelay;
  if ((request.fence() || request.fenced_placement_version() != 0) && context.role != kDataRole)
    co_return Status(pb::NOT_PERMITTED, "only a data node may fence chunks");
  FIRN_CO_RETURN_IF_ERROR(co_await FencePlacements(request.fenced_placement_version()));
  if (request.fence()) {
    pb::Command command;
    for (const pb::ChunkId& chunk : request.chunks()) {
      if (!min_fence_times_.contains(chunk.fid()) && CanFenceChunk(core_.GetState(), ChunkId::FromProto(chunk)))
        *command.mutable_fence_chunks()->add_chunks() = chunk;
    }
    if (command.has_fence_chunks()) FIRN_CO_RETURN_IF_ERROR(co_await core_.Execute(std::move(command)));
  }
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::CheckChunksResponse response;
  *response.mutable_position() = core_.GetState().header().history().position();
  response.set_next_event_sequence(core_.GetState().header().next_chunk_event());
  for (const pb::ChunkId& chunk : request.chunks()) {
    // Only a history that was given up can have issued this epoch. No entry can fence it, or commit it.
    const bool is_from_lost_history = response.position().generation() > 0 && chunk.epoch() > core_.GetAppliedIndex();
    const pb::Verdict verdict =
        is_from_lost_history ? pb::VERDICT_GARBAGE : GetChunkVerdict(core_.GetState(), ChunkId::FromProto(chunk));
    response.add_verdicts(verdict == pb::VERDICT_GARBAGE && core_.IsDisputed() ? pb::VERDICT_PENDING : verdict);
  }
  const auto read_garbage = [&] {
    for (int index = 0; index < request.chunks_size(); ++index) {
      if (response.verdicts(index) == pb::VERDICT_GARBAGE)
        GetChunkVerdict(core_.GetState(), ChunkId::FromProto(request.chunks(index)));
    }
  };
  co_await core_.ConfirmReads(read_garbage);
  co_return response;
}

Task<Status> ChunkService::FencePlacements(uint64_t placement_version) {
  if (placement_version <= core_.GetState().header().fenced_placement_version()) co_return Status();
  if (GetFeatureLevel(core_.GetRouter().GetMap()) < kFormat5Level)
    co_return Status(pb::UNAVAILABLE,
                     fmt::format("shard {} is below feature level {}", core_.GetShardId(), kFormat5Level));
  pb::Command command;
  command.set_fence_placements(placement_version);
  co_return (co_await core_.Execute(std::move(command))).status();
}

Task<> ChunkService::TrimEvents() {
  while (true) {
    const pb::ShardHeader& header = core_.GetState().header();
    if (header.next_chunk_event() - header.first_chunk_event() >= kRetainedEventCount + kEventsPerTrim) {
      pb::Command command;
      command.set_trim_chunk_events(header.first_chunk_event() + kEventsPerTrim);
      if ((co_await core_.Execute(std::move(command))).ok()) continue;
    }
    co_await event_added_.Wait();
  }
}

}  // namespace firn::meta
