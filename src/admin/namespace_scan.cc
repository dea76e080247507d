#include "admin/namespace_scan.h"

#include <algorithm>

#include "cluster/meta_methods.h"
#include "io/task_scope.h"

namespace firn {
namespace {

Task<Status> ScanShard(FsckContext& context, ShardId shard, const PageVisitor& visitor) {
  pb::ScanShardRequest request;
  do {
    const Result<pb::ScanShardResponse> page = co_await context.CallShard(shard, methods::kScanShard, request);
    FIRN_CO_RETURN_IF_ERROR(page);
    FIRN_CO_RETURN_IF_ERROR(co_await visitor(shard, *page));
    request.set_cursor(page->cursor());
  } while (!request.cursor().empty());
  co_return Status();
}

Task<Status> ReturnSuccess() { co_return Status(); }

}  // namespace

Task<bool> ScanShards(FsckContext& context, std::vector<ShardId> shards, PageVisitor visitor) {
  std::vector<Task<Status>> scans;
  scans.reserve(shards.size());
  for (ShardId shard : shards) scans.push_back(ScanShard(context, shard, visitor));
  const std::vector<Status> results = co_await WhenAll(std::move(scans));
  for (size_t index = 0; index < shards.size(); ++index) {
    if (!results[index].ok()) AddScanError(context, shards[index], results[index]);
  }
  co_return std::ranges::all_of(results, &Status::ok);
}

Task<bool> ScanNamespace(FsckContext& context, std::function<void(const pb::ScanShardResponse& page)> visitor) {
  return ScanShards(context, context.GetShards(),
                    [visitor = std::move(visitor)](ShardId /*shard*/, const pb::ScanShardResponse& page) {
                      visitor(page);
                      return ReturnSuccess();
                    });
}

Task<Result<std::optional<pb::Attributes>>> ReadInode(FsckContext& context, Fid fid) {
  pb::GetInodeRequest request;
  request.set_fid(fid);
  const Result<pb::GetInodeResponse> response = co_await context.CallShard(GetShard(fid), methods::kGetInode, request);
  if (response.code() == pb::STALE) co_return std::optional<pb::Attributes>();
  FIRN_CO_RETURN_IF_ERROR(response);
  co_return std::optional(response->attributes());
}

void AddScanError(FsckContext& context, ShardId shard, const Status& error) {
  context.AddError(fmt::format("cannot scan shard {}: {}", shard, pb::ErrorCode_Name(error.code())));
}

}  // namespace firn
