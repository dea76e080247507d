#include "meta/server/inventory_service.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "cluster/chunk_placement.h"
#include "cluster/cluster_map.h"
#include "common/retry_delays.h"
#include "common/versions.h"

namespace firn::meta {
namespace {

// Each of these pages blocks the shard for about a millisecond.
constexpr uint32_t kChunksPerPage = 2048;
constexpr int kDigestsPerPage = 1024;
constexpr uint32_t kRecordsPerEntry = 512;
constexpr Duration kEntryInterval = 20ms;

}  // namespace

Task<Result<pb::ListGroupChunksResponse>> InventoryService::ListChunks(const CallContext& /*context*/,
                                                                       const pb::ListGroupChunksRequest& request) {
  const auto& groups = request.groups();
  if (!std::ranges::is_sorted(groups) || (!groups.empty() && *groups.rbegin() >= kPlacementGroupCount))
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("groups must be ascending and below {}", kPlacementGroupCount));
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  co_return ListGroupChunks(context_.GetState(), request, kChunksPerPage);
}

Task<Result<pb::ListDigestsResponse>> InventoryService::ListDigests(const CallContext& /*context*/,
                                                                    const pb::ListDigestsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  co_return meta::ListDigests(context_.GetState(), request.first_range(), kDigestsPerPage);
}

Task<> InventoryService::BuildIndexes() {
  const ShardState& state = context_.GetState();
  MapClient& maps = context_.GetRouter().GetMapClient();
  while (!state.header().is_inventory_indexed()) {
    if (GetFeatureLevel(maps.GetMap()) < kInventoryIndexesLevel) {
      co_await maps.WaitForNewerMap(maps.GetMap().version());
      continue;
    }
    // The first inode of a new shard completes its indexes without an entry of their own.
    if (state.header().last_fid_sequence() == 0 || !context_.CheckHistory().ok()) {
      co_await Sleep(kBackgroundRetryDelay);
      continue;
    }
    pb::Command command;
    command.set_index_inventory(kRecordsPerEntry);
    const bool is_applied = (co_await context_.Execute(std::move(command))).ok();
    if (state.header().is_inventory_indexed()) spdlog::info("shard {}: has indexed its inventory", state.shard());
    co_await Sleep(is_applied ? kEntryInterval : kBackgroundRetryDelay);
  }
}

}  // namespace firn::meta
