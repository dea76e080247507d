#include "fuse/handlers/owner_tracker.h"

namespace firn {
namespace {

constexpr Duration kRefreshTimeout = 1s;
// Leaves a new leader to the calls that have waited for it.
constexpr Duration kShardRefreshDelay = 200ms;

Task<> WaitForRefresh(Future<bool> is_done) { co_await is_done.TakeUntil(GetNow() + kRefreshTimeout); }

}  // namespace

Task<> OwnerTracker::RefreshOwner(Fid fid, Node current_node) {
  const Future<bool> is_done;
  tasks_.Spawn(RefreshNodes(fid, current_node, is_done));
  return WaitForRefresh(is_done);
}

Task<> OwnerTracker::RefreshNodes(Fid fid, Node current_node, Future<bool> is_done) {
  for (const Node node : nodes_.ListNodes(fid)) {
    if (node == current_node || !refresher_.IsInKernel(node)) continue;
    const Result<pb::Attributes> permissions = co_await client_.FetchPermissions(Caller(), fid);
    if (permissions.ok() && refresher_.NeedsRefresh(node, *permissions)) {
      co_await refresher_.RefreshPermissions(node, *permissions);
    }
  }
  is_done.Set(true);
}

void OwnerTracker::VisitInodes(FunctionRef<void(Fid)> visit) const {
  refresher_.VisitNodes([&](Node node) {
    if (nodes_.IsKnown(node)) visit(nodes_.GetFid(node));
  });
}

void OwnerTracker::StartShardRefresh(ShardId shard) {
  shard_refreshes_[shard].CancelAll();
  shard_refreshes_[shard].Spawn(RefreshUsedNodes(shard));
}

Task<> OwnerTracker::RefreshUsedNodes(ShardId shard) {
  co_await Sleep(kShardRefreshDelay);
  for (const Node node : refresher_.ListNodes()) {
    if (GetShard(node) != shard || !nodes_.IsKnown(node) || (node != kRootFid && !is_in_use_(node))) continue;
    co_await RefreshNodes(nodes_.GetFid(node), /*current_node=*/0, {});
  }
}

}  // namespace firn
