// How a leader reaches a given set of voters by changes of one member.
#include <algorithm>
#include <utility>

#include "raft/core.h"

namespace firn::raft {
namespace {

// A learner may lack this fraction of CoreOptions::retained_bytes when it is promoted.
constexpr uint64_t kPromotionLagDivisor = 4;

}  // namespace

bool Core::IsCurrentMember(NodeId node, TimePoint now) const {
  const auto peer = peers_.find(node);
  if (peer == peers_.end()) return node == options_.node;
  return peer->second.is_current && CountsAsLive(peer->second, now);
}

bool Core::HasCaughtUp(NodeId node, TimePoint now) const {
  if (!IsCurrentMember(node, now) || node == options_.node) return node == options_.node;
  const uint64_t index = peers_.at(node).durable_index;
  return index >= log_.GetBase().index && log_.GetBytesAfter(index) <= options_.retained_bytes / kPromotionLagDivisor;
}

bool Core::AreAllVotersCurrent(TimePoint now) const {
  return IsLeader() &&
         std::ranges::all_of(GetMembership().voters(), [&](NodeId node) { return HasCaughtUp(node, now); });
}

void Core::StepTowardMembership(const std::vector<NodeId>& voters, uint64_t epoch, bool may_transfer, TimePoint now) {
  if (!CheckAcceptsProposal().ok() || commit_index_ < std::max(term_start_index_, GetMembershipIndex())) return;
  const pb::Membership membership = GetMembership();
  if (epoch < membership.epoch()) return;
  if (epoch > membership.epoch()) {
    // From this entry on, no leader acts on an earlier goal.
    pb::LogEntry entry;
    entry.set_term(term_);
    *entry.mutable_membership() = membership;
    entry.mutable_membership()->set_epoch(epoch);
    AppendEntry(std::move(entry));
    return;
  }
  const auto is_surplus = [&voters](NodeId node) { return std::ranges::count(voters, node) == 0; };
  if (const auto learner = std::ranges::find_if(membership.learners(), is_surplus);
      learner != membership.learners().end()) {
    std::ignore = ChangeMembership(*learner, MemberRole::kNone);
    return;
  }
  for (NodeId node : voters) {
    const MemberRole role = GetMemberRole(membership, node);
    if (role == MemberRole::kVoter) continue;
    if (role == MemberRole::kNone) std::ignore = ChangeMembership(node, MemberRole::kLearner);
    if (role == MemberRole::kLearner && HasCaughtUp(node, now))
      std::ignore = ChangeMembership(node, MemberRole::kVoter);
    return;
  }
  RemoveSurplusVoter(voters, may_transfer, now);
}

// Waits while the remaining voters would have no majority that answers. A voter that has just failed still counts as
// live, so each must also have stored the latest membership entry, which is newer than the goal.
void Core::RemoveSurplusVoter(const std::vector<NodeId>& voters, bool may_transfer, TimePoint now) {
  const auto has_answered = [&](NodeId node) {
    return IsCurrentMember(node, now) &&
           (node == options_.node || peers_.at(node).durable_index >= GetMembershipIndex());
  };
  std::vector<NodeId> surplus_voters;
  int current_count = 0;
  for (NodeId node : GetMembership().voters()) {
    if (std::ranges::count(voters, node) == 0) surplus_voters.push_back(node);
    current_count += has_answered(node) ? 1 : 0;
  }
  if (surplus_voters.empty()) return;
  const NodeId node = std::ranges::min(
      surplus_voters, {}, [&](NodeId voter) { return std::pair(IsCurrentMember(voter, now), voter == options_.node); });
  if (has_answered(node)) --current_count;
  if (2 * current_count <= GetMembership().voters_size() - 1) return;
  if (node != options_.node) {
    std::ignore = ChangeMembership(node, MemberRole::kNone);
    return;
  }
  const auto successor = std::ranges::find_if(voters, [&](NodeId voter) { return HasCaughtUp(voter, now); });
  if (may_transfer && successor != voters.end()) std::ignore = TransferLeadership(*successor, now);
}

}  // namespace firn::raft
