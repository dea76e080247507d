#include "raft/outcome_table.h"

#include <algorithm>
#include <tuple>

#include <absl/container/inlined_vector.h>

namespace firn::raft {
namespace {

// A follower applies ahead of its leader by at most the requests in flight.
constexpr size_t kMaxHashCount = 32768;

// After this the leader asks another voter too, and repeats its request at the second interval.
constexpr Duration kReportTimeout = 5ms;
constexpr Duration kRequestRepeatInterval = 50ms;

}  // namespace

void OutcomeTable::Reset(uint64_t applied_index, uint64_t hash) {
  last_index_ = applied_index;
  hashes_ = {hash};
}

void OutcomeTable::AddHash(uint64_t hash) {
  ++last_index_;
  hashes_.push_back(hash);
  if (hashes_.size() > kMaxHashCount) hashes_.pop_front();
  for (auto& [node, follower] : followers_) {
    follower.hashes.erase(last_index_ - 1);
    if (const auto reported = follower.hashes.find(last_index_); reported != follower.hashes.end())
      follower.is_dissenting = reported->second != hash;
  }
}

pb::OutcomeReport OutcomeTable::MakeReport(uint64_t first_index) const {
  pb::OutcomeReport report;
  report.set_first_index(std::clamp(first_index, GetFirstIndex(), last_index_));
  report.mutable_hashes()->Add(hashes_.begin() + static_cast<ptrdiff_t>(report.first_index() - GetFirstIndex()),
                               hashes_.end());
  return report;
}

bool OutcomeTable::AddReport(NodeId node, const pb::OutcomeReport& report) {
  Follower& follower = followers_[node];
  follower.is_unverified = report.is_unverified();
  follower.is_late = false;
  for (uint64_t index = report.first_index(); const uint64_t hash : report.hashes()) {
    if (index >= last_index_) follower.hashes[index] = hash;
    if (index >= GetFirstIndex() && index <= last_index_)
      follower.is_dissenting = hash != hashes_[index - GetFirstIndex()];
    ++index;
  }
  return follower.is_dissenting;
}

bool OutcomeTable::HasMajority(const pb::Membership& membership, FunctionRef<bool(const Follower&)> predicate) const {
  const auto is_counted = [&](NodeId voter) {
    const auto follower = followers_.find(voter);
    return voter == node_ || (follower != followers_.end() && predicate(follower->second));
  };
  return std::ranges::count_if(membership.voters(), is_counted) > membership.voters_size() / 2;
}

bool OutcomeTable::HasMajorityForHash(const pb::Membership& membership, uint64_t index, uint64_t hash) const {
  return HasMajority(membership, [&](const Follower& follower) {
    const auto reported = follower.hashes.find(index);
    return !follower.is_dissenting && reported != follower.hashes.end() && reported->second == hash;
  });
}

bool OutcomeTable::IsAgreed(const pb::Membership& membership) const {
  return HasMajorityForHash(membership, last_index_, GetLastHash());
}

bool OutcomeTable::CanCompareNextEntry(const pb::Membership& membership) const {
  return membership.voters_size() == 1 || std::ranges::any_of(followers_, [&](const auto& entry) {
           const auto reported = entry.second.hashes.find(last_index_ + 1);
           return reported != entry.second.hashes.end() &&
                  HasMajorityForHash(membership, last_index_ + 1, reported->second);
         });
}

bool OutcomeTable::IsNextEntryUnconfirmable(const pb::Membership& membership) const {
  return !CanCompareNextEntry(membership) && HasMajority(membership, [this](const Follower& follower) {
    return follower.hashes.upper_bound(last_index_) != follower.hashes.end();
  });
}

std::map<NodeId, pb::OutcomeRequest> OutcomeTable::TakeRequests(const pb::Membership& membership, uint64_t needed_index,
                                                                uint64_t commit_index,
                                                                MatchedIndexGetter get_matched_index, TimePoint now) {
  std::map<NodeId, pb::OutcomeRequest> requests;
  const auto add_request = [&](NodeId node, uint64_t index) {
    requests[node].set_first_index(last_index_);  // A follower that has been rebuilt thereby ends its dissent.
    requests[node].set_last_index(index);
  };
  // The best voter sorts last: whether it is usable, the index that it can reach, and the one that it was asked for.
  absl::InlinedVector<std::tuple<bool, uint64_t, uint64_t, NodeId>, 4> candidates;
  for (const NodeId voter : membership.voters()) {
    if (voter == node_) continue;
    Follower& follower = followers_[voter];
    if (follower.awaited_index == needed_index && !follower.hashes.contains(needed_index) && now >= follower.deadline) {
      follower.is_late = true;
      follower.deadline = now + kRequestRepeatInterval;
      add_request(voter, follower.requested_index);
    }
    if (const uint64_t index = std::min(commit_index, get_matched_index(voter)); index >= needed_index)
      candidates.emplace_back(!follower.is_late && !follower.is_dissenting, index, follower.requested_index, voter);
  }
  std::ranges::sort(candidates);
  for (int count = 0; count < membership.voters_size() / 2 && !candidates.empty(); ++count, candidates.pop_back()) {
    const auto [is_usable, index, requested_index, voter] = candidates.back();
    if (index > requested_index) add_request(voter, followers_[voter].requested_index = index);
  }

  retry_time_ = kNoDeadline;
  for (auto& [node, follower] : followers_) {
    if (follower.requested_index < needed_index || follower.hashes.contains(needed_index) ||
        GetMemberRole(membership, node) != MemberRole::kVoter)
      continue;
    if (std::exchange(follower.awaited_index, needed_index) != needed_index)
      follower.deadline = now + (follower.is_late ? kRequestRepeatInterval : kReportTimeout);
    retry_time_ = std::min(retry_time_, follower.deadline);
  }
  return requests;
}

}  // namespace firn::raft
