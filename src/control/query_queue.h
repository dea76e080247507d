#pragma once

#include <map>
#include <memory>
#include <vector>

#include <absl/container/btree_map.h>

#include "common/ids.h"
#include "proto/query.pb.h"

namespace firn {

struct QueriedDirectory;

struct PendingTask {
  std::shared_ptr<const QueriedDirectory> directory;
  int depth = 0;
  pb::QueryTask task;
};

// The tasks of a tree query that wait for their shards. Its size depends on the depth of the tree, not on its width.
class QueryQueue {
 public:
  // From this many directories and entries on, only the deepest tasks are handed out.
  static constexpr size_t kMaxSize = 65'536;

  void Add(ShardId shard, PendingTask task);

  bool HasTasks(ShardId shard) const { return shards_.contains(shard); }
  size_t GetSize() const { return size_; }

  // Removes the tasks for one request. There are none while `shard` must wait for the deeper tasks of other shards.
  std::vector<PendingTask> TakeBatch(ShardId shard);

 private:
  using Tasks = absl::btree_multimap<int, std::unique_ptr<PendingTask>>;  // By depth.

  int GetMaxDepth() const;

  std::map<ShardId, Tasks> shards_;
  size_t size_ = 0;
};

}  // namespace firn
