#include "meta/namespace/steps.h"

#include <sys/stat.h>

#include "meta/namespace/partition_steps.h"
#include "meta/state/lease_keys.h"

namespace firn::meta {

ShardId GetStepShard(const pb::Step& step) {
  switch (step.kind_case()) {
    case pb::Step::kRemoveEntry:
      return GetShard(step.remove_entry().parent());
    case pb::Step::kAddEntry:
      return GetShard(step.add_entry().parent());
    case pb::Step::kCreateInode:
      return step.create_inode().shard();
    case pb::Step::kChangeLinks:
      return GetShard(step.change_links().fid());
    case pb::Step::kLockDirectoryMoves:
      return kFirstShard;
    default:
      return GetShard(GetPartitionStepFid(step));
  }
}

namespace {

// Appends the name that `step` adds or removes, and `parent_bits` of its directory.
void AppendEntryLeases(const pb::Step& step, uint32_t parent_bits, std::vector<pb::Lease>& leases) {
  if (!step.has_add_entry() && !step.has_remove_entry()) return;
  const Fid parent = step.has_add_entry() ? step.add_entry().parent() : step.remove_entry().parent();
  const pb::DirectoryEntry& entry = step.has_add_entry() ? step.add_entry().entry() : step.remove_entry().entry();
  leases.push_back(MakeNameLease(parent, entry.name()));
  leases.push_back(MakeInodeLease(parent, parent_bits));
}

}  // namespace

void AppendChangedLeases(const pb::Step& step, std::vector<pb::Lease>& leases) {
  AppendEntryLeases(step, pb::LEASE_LIST | pb::LEASE_ATTR, leases);
  if (step.has_change_links()) {
    const pb::Step::ChangeLinks& change = step.change_links();
    const bool changes_all = change.delta() < 0 || change.has_new_project();
    leases.push_back(MakeInodeLease(change.fid(), changes_all ? kAllInodeBits : uint32_t{pb::LEASE_ATTR}));
  }
  if (const Fid fid = GetPartitionStepFid(step); fid != 0) leases.push_back(MakeInodeLease(fid, kAllInodeBits));
  if (step.has_create_inode()) {
    leases.push_back(MakeInodeLease(step.create_inode().inode().attributes().fid(), kAllInodeBits));
  }
}

void AppendReadLeases(const pb::Step& step, std::vector<pb::Lease>& leases) {
  AppendEntryLeases(step, pb::LEASE_PERM, leases);
  if (step.has_change_links()) leases.push_back(MakeInodeLease(step.change_links().fid(), kAllInodeBits));
  if (const Fid fid = GetPartitionStepFid(step); fid != 0) leases.push_back(MakeInodeLease(fid, kAllInodeBits));
}

bool IsDirectoryEmpty(const ShardState& state, Fid fid) {
  bool is_empty = true;
  state.ScanEntries(fid, {}, [&is_empty](pb::DirectoryEntry& /*entry*/) { return is_empty = false; });
  return is_empty;
}

}  // namespace firn::meta
