#pragma once

#include "backup/recovery_run.h"

// The steps that bring the unfinished shards of a run into agreement with the storage nodes. Each can be repeated.
namespace firn::backup {

using AdoptionBatches = std::map<ShardId, std::vector<pb::RecoveryCommand::Reconcile>>;

// Gives the shards the archive copies that are newer than their metadata. Returns those of diverged histories whose
// effect depends on whether the file's own content still exists. A rollback has none.
Task<Result<AdoptionBatches>> AdoptCopies(RecoveryRun& run);
// For the result of AdoptCopies, after VerifyFiles.
Task<Status> AdoptDeferredCopies(RecoveryRun& run, AdoptionBatches adoptions);

// Has the shards compare their files with the archive nodes and the data nodes, and counts the deleted files. A
// restore also repeats the undeletes that are newer than the backup.
Task<Status> VerifyFiles(RecoveryRun& run, uint64_t inode_count);

// Whether the mark of an undelete after `backup_time` may be lost, because an archive node has had an empty catalog or
// an earlier program since.
Task<Result<bool>> MayLackUndeleteMarks(Context& context, WallTime backup_time);

// The parts of VerifyFiles that concern the archive objects of existing files, and the data nodes.
Task<Status> VerifyObjects(RecoveryRun& run, ShardId shard);
Task<Status> VerifyChunks(RecoveryRun& run, ShardId shard);

// Commits or aborts each transaction across shards as its coordinator would. Requires that all shards are halted.
Task<Status> FinishTransactions(RecoveryRun& run);

// Makes the partitions of each split directory agree with its own inode. Follows FinishTransactions.
Task<Status> RepairPartitions(RecoveryRun& run);

// Adds each of `names` to the partition of its parent that owns it. Returns RecoveryResult.names.
Task<Result<std::vector<pb::RecoveryName>>> AddNames(RecoveryRun& run, std::vector<pb::RecoveryName> names);

// Makes the names and the inodes of all shards agree, and gives each inode a path. Follows RepairPartitions.
Task<Status> RepairNames(RecoveryRun& run);

// Moves each inode into the project of its directory. Requires that the shards serve.
Task<Status> RepairProjects(Context& context);

// Visits all inodes and names, also of halted shards.
Task<Status> ScanAllShards(Context& context, std::function<void(const pb::ScanShardResponse&)> visit);

// Stores the paths of all findings. A restore also removes the names of the files whose content is gone, and names the
// adopted ones. `reports_deleted_files` also reports each file that stays deleted and has a copy.
Task<Status> ResolveFindings(RecoveryRun& run, bool reports_deleted_files = false);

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
