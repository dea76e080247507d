#include "meta/server/recent_accesses.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/extents.h"
#include "common/ids.h"

namespace firn::meta {
namespace {

constexpr size_t kMaxEntryCount = size_t{1} << 15;
constexpr size_t kBucketCount = size_t{1} << 12;
constexpr int kMaxChainLength = 256;
// A commit with more extents counts as a change of the whole file.
constexpr int kMaxRangeCount = 8;

Access MakeAccess(Fid fid, std::string_view name = {}, Access::Kind kind = Access::Kind::kChange) {
  return {.key = name.empty() ? MixBits(fid) : ComputeHash(name, fid), .kind = kind};
}

// No name has a slash.
Access MakeListAccess(Fid directory, Access::Kind kind) { return MakeAccess(directory, "/", kind); }

void AppendNameAccesses(Fid parent, std::string_view name, Accesses& accesses) {
  accesses.push_back(MakeAccess(parent, name));
  accesses.push_back(MakeListAccess(parent, Access::Kind::kListChange));
}

// A name and a removed file. The times of a directory are no reason for a conflict.
void AppendStepAccesses(const pb::Step& step, Accesses& accesses) {
  switch (step.kind_case()) {
    case pb::Step::kRemoveEntry:
      AppendNameAccesses(step.remove_entry().parent(), step.remove_entry().entry().name(), accesses);
      break;
    case pb::Step::kAddEntry:
      AppendNameAccesses(step.add_entry().parent(), step.add_entry().entry().name(), accesses);
      break;
    case pb::Step::kChangeLinks:
      if (step.change_links().delta() < 0 && step.change_links().type() != S_IFDIR)
        accesses.push_back(MakeAccess(step.change_links().fid()));
      break;
    case pb::Step::kUpdatePartition:
      if (step.update_partition().update().change_case() != pb::UpdateDirectory::CHANGE_NOT_SET)
        accesses.push_back(MakeAccess(step.update_partition().fid()));
      break;
    case pb::Step::kCreateInode:
    case pb::Step::kLockDirectoryMoves:
    case pb::Step::kSplitDirectory:
    case pb::Step::kCreatePartition:
    case pb::Step::KIND_NOT_SET:
      break;
  }
}

void AppendCommitAccesses(const pb::CommitWrite& commit, Accesses& accesses) {
  if (commit.has_compacted_layout_generation()) return;
  Access access = MakeAccess(commit.fid(), {}, commit.is_append() ? Access::Kind::kAppend : Access::Kind::kChange);
  if (commit.is_append() || commit.has_set_times() || commit.extents_size() > kMaxRangeCount)
    return accesses.push_back(access);
  for (const pb::Extent& extent : commit.extents()) {
    access.begin = extent.offset();
    access.end = GetEnd(extent);
    accesses.push_back(access);
  }
}

void AppendMutationAccesses(const pb::Mutation& mutation, Accesses& accesses) {
  switch (mutation.operation_case()) {
    case pb::Mutation::kCommitWrite:
      return AppendCommitAccesses(mutation.commit_write(), accesses);
    case pb::Mutation::kSetAttributes:
      return accesses.push_back(MakeAccess(mutation.set_attributes().fid()));
    case pb::Mutation::kSetXattr:
      return accesses.push_back(MakeAccess(mutation.set_xattr().fid()));
    case pb::Mutation::kAllocate:
      return accesses.push_back(MakeAccess(mutation.allocate().fid()));
    case pb::Mutation::kSetProject:
      return accesses.push_back(MakeAccess(mutation.set_project().directory()));
    case pb::Mutation::kSetQuota:
      return accesses.push_back(MakeAccess(/*fid=*/0));
    case pb::Mutation::kRemoveBatch:
      for (const pb::DirectoryEntry& entry : mutation.remove_batch().entries()) {
        AppendNameAccesses(mutation.remove_batch().parent(), entry.name(), accesses);
        accesses.push_back(MakeAccess(entry.fid()));
      }
      break;
    case pb::Mutation::kHsm:
      if (mutation.hsm().verb() != pb::HSM_CHANGE_FLAGS) break;
      for (const pb::HsmFile& file : mutation.hsm().files()) accesses.push_back(MakeAccess(file.fid()));
      break;
    // These have been turned into steps.
    case pb::Mutation::kCreate:
    case pb::Mutation::kLink:
    case pb::Mutation::kRemove:
    case pb::Mutation::kRename:
    case pb::Mutation::kUndelete:
    case pb::Mutation::kUpdateDirectory:
    // These replace nothing.
    case pb::Mutation::kImportFiles:
    case pb::Mutation::kUndeleteBatch:
    case pb::Mutation::kSetLock:
    case pb::Mutation::OPERATION_NOT_SET:
      break;
  }
}

bool AreInConflict(const Access& first, const Access& second) {
  return first.key == second.key && first.begin < second.end && second.begin < first.end &&
         (first.kind != Access::Kind::kAppend || second.kind != Access::Kind::kAppend);
}

}  // namespace

Accesses ListAccesses(const pb::Command& command) {
  Accesses accesses;
  if (command.mutate().error() != pb::OK) return accesses;
  for (const pb::Step& step : command.has_prepare() ? command.prepare().steps() : command.mutate().steps())
    AppendStepAccesses(step, accesses);
  AppendMutationAccesses(command.mutate().mutation(), accesses);
  return accesses;
}

Accesses ListAccesses(std::span<const pb::Lease> leases, const pb::Handle& handle) {
  Accesses accesses;
  for (const pb::Lease& lease : leases) {
    if ((lease.bits() & (pb::LEASE_LOOKUP | pb::LEASE_ATTR | pb::LEASE_LAYOUT)) != 0)
      accesses.push_back(MakeAccess(lease.fid(), lease.name(), Access::Kind::kRead));
    if ((lease.bits() & pb::LEASE_LIST) != 0) accesses.push_back(MakeListAccess(lease.fid(), Access::Kind::kRead));
  }
  // Its writes may be buffered, and so reach the shard only after the file has been removed.
  if (handle.write_mode() == pb::WRITE_EXCLUSIVE) accesses.push_back(MakeAccess(handle.fid()));
  return accesses;
}

void RecentAccesses::Record(const Accesses& accesses, uint64_t client_id, TimePoint now) {
  for (const Access& access : accesses) {
    if (access.kind == Access::Kind::kRead) {
      reads_.Append(access, client_id, now - kReadDelay);
    } else if (access.kind != Access::Kind::kListChange) {
      changes_.Append(access, client_id, now);
    }
  }
}

TimePoint RecentAccesses::FindLatestConflict(const Accesses& changes, uint64_t client_id, TimePoint start_time) const {
  TimePoint time = TimePoint::min();
  for (const Access& change : changes) {
    time = std::max({time, changes_.FindLatestConflict(change, client_id, start_time),
                     reads_.FindLatestConflict(change, client_id, start_time)});
  }
  return time;
}

void RecentAccesses::AccessLog::Append(const Access& access, uint64_t client_id, TimePoint time) {
  latest_numbers_.resize(kBucketCount);
  if (entries_.size() < kMaxEntryCount) entries_.emplace_back();
  Entry& entry = entries_[entry_count_++ % kMaxEntryCount];
  entry = {access, client_id, time, std::exchange(latest_numbers_[access.key % kBucketCount], entry_count_)};
}

TimePoint RecentAccesses::AccessLog::FindLatestConflict(const Access& change, uint64_t client_id,
                                                        TimePoint start_time) const {
  uint64_t number = entries_.empty() ? 0 : latest_numbers_[change.key % kBucketCount];
  for (int length = 0; number != 0; ++length) {
    // The oldest entry that remains is no older than one that it has replaced.
    const bool is_replaced = number <= entry_count_ - entries_.size();
    const Entry& entry = entries_[(is_replaced ? entry_count_ : number - 1) % kMaxEntryCount];
    if (entry.time <= start_time) break;
    if (is_replaced || length == kMaxChainLength ||
        (entry.client_id != client_id && AreInConflict(entry.access, change)))
      return entry.time;
    number = entry.previous_number;
  }
  return TimePoint::min();
}

}  // namespace firn::meta
