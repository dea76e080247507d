#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/fsck.h"
#include "cluster/shard_router.h"
#include "common/retry_delays.h"

namespace firn {

// What the checks of one fsck run share.
class FsckContext {
 public:
  FsckContext(Network& network, const ClusterConfig& config, FsckOptions options);

  // The map at the start of the run.
  const pb::ClusterMap& GetMap() const { return *map_; }
  const FsckOptions& GetOptions() const { return options_; }
  const std::vector<ShardId>& GetShards() const { return shards_; }
  std::string GetNodeName(NodeId node) const;

  ShardRouter& GetRouter() { return router_; }
  pb::FsckReport& GetReport() { return report_; }
  // Both ignore a repeated message, and those past a limit. `fid` is the inode that the message is about, or 0.
  void AddError(std::string message, Fid fid = 0);
  void AddDetail(std::string message, Fid fid = 0);
  // Adds the path of its inode to each message, where one can be found. Call it once, after the checks.
  Task<> AppendPaths();

  template <typename Request, typename Response>
  Task<Result<Response>> CallShard(ShardId shard, Method<Request, Response> method, Request request) {
    co_return co_await router_.Call(shard, method, request, GetNow() + kRequestTimeout, kAttemptTimeout);
  }

  // Retries for a few seconds, so that a lost message or a restart does not fail the run.
  template <typename Request, typename Response>
  Task<Result<Response>> CallStorageNode(NodeId node, Method<Request, Response> method, Request request,
                                         bool is_slow = false) {
    const TimePoint deadline = GetNow() + kNodeRetryDuration;
    const Duration timeout = is_slow || options_.verify_content ? kVerificationTimeout : kAttemptTimeout;
    while (true) {
      Result<Response> response = co_await CallNode(network_, {node, 0}, method, request, timeout);
      if (response.ok() || GetNow() >= deadline) co_return response;
      co_await Sleep(kForegroundRetryDelay);
    }
  }

 private:
  static constexpr Duration kAttemptTimeout = 3s;
  static constexpr Duration kVerificationTimeout = 120s;
  static constexpr Duration kNodeRetryDuration = 5s;

  void AddMessage(google::protobuf::RepeatedPtrField<std::string>& messages, std::string message, Fid fid);

  Network& network_;
  FsckOptions options_;
  ShardRouter router_;
  const SharedMap map_ = network_.GetClusterMap();
  std::vector<ShardId> shards_;
  pb::FsckReport report_;
  std::map<Fid, std::vector<std::string*>> messages_by_fid_;  // Point into report_.
};

// Entries against inodes, link counts, parents, reachability, counters and temporary files.
Task<> CheckNamespace(FsckContext& context);

// What the shards reference against what the data nodes and archive nodes store.
Task<> CheckChunks(FsckContext& context);
Task<> CheckArchiveObjects(FsckContext& context);

}  // namespace firn
