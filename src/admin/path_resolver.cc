#include "admin/path_resolver.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "cluster/meta_methods.h"
#include "common/partitions.h"
#include "common/transient_errors.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr int kMaxAttemptCount = 16;
constexpr size_t kMaxConcurrentCalls = 32;

// One attempt: the part of the namespace above some FIDs.
class AncestorGraph {
 public:
  explicit AncestorGraph(ShardRouter& router) : router_(router) {}

  Task<> LoadAncestors(const std::vector<Fid>& fids) {
    for (std::vector<Fid> level = fids; !level.empty();) {
      for (const Fid fid : level) {
        if (const auto [node, is_new] = nodes_.try_emplace(fid); is_new)
          co_await StartCall(ReadNode(fid, node->second));
      }
      co_await calls_.WaitUntilAtMost(0);
      for (const Fid fid : std::exchange(level, {})) {
        for (const Fid parent : nodes_.at(fid).parents) {
          const auto [directory, is_new] = children_.try_emplace(parent);
          directory->second.insert(fid);
          if (is_new) level.push_back(parent);
        }
      }
    }
    for (const auto& [directory, children] : children_) co_await StartCall(FindNames(directory, children));
    co_await calls_.WaitUntilAtMost(0);
    for (auto& [fid, node] : nodes_) {
      if (node.status.ok()) co_await StartCall(ConfirmNames(fid, node));
    }
    co_await calls_.WaitUntilAtMost(0);
  }

  // The status is ENTRY_CHANGED if another attempt is needed.
  ResolvedFile GetFile(Fid fid) const {
    const Node& node = nodes_.at(fid);
    if (!node.status.ok()) return {.status = node.status};
    if (fid == kRootFid) return {.name_count = 1, .paths = {{.chain = {node.attributes}}}};
    ResolvedFile file{.name_count = node.name_count};
    for (const Name& name : node.names) {
      Result<ResolvedPath> path = BuildPath(node, name);
      if (!path.ok()) return {.status = path.status()};
      file.paths.push_back(*std::move(path));
    }
    std::ranges::sort(file.paths, {}, &ResolvedPath::path);
    return file;
  }

 private:
  struct Name {
    Fid parent;
    Fid partition;  // Of `parent`.
    std::string name;
  };
  struct Node {
    Status status;
    pb::Attributes attributes;
    std::set<Fid> parents;
    uint32_t name_count = 0;
    std::vector<Name> names;
  };

  Task<> StartCall(Task<> call) {
    co_await calls_.WaitUntilAtMost(kMaxConcurrentCalls - 1);
    calls_.Spawn(std::move(call));
  }

  // After one shard has timed out, the other calls to it fail at once.
  template <typename Request, typename Response>
  Task<Result<Response>> CallShard(Fid fid, Method<Request, Response> method, Request request) {
    const ShardId shard = GetShard(fid);
    if (shard < kFirstShard) co_return pb::STALE;
    if (!unavailable_shards_.contains(shard)) {
      Result<Response> response = co_await router_.Call(shard, method, request, GetNow() + kRequestTimeout);
      if (!IsTransient(response.code())) co_return response;
      unavailable_shards_.insert(shard);
    }
    co_return Status(pb::UNAVAILABLE, fmt::format("Shard {} does not answer", shard));
  }

  Task<> ReadNode(Fid fid, Node& node) {
    pb::GetInodeRequest request;
    request.set_fid(fid);
    const Result<pb::GetInodeResponse> inode = co_await CallShard(fid, methods::kGetInode, request);
    node.status = inode.code() == pb::STALE ? Status(pb::NOT_FOUND) : inode.status();
    if (!inode.ok()) co_return;
    node.attributes = inode->attributes();
    if (node.attributes.link_count() == 0) {
      node.status = Status(pb::NOT_FOUND, "The file has been deleted");
    } else if (!S_ISDIR(node.attributes.mode())) {
      node.name_count = node.attributes.link_count();
      node.parents.insert(inode->parents().begin(), inode->parents().end());
    } else if (fid != kRootFid) {
      node.name_count = 1;
      node.parents.insert(node.attributes.parent());
    }
  }

  Task<> FindNames(Fid directory, std::set<Fid> children) {
    const pb::PartitionRange range = co_await FindNamesInPartition(directory, children);
    for (const Fid partition : ListHiddenPartitions(directory, range))
      co_await FindNamesInPartition(partition, children);
  }

  // Removes the `children` whose names are complete. Returns the partitions of a split directory.
  Task<pb::PartitionRange> FindNamesInPartition(Fid partition, std::set<Fid>& children) {
    pb::ReadDirectoryRequest request;
    request.set_fid(partition);
    while (!children.empty()) {
      const Result<pb::ReadDirectoryResponse> page = co_await CallShard(partition, methods::kReadDirectory, request);
      if (!page.ok() && page.code() != pb::STALE) {
        for (const Fid fid : children) nodes_.at(fid).status = page.status();
      }
      if (!page.ok()) break;
      for (const pb::DirectoryEntry& entry : page->entries()) {
        if (!children.contains(entry.fid())) continue;
        Node& node = nodes_.at(entry.fid());
        node.names.push_back({GetDirectoryFid(partition), partition, entry.name()});
        if (node.names.size() >= node.name_count) children.erase(entry.fid());
      }
      if (page->is_last_page()) co_return page->directory().partitions();
      request.set_after_name(page->entries().rbegin()->name());
    }
    co_return pb::PartitionRange();
  }

  Task<> ConfirmNames(Fid fid, Node& node) {
    for (const Name& name : node.names) {
      pb::LookupRequest request;
      request.set_parent(name.partition);
      request.set_name(name.name);
      request.set_is_traversal(true);
      const Result<pb::LookupResponse> found = co_await CallShard(name.partition, methods::kLookup, request);
      if (found.ok() && found->entry().fid() == fid) continue;
      const bool is_gone = found.code() == pb::STALE || found.code() == pb::WRONG_PARTITION;
      node.status = found.ok() || is_gone ? Status(pb::ENTRY_CHANGED) : found.status();
      co_return;
    }
    if (node.names.size() == node.name_count) co_return;
    // Each change of an inode's names sets its ctime. If that is the same, the listings have missed nothing.
    Node current;
    co_await ReadNode(fid, current);
    const bool has_changed = current.attributes.ctime() != node.attributes.ctime() || current.parents != node.parents;
    if (has_changed) node.status = pb::ENTRY_CHANGED;
  }

  Result<ResolvedPath> BuildPath(const Node& file, const Name& name) const {
    ResolvedPath result{.chain = {file.attributes}};
    for (const Name* component = &name;;) {
      const Node& directory = nodes_.at(component->parent);
      result.path.insert(0, result.path.empty() ? component->name : component->name + '/');
      result.chain.push_back(directory.attributes);
      if (!directory.status.ok() && directory.status.code() != pb::NOT_FOUND) return directory.status;
      if (component->parent == kRootFid) break;
      // Directories that were read at different times can form a loop.
      if (directory.names.empty() || result.chain.size() > nodes_.size()) return pb::ENTRY_CHANGED;
      component = &directory.names.front();
    }
    std::ranges::reverse(result.chain);
    return result;
  }

  ShardRouter& router_;
  std::map<Fid, Node> nodes_;
  std::map<Fid, std::set<Fid>> children_;  // By directory: the nodes that list it as a parent.
  std::set<ShardId> unavailable_shards_;
  TaskScope calls_;
};

// UNAVAILABLE unless every shard confirms that the inodes of its names list their directories.
Task<Status> CheckParentsRecorded(ShardRouter& router) {
  for (ShardId shard = kFirstShard; router.HasShard(shard); ++shard) {
    const Result<pb::ShardStatus> status =
        co_await router.Call(shard, methods::kGetShardStatus, pb::Empty(), GetNow() + kRequestTimeout);
    if (!status.ok()) co_return Status(pb::UNAVAILABLE, fmt::format("Shard {} does not answer", shard));
    if (!status->is_recording_parents()) continue;
    co_return Status(
        pb::UNAVAILABLE,
        fmt::format("Shard {} is still recording the directories of files from before the upgrade", shard));
  }
  co_return Status();
}

bool IsIncomplete(const ResolvedFile& file) { return file.paths.size() < file.name_count; }

}  // namespace

Task<std::map<Fid, ResolvedFile>> ResolvePaths(ShardRouter& router, std::vector<Fid> fids) {
  std::map<Fid, ResolvedFile> files;
  std::optional<Status> recording_status;  // Checked before the attempt whose incomplete results it judges.
  for (int attempt = 0; attempt < kMaxAttemptCount && !fids.empty(); ++attempt) {
    AncestorGraph graph(router);
    co_await graph.LoadAncestors(fids);
    bool needs_recording_status = false;
    for (const Fid fid : std::exchange(fids, {})) {
      ResolvedFile& file = files[fid] = graph.GetFile(fid);
      if (IsIncomplete(file) && !recording_status) needs_recording_status = true;
      if (file.status.code() == pb::ENTRY_CHANGED || (IsIncomplete(file) && !recording_status)) {
        file = {.status = Status(pb::UNAVAILABLE, "The file or a directory above it keeps being renamed")};
        fids.push_back(fid);
      } else if (IsIncomplete(file) && recording_status && !recording_status->ok()) {
        file = {.status = *recording_status};
      }
    }
    if (needs_recording_status) recording_status = co_await CheckParentsRecorded(router);
  }
  co_return files;
}

}  // namespace firn
