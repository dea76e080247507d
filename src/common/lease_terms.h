#pragma once

#include "common/time.h"

namespace firn {

// No other client changes a file within this time of a grant of pb::WRITE_SOLE or more, unless its holder gives it up.
inline constexpr Duration kWriteModeDuration = std::chrono::seconds(2);

// The polls of a client that buffers writes. If one is lost, the next arrives before the client counts as silent.
inline constexpr Duration kMinPollDuration = std::chrono::milliseconds(400);

// The reply to a change of a file waits at most this long for clients that report PageState.is_outdated.
inline constexpr Duration kOutdatedPagesTimeout = std::chrono::seconds(5);

// See GetInodeRequest.is_compaction.
inline constexpr Duration kCompactionClaimDuration = std::chrono::seconds(10);

// A session does not expire within this time of a request that the shard has answered.
inline constexpr Duration kMinSessionTimeout = std::chrono::seconds(30);

// See CommitWrite.is_delayed_part. Together with the part's own timeout, it is below kMinSessionTimeout.
inline constexpr Duration kExactHistoryDuration = std::chrono::seconds(5);

// Covers the rest of one system call; see LookupResponse.is_contended. It is below kLeaseMargin, so no kernel gets it.
inline constexpr Duration kBriefLeaseDuration = std::chrono::milliseconds(20);

// The leases on a path that a client keeps using last this many lease durations. They rarely have to be revoked, and
// the session lease bounds the wait if they are.
inline constexpr int kPathLeaseFactor = 4;
// The same while the shard has few leases.
inline constexpr int kExtendedLeaseFactor = 20;

}  // namespace firn
