#include "cluster/class_walk.h"

#include <map>
#include <set>

#include "cluster/class_methods.h"
#include "common/class_registry.h"
#include "common/partitions.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr size_t kParallelRequestCount = 4;
// Also ends a walk that concurrent moves lead in a circle.
constexpr int kMaxDepth = 8192;
constexpr Duration kSweepTimeout = 2 * kRequestTimeout;

struct Page {
  ShardId shard = 0;
  pb::SweepRequest request;
  std::shared_ptr<const std::string> path_prefix;  // Null unless the walk is a dry run.
  int depth = 0;
};

Page MakeFirstPage(const Page& parent, Fid directory) {
  Page page{GetShard(directory), parent.request, parent.path_prefix, parent.depth};
  page.request.set_directory(directory);
  page.request.clear_after_name();
  return page;
}

// The rest of the directory is pushed first, so that its subdirectories are finished before it.
void PushFollowingPages(const pb::ClassRegistry& registry, const Page& page, pb::SweepResponse& response,
                        std::vector<Page>& stack) {
  if (!response.last_name().empty()) stack.emplace_back(page).request.set_after_name(response.last_name());
  for (const Fid partition : ListHiddenPartitions(page.request.directory(), response.partitions()))
    stack.push_back(MakeFirstPage(page, partition));
  for (const pb::DirectoryEntry& entry : response.subdirectories()) {
    if (page.depth == kMaxDepth || FindAppliedClass(registry, entry.fid()) != nullptr) continue;
    Page& child = stack.emplace_back(MakeFirstPage(page, entry.fid()));
    ++child.depth;
    if (page.path_prefix) child.path_prefix = std::make_shared<std::string>(*page.path_prefix + entry.name() + '/');
  }
  std::map<ShardId, google::protobuf::RepeatedPtrField<pb::DirectoryEntry>> entries_by_shard;
  for (pb::DirectoryEntry& entry : *response.mutable_remote_entries())
    entries_by_shard[GetShard(entry.fid())].Add()->Swap(&entry);
  for (auto& [shard, entries] : entries_by_shard) {
    Page& remote = stack.emplace_back(page);
    remote.shard = shard;
    *remote.request.mutable_entries() = std::move(entries);
  }
}

}  // namespace

Task<Status> WalkClassTree(ShardRouter& router, const pb::ClassRegistry& registry, pb::SweepRequest request,
                           Function<Task<>(pb::SweepResponse&)> handle_response) {
  request.set_registry_version(registry.version());
  request.set_directory(request.root());
  std::vector<Page> stack = {{.shard = GetShard(request.root()), .request = request}};
  if (request.has_dry_run_policy()) stack.back().path_prefix = std::make_shared<std::string>();
  std::set<ShardId> failed_shards;
  Status first_error;
  while (!stack.empty()) {
    std::vector<Page> pages;
    for (; !stack.empty() && pages.size() < kParallelRequestCount; stack.pop_back()) {
      if (!failed_shards.contains(stack.back().shard)) pages.push_back(std::move(stack.back()));
    }
    const TimePoint start_time = GetNow();
    std::vector<Task<Result<pb::SweepResponse>>> calls;
    calls.reserve(pages.size());
    for (const Page& page : pages)
      calls.push_back(
          router.Call(page.shard, methods::kSweep, page.request, start_time + kSweepTimeout, kRequestTimeout / 2));
    std::vector<Result<pb::SweepResponse>> responses = co_await WhenAll(std::move(calls));
    // The calls of users get at least half of the time of each shard, and of the directory-move lock.
    if (!request.has_dry_run_policy()) co_await Sleep(std::min<Duration>(GetNow() - start_time, 1s));
    for (size_t index = pages.size(); index-- > 0;) {
      const Page& page = pages[index];
      Result<pb::SweepResponse>& response = responses[index];
      if (!response.ok()) {
        failed_shards.insert(page.shard);
        if (first_error.ok()) first_error = response.status();
        continue;
      }
      PushFollowingPages(registry, page, *response, stack);
      for (pb::DueFile& file : *response->mutable_due_files()) file.set_path(*page.path_prefix + file.path());
      co_await handle_response(*response);
    }
  }
  co_return first_error;
}

}  // namespace firn
