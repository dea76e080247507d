#include "fake_cluster.h"

#include <sys/stat.h>

#include "archive/archive_methods.h"
#include "cluster/chunk_placement.h"
#include "cluster/cluster_map.h"
#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "cluster/quota_methods.h"
#include "data/data_methods.h"

namespace firn {
namespace {

constexpr int kPageSize = 3;

template <typename Response>
Task<Result<Response>> ReturnResult(Result<Response> result) {
  co_return result;
}

pb::Verdict GetVerdict(bool is_referenced, bool is_pending) {
  if (is_referenced) return pb::VERDICT_LIVE;
  return is_pending ? pb::VERDICT_PENDING : pb::VERDICT_GARBAGE;
}

}  // namespace

FakeCluster::FakeCluster(sim::World& world) {
  pb::Attributes& root = inodes[kRootFid];
  root.set_fid(kRootFid);
  root.set_mode(S_IFDIR);
  root.set_link_count(2);
  root.set_parent(kRootFid);
  counters[kFirstShard].set_directories(1);
  for (const NodeConfig& node : config.nodes) {
    sim::Process& process = world.AddNode(config, node.id);
    servers_.push_back(std::make_unique<RpcServer>(process.GetNetwork()));
    if (node.role == kMetaRole) {
      ServeNamespace(node.id);
      ServeReferences();
    } else {
      ServeStorage(node.id);
    }
  }
}

template <typename Request, typename Response, typename Handler>
void FakeCluster::RegisterHandler(Method<Request, Response> method, Handler handler) {
  servers_.back()->Register(method, [this, handler](const CallContext& context, Request& request) {
    if (before_each_request) before_each_request();
    return ReturnResult<Response>(handler(context.reactor_key, request));
  });
}

void FakeCluster::TouchInode(Fid fid, int link_delta) {
  inodes.at(fid).set_ctime(static_cast<int64_t>(++sequence_));
  inodes.at(fid).set_link_count(inodes.at(fid).link_count() + link_delta);
}

Fid FakeCluster::CreateInode(Fid parent, const std::string& name, uint32_t type, ShardId shard) {
  const Fid fid = MakeFid(shard, ++sequence_);
  const bool is_directory = type == S_IFDIR;
  inodes[fid].set_fid(fid);
  inodes[fid].set_mode(type);
  TouchInode(fid, is_directory ? 2 : 1);
  TouchInode(parent, is_directory ? 1 : 0);
  pb::DirectoryEntry& entry = entries[{parent, name}];
  entry.set_name(name);
  entry.set_fid(fid);
  entry.set_type(type);
  if (is_directory) {
    inodes[fid].set_parent(parent);
    counters[shard].set_directories(counters[shard].directories() + 1);
  } else {
    counters[shard].set_files(counters[shard].files() + 1);
  }
  return fid;
}

void FakeCluster::Rename(Fid source_parent, const std::string& source_name, Fid target_parent,
                         const std::string& target_name) {
  pb::DirectoryEntry entry = entries.extract({source_parent, source_name}).mapped();
  const int link_delta = entry.type() == S_IFDIR ? 1 : 0;
  if (entry.type() == S_IFDIR) inodes.at(entry.fid()).set_parent(target_parent);
  TouchInode(entry.fid(), 0);
  TouchInode(source_parent, -link_delta);
  TouchInode(target_parent, link_delta);
  entry.set_name(target_name);
  entries[{target_parent, target_name}] = entry;
}

void FakeCluster::Unlink(Fid parent, const std::string& name) {
  const Fid fid = entries.extract({parent, name}).mapped().fid();
  inodes.erase(fid);
  TouchInode(parent, 0);
  counters[GetShard(fid)].set_files(counters[GetShard(fid)].files() - 1);
}

ChunkId FakeCluster::AddChunk(Fid fid) {
  const ChunkId chunk{fid, 1, ++sequence_};
  referenced_chunks.insert(chunk);
  for (NodeId node : GetChunkReplicas(MakeInitialMap(config), chunk)) stored_chunks[node][chunk] = false;
  return chunk;
}

ObjectId FakeCluster::AddObject(Fid fid) {
  const ObjectId id{fid, ++sequence_, 1};
  pb::ArchiveObject& object = referenced_objects[id];
  *object.mutable_id() = id.ToProto();
  object.set_checksum(sequence_);
  for (NodeId node : GetNodesWithRole(config, kArchiveRole)) {
    object.add_locations()->set_node(node);
    *stored_copies[node][id].mutable_id() = id.ToProto();
    stored_copies[node][id].set_checksum(sequence_);
  }
  return id;
}

// The cursor is the last record of the previous page, as text that sorts in scan order.
pb::ScanShardResponse FakeCluster::ScanShard(ShardId shard, const std::string& cursor) {
  pb::ScanShardResponse page;
  const auto admit = [&](Fid fid, const std::string& key) {
    if (GetShard(fid) != shard || key <= cursor || page.inodes_size() + page.entries_size() == kPageSize) return false;
    page.set_cursor(key);
    return true;
  };
  for (const auto& [fid, attributes] : inodes) {
    if (!admit(fid, fmt::format("a{:016x}", fid))) continue;
    auto& record = *page.add_inodes();
    *record.mutable_attributes() = attributes;
    if (inode_errors.contains(fid)) record.add_errors(inode_errors[fid]);
  }
  for (const auto& [key, entry] : entries) {
    if (!admit(key.first, fmt::format("b{:016x}{}", key.first, key.second))) continue;
    auto& record = *page.add_entries();
    record.set_parent(key.first);
    *record.mutable_entry() = entry;
  }
  if (page.cursor().empty()) page.set_leaked_temporary_files(leaked_temporary_files_per_shard);
  return page;
}

pb::ListUsageResponse FakeCluster::ListUsage(ShardId shard) const {
  std::map<Account, Usage> accounts = {{Account(), shard == kFirstShard ? usage_error : Usage()}};
  for (const auto& [fid, inode] : inodes) {
    const Charge charge = GetShard(fid) == shard ? GetCharge(inode, 0, false) : Charge();
    charge.owner.ForEachAccount([&](const Account& account) { accounts[account] += charge.usage; });
  }
  pb::ListUsageResponse response;
  for (const auto& [account, usage] : accounts) {
    pb::AccountUsage& item = *response.add_accounts();
    *item.mutable_account() = account.ToProto();
    usage.CopyTo(*item.mutable_usage());
  }
  return response;
}

void FakeCluster::ServeNamespace(NodeId node) {
  RegisterHandler(methods::kListUsage, [this](ShardId shard, auto& /*request*/) { return ListUsage(shard); });
  RegisterHandler(methods::kScanShard,
                  [this](ShardId shard, auto& request) { return ScanShard(shard, request.cursor()); });
  RegisterHandler(methods::kGetInode, [this](ShardId /*shard*/, auto& request) -> Result<pb::GetInodeResponse> {
    if (!inodes.contains(request.fid())) return pb::STALE;
    pb::GetInodeResponse response;
    *response.mutable_attributes() = inodes[request.fid()];
    return response;
  });
  RegisterHandler(methods::kGetShardStatus, [this, node](ShardId shard, auto& /*request*/) {
    pb::ShardStatus status;
    *status.mutable_counters() = counters[shard];
    status.set_leader(node);
    return status;
  });
  RegisterHandler(methods::kGetMetaNodeStatus, [this, node](ShardId /*shard*/, auto& /*request*/) {
    pb::MetaNodeStatus status;
    for (ShardId shard = kMapGroup; shard <= config.shard_count; ++shard) {
      pb::ReplicaStatus& replica = *status.add_replicas();
      replica.set_shard(shard);
      replica.set_is_current(!recovering_nodes.contains(node));
      if (!replica.is_current()) replica.set_wait_reason("recovering");
    }
    return status;
  });
}

void FakeCluster::ServeReferences() {
  RegisterHandler(methods::kListChunks, [this](ShardId shard, auto& request) {
    pb::ListChunksResponse page;
    for (const ChunkId& chunk : referenced_chunks) {
      if (GetShard(chunk.fid) != shard || chunk <= ChunkId::FromProto(request.after())) continue;
      if (page.chunks_size() < kPageSize) *page.add_chunks() = chunk.ToProto();
    }
    page.set_is_last_page(page.chunks_size() < kPageSize);
    return page;
  });
  RegisterHandler(methods::kCheckChunks, [this](ShardId /*shard*/, auto& request) {
    FIRN_CHECK(!request.fence());
    pb::CheckChunksResponse response;
    for (const pb::ChunkId& message : request.chunks()) {
      const ChunkId chunk = ChunkId::FromProto(message);
      response.add_verdicts(GetVerdict(referenced_chunks.contains(chunk), pending_chunks.contains(chunk)));
    }
    return response;
  });
  RegisterHandler(methods::kListObjects, [this](ShardId shard, auto& request) {
    pb::ListObjectsResponse page;
    for (const auto& [id, object] : referenced_objects) {
      if (GetShard(id.fid) != shard || id.fid <= request.after_fid() || page.objects_size() == kPageSize) continue;
      *page.add_objects() = object;
      page.set_last_fid(id.fid);
    }
    return page;
  });
  RegisterHandler(methods::kCheckObjects, [this](ShardId /*shard*/, auto& request) {
    pb::CheckObjectsResponse response;
    for (const pb::ObjectId& message : request.objects()) {
      const ObjectId id = ObjectId::FromProto(message);
      response.add_verdicts(GetVerdict(referenced_objects.contains(id), pending_objects.contains(id)));
    }
    return response;
  });
}

void FakeCluster::ServeStorage(NodeId node) {
  RegisterHandler(methods::kGetDataNodeStatus,
                  [](ShardId /*shard*/, auto& /*request*/) { return pb::DataNodeStatus(); });
  RegisterHandler(methods::kGetArchiveNodeStatus,
                  [](ShardId /*shard*/, auto& /*request*/) { return pb::ArchiveNodeStatus(); });
  RegisterHandler(methods::kListStoredChunks, [this, node](ShardId /*shard*/, auto& request) {
    pb::ListStoredChunksResponse page;
    for (const auto& [chunk, is_bad] : stored_chunks[node]) {
      if (chunk <= ChunkId::FromProto(request.after()) || page.chunks_size() == kPageSize) continue;
      auto& record = *page.add_chunks();
      *record.mutable_id() = chunk.ToProto();
      record.set_is_bad(is_bad);
    }
    page.set_is_last_page(page.chunks_size() < kPageSize);
    return page;
  });
  RegisterHandler(methods::kCheckVolumes, [](ShardId /*shard*/, auto& /*request*/) { return pb::Empty(); });
  RegisterHandler(methods::kListCopies, [this, node](ShardId /*shard*/, auto& request) {
    pb::ListCopiesResponse page;
    for (const auto& [id, copy] : stored_copies[node]) {
      if (id > ObjectId::FromProto(request.after()) && page.copies_size() < kPageSize) *page.add_copies() = copy;
    }
    page.set_is_last_page(page.copies_size() < kPageSize);
    return page;
  });
}

}  // namespace firn
