#pragma once

#include "backup/recovery_run.h"

// The steps that bring the unfinished shards of a run into agreement with the storage nodes. Each can be repeated.
namespace firn::backup {

// Gives the shards the archive copies that are newer than their metadata.
Task<Status> AdoptCopies(RecoveryRun& run);

// Has the shards compare their files with the archive nodes and the data nodes, and counts the deleted files. A
// restore also repeats the undeletes that are newer than the backup.
Task<Status> VerifyFiles(RecoveryRun& run, uint64_t inode_count);

// The part of VerifyFiles that concerns the data nodes.
Task<Status> VerifyChunks(RecoveryRun& run, ShardId shard);

// Stores the paths of all findings. A restore also removes the names of the files whose content is gone, and names the
// adopted ones.
Task<Status> ResolveFindings(RecoveryRun& run);

// Reports the resolved findings, also those of finished shards.
Task<Status> ReportFindings(RecoveryRun& run);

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

}  // namespace firn::backup
