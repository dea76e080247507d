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

}  // namespace

const std::vector<pb::Lease>& LateProposals::Add(uint64_t index, const pb::Command& command) {
  std::vector<pb::Lease>& leases = changed_leases_[index];
  for (const pb::Step& step : command.has_prepare() ? command.prepare().steps() : command.mutate().steps()) {
    AppendChangedLeases(step, leases);
  }
  const pb::Mutation& mutation = command.mutate().mutation();
  if (const Fid fid = GetUpdatedInode(mutation); fid != 0) {
    leases.push_back(MakeInodeLease(fid, kStatBits | pb::LEASE_LAYOUT));
  }
  for (const pb::DirectoryEntry& entry : mutation.remove_batch().entries()) {
    leases.push_back(MakeNameLease(mutation.remove_batch().parent(), entry.name()));
  }
  if (mutation.has_remove_batch()) leases.push_back(MakeInodeLease(mutation.remove_batch().parent(), pb::LEASE_LIST));
  for (auto& bit : ListBits(leases)) changed_bits_.insert(std::move(bit));
  return leases;
}

void LateProposals::Remove(uint64_t index) {
  const auto proposal = changed_leases_.extract(index);
  if (!proposal) return;
  for (const auto& bit : ListBits(proposal.mapped())) changed_bits_.erase(changed_bits_.find(bit));
  removed_.NotifyAll();
}

bool LateProposals::HasOverlap(std::span<const pb::Lease> leases) const {
  return !changed_bits_.empty() &&
         std::ranges::any_of(ListBits(leases), [this](const auto& bit) { return changed_bits_.contains(bit); });
}

}  // namespace firn::meta
