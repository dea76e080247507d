#include "meta/server/late_proposals.h"

#include <algorithm>

#include "common/mutation_routing.h"
#include "meta/namespace/steps.h"
#include "meta/state/lease_keys.h"

namespace firn::meta {
namespace {

std::vector<std::tuple<Fid, std::string, uint32_t>> ListBits(std::span<const pb::Lease> leases) {
  std::vector<std::tuple<Fid, std::string, uint32_t>> bits;
  for (const pb::Lease& lease : leases) {
    for (uint32_t bit = 1; bit <= lease.bits(); bit *= 2) {
      if ((lease.bits() & bit) != 0) bits.emplace_back(lease.fid(), lease.name(), bit);
    }
  }
  return bits;
}

void AppendMutationLeases(const pb::Mutation& mutation, std::vector<pb::Lease>& leases) {
  const auto add_inode = [&](Fid fid) { leases.push_back(MakeInodeLease(fid, kStatBits | pb::LEASE_LAYOUT)); };
  const auto add_name = [&](Fid parent, std::string_view name) {
    leases.push_back(MakeNameLease(parent, name));
    leases.push_back(MakeInodeLease(parent, pb::LEASE_LIST | pb::LEASE_ATTR));
  };
  switch (mutation.operation_case()) {
    case pb::Mutation::kSetAttributes:
    case pb::Mutation::kSetXattr:
    case pb::Mutation::kAllocate:
      return add_inode(GetUpdatedInode(mutation));
    case pb::Mutation::kCommitWrite:
      if (!mutation.commit_write().has_compacted_layout_generation()) add_inode(mutation.commit_write().fid());
      break;
    case pb::Mutation::kSetProject:
      return add_inode(mutation.set_project().directory());
    case pb::Mutation::kRemoveBatch:
      for (const pb::DirectoryEntry& entry : mutation.remove_batch().entries()) {
        add_name(mutation.remove_batch().parent(), entry.name());
        add_inode(entry.fid());
      }
      break;
    case pb::Mutation::kImportFiles:
      for (const pb::Import::File& file : mutation.import_files().files())
        add_name(mutation.import_files().parent(), file.name());
      break;
    case pb::Mutation::kUndeleteBatch:
      for (const pb::Undelete& item : mutation.undelete_batch().items()) add_name(item.parent(), item.id().name());
      break;
    case pb::Mutation::kHsm:
      // The other verbs change only what queries show.
      if (mutation.hsm().verb() != pb::HSM_RELEASE) break;
      for (const pb::HsmFile& file : mutation.hsm().files()) add_inode(file.fid());
      break;
    // These have been turned into steps.
    case pb::Mutation::kCreate:
    case pb::Mutation::kLink:
    case pb::Mutation::kRemove:
    case pb::Mutation::kRename:
    case pb::Mutation::kUndelete:
    case pb::Mutation::kUpdateDirectory:
    // No lease covers what these change.
    case pb::Mutation::kSetQuota:
    case pb::Mutation::kSetLock:
    case pb::Mutation::OPERATION_NOT_SET:
      break;
  }
}

}  // namespace

std::vector<pb::Lease> ListChangedLeases(const pb::Command& command) {
  std::vector<pb::Lease> leases;
  for (const pb::Step& step : command.has_prepare() ? command.prepare().steps() : command.mutate().steps()) {
    AppendChangedLeases(step, leases);
  }
  AppendMutationLeases(command.mutate().mutation(), leases);
  return leases;
}

const std::vector<pb::Lease>& LateProposals::Add(uint64_t index, const pb::Command& command) {
  const std::vector<pb::Lease>& leases = changed_leases_[index] = ListChangedLeases(command);
  for (auto& bit : ListBits(leases)) changed_bits_.emplace(std::move(bit), index);
  return leases;
}

void LateProposals::Remove(uint64_t index) {
  const auto proposal = changed_leases_.extract(index);
  if (!proposal) return;
  for (auto& bit : ListBits(proposal.mapped())) changed_bits_.erase({std::move(bit), index});
  removed_.NotifyAll();
}

Task<bool> LateProposals::WaitForAll(TimePoint deadline) {
  const uint64_t last_index = GetLastIndex();
  while (!changed_leases_.empty() && changed_leases_.begin()->first <= last_index) {
    if (!co_await removed_.Wait(deadline)) co_return false;
  }
  co_return true;
}

bool LateProposals::HasOverlap(std::span<const pb::Lease> leases, uint64_t last_index) const {
  return !changed_bits_.empty() && std::ranges::any_of(ListBits(leases), [&](const auto& bit) {
    const auto first = changed_bits_.lower_bound({bit, 0});
    return first != changed_bits_.end() && first->first == bit && first->second <= last_index;
  });
}

}  // namespace firn::meta
