#pragma once

#include <optional>
#include <set>
#include <string_view>

#include "io/key_value_store.h"
#include "raft/core.h"

// The replica's own keys in the store; see docs/reference/formats.md.
namespace firn::raft {

// Lower keys belong to the replica.
inline constexpr std::string_view kFirstStateMachineKey = "\x01";

// The membership is empty if the store has applied no change. Fails for an unknown format version.
Result<AppliedState> LoadAppliedState(const KeyValueReader& store);

void PutAppliedPosition(WriteBatch& batch, LogPosition position);
void PutMembership(WriteBatch& batch, const pb::Membership& membership);

// Absent unless the replica is disputed. See StateChecker.
std::optional<pb::DisputeRecord> LoadDispute(const KeyValueReader& store);
void StoreDispute(KeyValueStore& store, const std::optional<pb::DisputeRecord>& dispute);

// See StateChecker::RecordUnconfirmedCopy.
std::set<NodeId> LoadUnconfirmedCopies(const KeyValueReader& store);
void StoreUnconfirmedCopies(KeyValueStore& store, const std::set<NodeId>& nodes);

// Deletes the state machine's keys, and marks the store as invalid until the next PutAppliedPosition.
void ClearForCheckpoint(KeyValueStore& store);

}  // namespace firn::raft
