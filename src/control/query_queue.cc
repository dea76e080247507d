#include "control/query_queue.h"

#include <algorithm>

namespace firn {
namespace {

constexpr size_t kMaxTasksPerBatch = 128;
constexpr size_t kMaxBatchWeight = 2048;
// With fewer tasks a shard takes those nearest to the root, whose subdirectories give work to the other shards.
constexpr size_t kMinTaskCountForDepthFirst = 512;

size_t GetWeight(const PendingTask& task) { return 1 + task.task.entries_size(); }

}  // namespace

void QueryQueue::Add(ShardId shard, PendingTask task) {
  size_ += GetWeight(task);
  const int depth = task.depth;
  shards_[shard].emplace(depth, std::make_unique<PendingTask>(std::move(task)));
}

std::vector<PendingTask> QueryQueue::TakeBatch(ShardId shard) {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return {};
  Tasks& tasks = found->second;
  const bool is_full = size_ >= kMaxSize;
  const bool is_depth_first = is_full || tasks.size() >= kMinTaskCountForDepthFirst;
  const int min_depth = is_full ? GetMaxDepth() : 0;
  std::vector<PendingTask> batch;
  for (size_t weight = 0; !tasks.empty() && batch.size() < kMaxTasksPerBatch && weight < kMaxBatchWeight;) {
    const auto next = is_depth_first ? std::prev(tasks.end()) : tasks.begin();
    if (next->first < min_depth) break;
    weight += GetWeight(*next->second);
    size_ -= GetWeight(*next->second);
    batch.push_back(std::move(*next->second));
    tasks.erase(next);
  }
  if (tasks.empty()) shards_.erase(found);
  return batch;
}

int QueryQueue::GetMaxDepth() const {
  int depth = 0;
  for (const auto& [shard, tasks] : shards_) depth = std::max(depth, tasks.rbegin()->first);
  return depth;
}

}  // namespace firn
