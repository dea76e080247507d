#include "archive/object_lookup.h"

#include "cluster/meta_methods.h"

namespace firn {
namespace {

constexpr Fid kMaxFidSpan = 512;  // Of one request. The shard reads each inode in the span.

}  // namespace

Task<Result<std::map<ObjectId, pb::ArchiveObject>>> FetchObjects(ShardRouter& router, std::set<ObjectId> ids,
                                                                 Duration timeout) {
  std::map<ObjectId, pb::ArchiveObject> objects;
  for (auto next = ids.begin(); next != ids.end();) {
    const ShardId shard = GetShard(next->fid);
    const Fid end_fid = std::min(next->fid + kMaxFidSpan, MakeFid(shard + 1, 0));
    pb::ListObjectsRequest request;
    request.set_after_fid(next->fid - 1);
    request.set_max_fid(std::prev(ids.lower_bound({.fid = end_fid}))->fid);
    Result<pb::ListObjectsResponse> page =
        co_await router.Call(shard, methods::kListObjects, request, GetNow() + timeout);
    FIRN_CO_RETURN_IF_ERROR(page);
    for (pb::ArchiveObject& object : *page->mutable_objects()) {
      if (const ObjectId id = ObjectId::FromProto(object.id()); ids.contains(id)) objects[id] = std::move(object);
    }
    next = ids.lower_bound({.fid = (page->last_fid() != 0 ? page->last_fid() : request.max_fid()) + 1});
  }
  co_return objects;
}

}  // namespace firn
