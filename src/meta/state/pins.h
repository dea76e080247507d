#pragma once

#include <optional>
#include <vector>

#include "common/result.h"
#include "meta/state/policy_index.h"
#include "proto/tiering.pb.h"

// Users' pins. A pin counts toward the shard's totals until it is removed, which the leader proposes when it has ended.
// A file with a flag that an unprivileged user has set counts as pinned by its owner.
namespace firn::meta {

inline constexpr uint32_t kUserHsmFlags = pb::HSM_USER_NO_ARCHIVE | pb::HSM_USER_NO_RELEASE;

// The kUserHsmFlags bits that accompany `flags`, and the reverse.
constexpr uint32_t ToUserFlags(uint32_t flags) { return (flags << 2) & kUserHsmFlags; }
constexpr uint32_t FromUserFlags(uint32_t flags) { return (flags & kUserHsmFlags) >> 2; }

// The space that `inode` takes on the fast tier once it is resident. An upper bound for a partly released sparse file.
uint64_t GetPinnedSize(const pb::Inode& inode);

bool IsPinnedByFlag(const pb::Inode& inode);
// By a pin or by a flag.
bool IsPinned(const pb::Inode& inode);
// Whether a pin or a flag keeps `inode` from expiring.
bool IsSparedFromExpiry(const pb::Inode& inode);
bool IsPinnedBy(const pb::Inode& inode, uint32_t uid);
std::vector<uint32_t> ListPinningUids(const pb::Inode& inode);
// Whether a staging request has a pin that has not expired.
bool IsStaged(const ShardState& state, const pb::Inode& inode);

// The time before which pins or a grace time keep the policy from releasing `inode`.
uint64_t GetPinEnd(const pb::Inode& inode);

// The key in kPinQueue, at the end of the earliest pin.
std::optional<PolicyKey> GetPinKey(const pb::Inode& inode);

// For ShardState: moves the shard's totals from the pins of `previous` to those of `inode`.
void UpdatePinTotals(ShardState& state, const pb::Inode& previous, const pb::Inode& inode);

pb::PinnedBytes ReadPinTotals(const ShardState& state);
uint64_t GetUserPinTotal(const ShardState& state, uint32_t uid);

// Whether `inode` can count as pinned by `uid` within `limits`.
bool FitsPinLimits(const ShardState& state, const pb::Inode& inode, uint32_t uid, const pb::PinLimits& limits);

// The caller of the following stores the inode.

// Adds `pin`, or extends the one with its uid and stage_id. Fails with PIN_LIMIT_EXCEEDED if a new one would exceed
// `limits`, or with TOO_MANY_LINKS if the file has too many pins.
ErrorCode AddPin(const ShardState& state, pb::Inode& inode, const pb::Pin& pin, const pb::PinLimits& limits);

void RemovePins(pb::Inode& inode, FunctionRef<bool(const pb::Pin&)> predicate);

// For a release on the request of `uid`. Removes that user's pin, or for root those of all users. They still spare the
// file from expiry until their end.
void RemovePinsForRelease(pb::Inode& inode, uint32_t uid);

}  // namespace firn::meta
