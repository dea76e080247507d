#pragma once

#include <map>

#include "backup/report.h"
#include "proto/backup.pb.h"

// The steps of a restore that follow the load, in their order. Each can be repeated.
namespace firn::backup {

// Gives the shards the archive copies that are newer than the backup. `states` are those of the shards.
Task<Status> AdoptCopies(Context& context, const std::map<ShardId, pb::RecoveryState>& states, Report& report);

// Has the shards compare their files with the archive nodes and the data nodes, and counts the deleted files.
Task<Status> VerifyFiles(Context& context, uint64_t inode_count, Report& report);

// Removes the names of the files whose content is gone, names the adopted ones, and reports all findings.
Task<Status> ResolveFindings(Context& context, Report& report);

// Iterates over the copies or tombstones of `shard` on the archive node `node`.
class CatalogCursor {
 public:
  CatalogCursor(Context& context, NodeId node, ShardId shard, bool lists_tombstones);

  // Null at the end. Valid until the next call.
  Task<Result<const pb::ListCopiesResponse::Copy*>> Peek();
  void Advance() { ++index_; }

 private:
  Context& context_;
  NodeId node_;
  ShardId shard_;
  pb::ListCopiesRequest request_;
  pb::ListCopiesResponse page_;
  int index_ = 0;
};

// Applies `command` on `shard`. Fails unless the shard is reconciling.
Task<Result<pb::RecoveryResult>> ReconcileShard(Context& context, ShardId shard,
                                                pb::RecoveryCommand::Reconcile command);

}  // namespace firn::backup
