#include "raft/applied_state.h"

#include <string>

#include "common/coding.h"

namespace firn::raft {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kPositionKey = "\0position"sv;
constexpr std::string_view kMembershipKey = "\0membership"sv;
constexpr std::string_view kDisputeKey = "\0dispute"sv;
constexpr std::string_view kCopiesKey = "\0copies"sv;
constexpr uint8_t kFormatVersion = 1;
constexpr size_t kPositionSize = 2 * sizeof(uint64_t);

}  // namespace

Result<AppliedState> LoadAppliedState(const KeyValueReader& store) {
  AppliedState state;
  const std::optional<std::string> value = store.Get(kPositionKey);
  if (!value) return state;
  std::string_view input = *value;
  const uint8_t version = input.empty() ? 0 : ConsumeBigEndian<uint8_t>(input);
  if (version != kFormatVersion || (!input.empty() && input.size() != kPositionSize)) {
    return Status(pb::NOT_SUPPORTED, fmt::format("replica state format version {} is unknown; this build reads {}",
                                                 version, kFormatVersion));
  }
  state.needs_checkpoint = input.empty();
  if (!state.needs_checkpoint) {
    state.position.term = ConsumeBigEndian<uint64_t>(input);
    state.position.index = ConsumeBigEndian<uint64_t>(input);
  }
  state.membership = ParseStored<pb::Membership>(store.Get(kMembershipKey).value_or(""));
  return state;
}

void PutAppliedPosition(WriteBatch& batch, LogPosition position) {
  std::string value(1, kFormatVersion);
  AppendBigEndian(value, position.term);
  AppendBigEndian(value, position.index);
  batch.Put(std::string(kPositionKey), std::move(value));
}

void PutMembership(WriteBatch& batch, const pb::Membership& membership) {
  batch.Put(std::string(kMembershipKey), membership.SerializeAsString());
}

std::optional<pb::DisputeRecord> LoadDispute(const KeyValueReader& store) {
  const std::optional<std::string> value = store.Get(kDisputeKey);
  return value ? std::optional(ParseStored<pb::DisputeRecord>(*value)) : std::nullopt;
}

void StoreDispute(KeyValueStore& store, const std::optional<pb::DisputeRecord>& dispute) {
  WriteBatch batch;
  dispute ? batch.Put(std::string(kDisputeKey), dispute->SerializeAsString()) : batch.Delete(std::string(kDisputeKey));
  store.Write(batch);
}

std::set<NodeId> LoadUnconfirmedCopies(const KeyValueReader& store) {
  const std::string value = store.Get(kCopiesKey).value_or("");
  std::set<NodeId> nodes;
  for (std::string_view input = value; !input.empty();) nodes.insert(ConsumeBigEndian<NodeId>(input));
  return nodes;
}

void StoreUnconfirmedCopies(KeyValueStore& store, const std::set<NodeId>& nodes) {
  std::string value;
  for (const NodeId node : nodes) AppendBigEndian(value, node);
  WriteBatch batch;
  nodes.empty() ? batch.Delete(std::string(kCopiesKey)) : batch.Put(std::string(kCopiesKey), std::move(value));
  store.Write(batch);
}

void ClearForCheckpoint(KeyValueStore& store) {
  WriteBatch batch;
  batch.Put(std::string(kPositionKey), std::string(1, kFormatVersion));
  // A range needs an end, and no key is above all others.
  const std::string range_end = "\xff";
  batch.DeleteRange(std::string(kFirstStateMachineKey), range_end);
  store.Scan(range_end, "", [&](std::string_view key, std::string_view /*value*/) {
    batch.Delete(std::string(key));
    return true;
  });
  store.Write(batch);
}

}  // namespace firn::raft
