#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "common/ids.h"
#include "proto/raft.pb.h"

namespace firn::raft {

using GroupId = uint32_t;

enum class MemberRole { kNone, kLearner, kVoter };

// Identifies a log entry. Of two logs, the one with the greater last position is the more complete.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

inline MemberRole GetMemberRole(const pb::Membership& membership, NodeId node) {
  if (std::ranges::count(membership.voters(), node) > 0) return MemberRole::kVoter;
  return std::ranges::count(membership.learners(), node) > 0 ? MemberRole::kLearner : MemberRole::kNone;
}

}  // namespace firn::raft
