// The partitions of a directory are on different shards, which a rollback can return to different times. The
// directory's own inode decides which partitions exist, and their permissions. Each change leaves a state that a repeat
// of the step repairs.
#include <map>
#include <set>

#include "backup/reconcile.h"
#include "common/partitions.h"
#include "meta/state/keys.h"

namespace firn::backup {
namespace {

using Reconcile = pb::RecoveryCommand::Reconcile;

class PartitionRepairer {
 public:
  explicit PartitionRepairer(RecoveryRun& run) : run_(run) {}

  Task<Status> Run() {
    context_.BeginStep("comparing the partitions of split directories", 0);
    FIRN_CO_RETURN_IF_ERROR(co_await context_.RunForEachShard([this](ShardId shard) { return ReadInodes(shard); }));
    if (directories_.empty() && unclaimed_hashes_.empty()) co_return Status();
    for (const auto& [fid, directory] : directories_) FIRN_CO_RETURN_IF_ERROR(co_await RestorePartitions(directory));
    FIRN_CO_RETURN_IF_ERROR(co_await context_.RunForEachShard([this](ShardId shard) { return MoveEntries(shard); }));
    for (const auto& [partition, hash] : unclaimed_hashes_) {
      Reconcile command;
      command.add_deleted_partitions(partition);
      FIRN_CO_RETURN_IF_ERROR(co_await run_.Reconcile(GetShard(partition), std::move(command)));
    }
    co_return Status();
  }

 private:
  Task<Status> ReadInodes(ShardId shard) {
    pb::ScanShardRequest request;
    request.set_is_for_recovery(true);
    do {
      Result<pb::ScanShardResponse> page = co_await context_.CallShard(shard, methods::kScanShard, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      for (pb::ScanShardResponse::Inode& record : *page->mutable_inodes()) {
        const Fid fid = record.attributes().fid();
        if (record.attributes().is_partition()) {
          unclaimed_hashes_[fid] = record.partition_hash();
        } else if (record.attributes().has_partitions()) {
          directories_[fid] = std::move(record);
        }
      }
      request.set_cursor(page->cursor());
    } while (request.cursor().starts_with(meta::MakeKey(meta::Table::kInode)));
    co_return Status();
  }

  Task<Status> RestorePartitions(const pb::ScanShardResponse::Inode& directory) {
    for (const Fid partition :
         ListHiddenPartitions(directory.attributes().fid(), directory.attributes().partitions())) {
      const auto stored_hash = unclaimed_hashes_.extract(partition);
      if (stored_hash && stored_hash.mapped() == directory.partition_hash()) continue;
      Reconcile command;
      command.add_restored_partitions(directory.partition_template());
      FIRN_CO_RETURN_IF_ERROR(co_await run_.Reconcile(GetShard(partition), std::move(command)));
    }
    co_return Status();
  }

  // RepairNames takes an inode to lost+found if its name is taken, or its directory is gone.
  Task<Status> MoveEntries(ShardId shard) {
    pb::ScanShardRequest request;
    request.set_is_for_recovery(true);
    request.set_cursor(meta::MakeKey(meta::Table::kEntry));
    do {
      const Result<pb::ScanShardResponse> page = co_await context_.CallShard(shard, methods::kScanShard, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      request.set_cursor(page->cursor());
      std::vector<pb::RecoveryName> names;
      for (const pb::ScanShardResponse::Entry& record : page->entries()) {
        if (!record.is_misplaced() && !unclaimed_hashes_.contains(record.parent())) continue;
        pb::RecoveryName& name = names.emplace_back();
        name.set_parent(GetDirectoryFid(record.parent()));
        name.set_name(record.entry().name());
        name.set_fid(record.entry().fid());
        name.set_type(record.entry().type());
      }
      if (names.empty()) continue;
      FIRN_CO_RETURN_IF_ERROR(co_await AddNames(run_, names));
      Reconcile removal;
      removal.mutable_removed_names()->Add(names.begin(), names.end());
      FIRN_CO_RETURN_IF_ERROR(co_await run_.Reconcile(shard, std::move(removal)));
    } while (!request.cursor().empty());
    co_return Status();
  }

  RecoveryRun& run_;
  Context& context_ = run_.GetContext();
  std::map<Fid, pb::ScanShardResponse::Inode> directories_;
  std::map<Fid, uint64_t> unclaimed_hashes_;  // Of the hidden partitions that no directory has been found to list.
};

}  // namespace

Task<Status> RepairPartitions(RecoveryRun& run) {
  PartitionRepairer repairer(run);
  co_return co_await repairer.Run();
}

Task<Result<std::vector<pb::RecoveryName>>> AddNames(RecoveryRun& run, std::vector<pb::RecoveryName> names) {
  std::vector<pb::RecoveryName> results(names.size());
  std::map<ShardId, std::vector<size_t>> indexes_by_shard;
  for (size_t index = 0; index < names.size(); ++index)
    indexes_by_shard[GetShard(names[index].parent())].push_back(index);
  // Only a directory's own shard redirects a name, so there are at most two rounds.
  while (!indexes_by_shard.empty()) {
    for (const auto& [shard, indexes] : std::exchange(indexes_by_shard, {})) {
      Reconcile command;
      for (const size_t index : indexes) *command.add_added_names() = names[index];
      const Result<pb::RecoveryResult> result = co_await run.Reconcile(shard, std::move(command));
      FIRN_CO_RETURN_IF_ERROR(result);
      for (auto index = indexes.begin(); const pb::RecoveryName& name : result->names()) {
        if (name.owner_shard() != 0) indexes_by_shard[name.owner_shard()].push_back(*index);
        results[*index++] = name;
      }
    }
  }
  co_return results;
}

}  // namespace firn::backup
