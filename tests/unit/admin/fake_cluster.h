#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/usage.h"
#include "proto/archive.pb.h"
#include "proto/meta_admin.pb.h"
#include "rpc/server.h"
#include "sim/runtime/world.h"

namespace firn {

// Servers that answer the requests of fsck and status from plain maps, in pages of three records. A test can damage the
// maps in ways that real servers never would.
class FakeCluster {
 public:
  static constexpr NodeId kFirstDataNode = 4;
  static constexpr NodeId kFirstArchiveNode = 7;

  explicit FakeCluster(sim::World& world);

  // These keep the cluster consistent.
  Fid CreateInode(Fid parent, const std::string& name, uint32_t type, ShardId shard);
  void Rename(Fid source_parent, const std::string& source_name, Fid target_parent, const std::string& target_name);
  void Unlink(Fid parent, const std::string& name);
  ChunkId AddChunk(Fid fid);
  ObjectId AddObject(Fid fid);

  ClusterConfig config = sim::MakeClusterConfig();
  std::map<Fid, pb::Attributes> inodes;
  std::map<Fid, std::string> inode_errors;
  std::map<std::pair<Fid, std::string>, pb::DirectoryEntry> entries;
  std::map<ShardId, pb::ShardCounters> counters;
  Usage usage_error;  // Added to the right usage of uid 0 on the first shard.
  uint64_t leaked_temporary_files_per_shard = 0;

  std::set<ChunkId> referenced_chunks;
  std::set<ChunkId> pending_chunks;
  std::map<NodeId, std::map<ChunkId, bool>> stored_chunks;  // The value is is_bad.
  std::map<ObjectId, pb::ArchiveObject> referenced_objects;
  std::set<ObjectId> pending_objects;
  std::map<NodeId, std::map<ObjectId, pb::ListCopiesResponse::Copy>> stored_copies;

  std::set<NodeId> recovering_nodes;
  std::function<void()> before_each_request;

 private:
  template <typename Request, typename Response, typename Handler>
  void RegisterHandler(Method<Request, Response> method, Handler handler);
  void ServeNamespace(NodeId node);
  void ServeReferences();
  void ServeStorage(NodeId node);
  pb::ScanShardResponse ScanShard(ShardId shard, const std::string& cursor);
  pb::ListUsageResponse ListUsage(ShardId shard) const;
  void TouchInode(Fid fid, int link_delta);

  uint64_t sequence_ = 1;
  std::vector<std::unique_ptr<RpcServer>> servers_;
};

}  // namespace firn
