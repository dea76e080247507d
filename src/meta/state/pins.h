#pragma once

#include <optional>

#include "meta/state/policy_index.h"
#include "proto/tiering.pb.h"

// Users' pins. A pin counts toward the shard's totals until it is removed, which the leader proposes when it has ended.
namespace firn::meta {

// The space that `inode` takes on the fast tier once it is resident. An upper bound for a partly released sparse file.
uint64_t GetPinnedSize(const pb::Inode& inode);

bool HasPin(const pb::Inode& inode, uint32_t uid);

// The time before which pins or a grace time keep the policy from releasing `inode`.
uint64_t GetPinEnd(const pb::Inode& inode);

// The key in kPinQueue, at the end of the earliest pin.
std::optional<PolicyKey> GetPinKey(const pb::Inode& inode);

// For UpdatePolicyIndex: moves the shard's totals from the pins of `previous` to those of `inode`.
void UpdatePinTotals(ShardState& state, const pb::Inode& previous, const pb::Inode& inode);

pb::PinnedBytes ReadPinTotals(const ShardState& state);

// The caller of the following stores the inode.

// Adds or extends the pin of `uid`. Returns false if a new one would exceed `limits`.
bool AddPin(const ShardState& state, pb::Inode& inode, uint32_t uid, uint64_t duration_ms, const pb::PinLimits& limits);

void RemovePins(pb::Inode& inode, FunctionRef<bool(const pb::Pin&)> predicate);

}  // namespace firn::meta
