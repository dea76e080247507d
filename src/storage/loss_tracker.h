#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/function.h"
#include "io/task_scope.h"
#include "storage/shard_calls.h"

namespace firn {

// Counts the chunks or archive objects that this node should hold and cannot rebuild, for as long as a file names
// them. `Id` is ChunkId or ObjectId.
template <typename Id>
class LossTracker {
 public:
  // `is_intact` tells whether this node has an intact copy again.
  LossTracker(ShardRouter& router, Function<bool(const Id&)> is_intact)
      : router_(router), is_intact_(std::move(is_intact)) {}

  void Add(const Id& id) {
    if (ids_.size() < kMaxCount) ids_.insert(id);
    if (checks_.GetTaskCount() == 0) checks_.Spawn(RunChecks());
  }

  bool Contains(const Id& id) const { return ids_.contains(id); }
  // Stops growing at kMaxCount.
  uint64_t GetCount() const { return ids_.size(); }

 private:
  static constexpr size_t kMaxCount = 65536;
  static constexpr Duration kCheckInterval = 1s;
  static constexpr size_t kIdsPerCheck = 1024;

  Task<> RunChecks() {
    for (Id cursor{}; !ids_.empty();) {
      co_await Sleep(kCheckInterval);
      std::map<ShardId, std::vector<Id>> shard_ids;
      auto next = ids_.lower_bound(cursor);
      for (size_t count = 0; count < kIdsPerCheck && next != ids_.end(); ++count, ++next) {
        shard_ids[GetShard(next->fid)].push_back(*next);
      }
      cursor = next == ids_.end() ? Id{} : *next;
      for (auto& [shard, ids] : shard_ids) co_await DropResolvedIds(shard, std::move(ids));
    }
  }

  Task<> DropResolvedIds(ShardId shard, std::vector<Id> ids) {
    const auto response = co_await FetchVerdicts(shard, ids);
    for (size_t index = 0; index < ids.size(); ++index) {
      const bool is_unnamed = response.ok() && GetVerdict(*response, index) != pb::VERDICT_LIVE;
      if (is_unnamed || is_intact_(ids[index])) ids_.erase(ids[index]);
    }
  }

  Task<Result<pb::CheckChunksResponse>> FetchVerdicts(ShardId shard, const std::vector<ChunkId>& ids) {
    pb::CheckChunksRequest request;
    for (const ChunkId& id : ids) *request.add_chunks() = id.ToProto();
    co_return co_await router_.Call(shard, methods::kCheckChunks, request, GetNow() + kRequestTimeout);
  }

  Task<Result<pb::CheckObjectsResponse>> FetchVerdicts(ShardId shard, const std::vector<ObjectId>& ids) {
    pb::CheckObjectsRequest request;
    for (const ObjectId& id : ids) *request.add_objects() = id.ToProto();
    co_return co_await router_.Call(shard, methods::kCheckObjects, request, GetNow() + kRequestTimeout);
  }

  ShardRouter& router_;
  Function<bool(const Id&)> is_intact_;
  std::set<Id> ids_;
  TaskScope checks_;
};

}  // namespace firn
