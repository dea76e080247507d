#include "meta/namespace/partition_steps.h"

#include <sys/stat.h>

#include <algorithm>

#include "meta/hsm/transitions.h"
#include "meta/namespace/inode_operations.h"
#include "meta/state/deletions.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

// A restore creates it on the root's own shard.
constexpr std::string_view kLostFoundName = "lost+found";

ErrorCode BuildFilter(const ShardState& state, pb::Step::SplitDirectory& step) {
  const std::shared_ptr<const pb::Inode> inode = state.GetSharedInode(step.fid());
  if (!inode) return pb::STALE;
  if (!S_ISDIR(inode->attributes().mode())) return pb::NOT_DIRECTORY;
  if (inode->attributes().has_partitions()) return pb::ALREADY_EXISTS;
  std::vector<uint64_t> name_hashes;
  state.ScanEntries(step.fid(), {}, [&](pb::DirectoryEntry& entry) {
    name_hashes.push_back(HashFilteredName(entry.name()));
    return name_hashes.size() <= kMaxSplitNameCount;
  });
  if (name_hashes.size() > kMaxSplitNameCount) return pb::FILE_TOO_LARGE;
  if (step.fid() == kRootFid) name_hashes.push_back(HashFilteredName(kLostFoundName));
  step.mutable_layout()->set_filter(BuildNameFilter(name_hashes));
  return pb::OK;
}

ErrorCode ChangePartition(ShardState& state, const pb::Credentials& caller, const pb::UpdateDirectory& update,
                          pb::Inode& inode) {
  if (update.has_change_flags()) return hsm::ChangeFlags(state, caller, {}, update.change_flags(), inode);
  if (update.has_set_acl()) return SetXattr(state, caller, update.set_acl(), inode);
  const pb::SetAttributes& change = update.set_attributes();
  if (change.has_mtime() || change.set_mtime_to_now()) inode.mutable_attributes()->set_has_common_mtime(true);
  return SetAttributes(state, caller, change, inode);
}

// All partitions have the same permissions, so they all pass or all fail. Only the quota is checked once.
void CheckUpdate(ShardState& state, const pb::Credentials& caller, pb::Step::UpdatePartition& step,
                 pb::CheckResults& check_results) {
  std::optional<pb::Inode> inode = state.GetInode(step.fid());
  if (!inode || !IsSameRange(inode->attributes().partitions(), step.partitions()))
    return RecordError(check_results, pb::WRONG_PARTITION, ErrorPrecedence::kPath);
  if (step.update().change_case() != pb::UpdateDirectory::CHANGE_NOT_SET) {
    if (const ErrorCode error = ChangePartition(state, caller, step.update(), *inode); error != pb::OK)
      return RecordError(check_results, error, ErrorPrecedence::kInode);
    inode->mutable_attributes()->set_partition_version(inode->attributes().partition_version() + 1);
    *step.mutable_result() = *inode;
  }
  MergePartitionAttributes(inode->attributes(), *check_results.mutable_attributes());
}

void PutPartition(ShardState& state, pb::Inode inode, const pb::DirectoryLayout& layout) {
  state.Put(MakeKey(Table::kDirectoryLayout, inode.attributes().fid()), layout.SerializeAsString());
  state.PutInode(inode);
}

void ApplySplit(ShardState& state, const pb::Step::SplitDirectory& step) {
  pb::Inode inode = state.GetCheckedInode(step.fid());
  *inode.mutable_attributes()->mutable_partitions() = step.layout().partitions();
  inode.mutable_attributes()->set_has_common_mtime(true);
  inode.clear_deletion_count();  // The partitions may count the same names again.
  PutPartition(state, std::move(inode), step.layout());
}

}  // namespace

Fid GetPartitionStepFid(const pb::Step& step) {
  switch (step.kind_case()) {
    case pb::Step::kSplitDirectory:
      return step.split_directory().fid();
    case pb::Step::kCreatePartition:
      return step.create_partition().inode().attributes().fid();
    case pb::Step::kUpdatePartition:
      return step.update_partition().fid();
    default:
      return 0;
  }
}

Result<Plan> PlanDirectoryUpdate(const pb::UpdateDirectory& update, const pb::PartitionRange& partitions) {
  if (!IsValidRange(update.fid(), partitions) || (update.has_set_acl() && !IsAclChange(update.set_acl())))
    return pb::INVALID_ARGUMENT;
  Plan plan;
  for (ShardId shard = partitions.first_shard(); shard <= GetLastShard(partitions); ++shard) {
    pb::Step::UpdatePartition& step = *plan.steps.Add()->mutable_update_partition();
    step.set_fid(GetPartitionFid(update.fid(), shard));
    *step.mutable_partitions() = partitions;
    *step.mutable_update() = update;
  }
  return plan;
}

Status PlanPartitionRemovals(const pb::PartitionRange& partitions, Plan& plan) {
  const auto removal = std::ranges::find_if(plan.steps, [](const pb::Step& step) {
    return step.change_links().delta() < 0 && step.change_links().type() == S_IFDIR;
  });
  if (removal == plan.steps.end() || !IsValidRange(removal->change_links().fid(), partitions))
    return pb::INVALID_ARGUMENT;
  *removal->mutable_change_links()->mutable_partitions() = partitions;
  for (const Fid partition : ListHiddenPartitions(removal->change_links().fid(), partitions))
    *plan.ChangeLinks(partition, S_IFDIR, -1).mutable_partitions() = partitions;
  return {};
}

void CheckPartitionStep(ShardState& state, const pb::Credentials& caller, pb::Step& step,
                        pb::CheckResults& check_results) {
  ErrorCode error = pb::OK;
  if (step.has_update_partition()) {
    CheckUpdate(state, caller, *step.mutable_update_partition(), check_results);
  } else if (step.has_split_directory()) {
    error = BuildFilter(state, *step.mutable_split_directory());
  } else if (state.GetSharedInode(GetPartitionStepFid(step))) {
    error = pb::CORRUPTED;
  }
  if (error != pb::OK) RecordError(check_results, error, ErrorPrecedence::kInode);
}

void ApplyPartitionStep(ShardState& state, const pb::Step& step) {
  if (step.has_split_directory()) ApplySplit(state, step.split_directory());
  if (step.has_create_partition())
    PutPartition(state, step.create_partition().inode(), step.create_partition().layout());
  if (step.update_partition().has_result()) {
    pb::Inode inode = step.update_partition().result();
    state.PutInode(inode);
  }
}

void AddPartitionRemoval(const ShardState& state, const pb::Step& step, WallTime now, pb::PartitionRemovals& removals) {
  const Fid fid = step.change_links().fid();
  const std::shared_ptr<const pb::Inode> inode = IsHiddenPartition(fid) ? state.GetSharedInode(fid) : nullptr;
  if (!inode) return;
  const WallTime mtime = GetMtimeBeforeRemovals(*inode);
  if (!removals.has_mtime_before_removals() || mtime > removals.mtime_before_removals())
    removals.set_mtime_before_removals(mtime);
  removals.set_deletion_count(removals.deletion_count() + GetRecentDeletionCount(*inode, now));
}

void MergePartitionRemovals(const pb::PartitionRemovals& removals, pb::Inode& directory) {
  if (!removals.has_mtime_before_removals()) return;
  directory.set_mtime_before_removals(std::max(GetMtimeBeforeRemovals(directory), removals.mtime_before_removals()));
  directory.set_deletion_count(GetRecentDeletionCount(directory, directory.attributes().ctime()) +
                               removals.deletion_count());
}

}  // namespace firn::meta
