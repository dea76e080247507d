#include "meta/state/history.h"

#include <algorithm>

#include <fmt/format.h>

#include "cluster/cluster_map.h"
#include "common/command_rules.h"

namespace firn::meta {
namespace {

// The lost history may have issued FIDs that no storage node has seen.
constexpr uint64_t kSkippedFidCount = uint64_t{1} << 32;
constexpr int kTermBits = 20;
constexpr uint64_t kSessionPrefixMask = 0x7fff'ff00'0000'0000;

void BeginBranch(ShardState& state, const pb::HistoryCommand::BeginBranch& begin) {
  pb::ShardHistory& history = *state.mutable_uncounted_header().mutable_history();
  pb::HistoryPosition& position = *history.mutable_position();
  if (position.change_count() > 0 && position.change_branch() == position.branch())
    state.Put(MakeKey(Table::kBranch, position.branch()), position.SerializeAsString());
  position.set_branch(begin.branch());
  history.set_branch_term(begin.term());
  if (!begin.is_cold()) return;
  position.set_cold_branch(begin.branch());
  history.set_is_unverified(true);
}

void RemoveConflict(ShardState& state, NodeId node) {
  auto& conflicts = *state.mutable_uncounted_header().mutable_history()->mutable_conflicts();
  const auto conflict = std::ranges::find(conflicts, node, &pb::HistoryConflict::node);
  if (conflict != conflicts.end()) conflicts.erase(conflict);
}

bool IsOfEarlierGeneration(const ShardState& state, const pb::HistoryClaim& claim) {
  return claim.position().generation() < state.header().history().position().generation();
}

void AddConflict(ShardState& state, const pb::HistoryConflict& conflict) {
  RemoveConflict(state, conflict.node());
  // A generation may have begun since the leader judged the claim.
  if (rules::kOutdatedConflictsAreIgnored.AppliesTo(state.entry_version()) &&
      IsOfEarlierGeneration(state, conflict.claim()))
    return;
  *state.mutable_uncounted_header().mutable_history()->add_conflicts() = conflict;
}

}  // namespace

void AcceptHistory(ShardState& state, uint32_t min_generation) {
  pb::ShardHeader& header = state.mutable_header();
  pb::ShardHistory& history = *header.mutable_history();
  uint32_t generation = std::max(history.position().generation(), min_generation);
  uint64_t fid_sequence = header.last_fid_sequence();
  for (const pb::HistoryConflict& conflict : history.conflicts()) {
    generation = std::max(generation, conflict.claim().position().generation());
    fid_sequence = std::max(
        {fid_sequence, conflict.claim().highest_fid_sequence(), conflict.claim().position().last_fid_sequence()});
  }
  // Each earlier generation has skipped FIDs too, also if no node has a position of it.
  if (rules::kLostFidsAreSkipped.AppliesTo(state.entry_version()))
    fid_sequence = std::max(fid_sequence, generation * kSkippedFidCount);
  history.mutable_position()->set_generation(generation + 1);
  header.set_last_fid_sequence(fid_sequence + kSkippedFidCount);
  history.clear_conflicts();
  history.set_is_unverified(false);
}

void SkipFidsThrough(ShardState& state, Fid fid) {
  const uint64_t sequence = fid - MakeFid(state.shard(), 0);
  if (sequence <= state.header().last_fid_sequence()) return;
  pb::ShardHeader& header = state.mutable_header();
  header.set_last_fid_sequence(sequence + kSkippedFidCount);
  if (rules::kLostFidsAreSkipped.AppliesTo(state.entry_version()))
    header.mutable_recovery()->set_last_lost_fid_sequence(header.last_fid_sequence());
}

bool IsRecovering(const ShardState& state) {
  const pb::RecoveryState::Phase phase = state.header().recovery().phase();
  return phase == pb::RecoveryState::LOADING || phase == pb::RecoveryState::RECONCILING;
}

bool IsHalted(const ShardState& state) { return !state.header().history().conflicts().empty() || IsRecovering(state); }

uint64_t GetIndexOffset(const ShardState& state) {
  return uint64_t{state.header().recovery().generation()} << kEntryIndexBits;
}

uint64_t GetTermOffset(const ShardState& state) {
  return uint64_t{state.header().recovery().generation()} << kTermBits;
}

void ApplyHistoryCommand(ShardState& state, const pb::HistoryCommand& command) {
  switch (command.kind_case()) {
    case pb::HistoryCommand::kBeginBranch:
      return BeginBranch(state, command.begin_branch());
    case pb::HistoryCommand::kFinishVerification:
      return state.mutable_uncounted_header().mutable_history()->set_is_unverified(false);
    case pb::HistoryCommand::kAddConflict:
      return AddConflict(state, command.add_conflict());
    case pb::HistoryCommand::kRemoveConflict:
      return RemoveConflict(state, command.remove_conflict());
    case pb::HistoryCommand::kAccept:
      return AcceptHistory(state);
    case pb::HistoryCommand::KIND_NOT_SET:
      AbortProcess(fmt::format("entry {} of shard {} has a history command that this version does not know",
                               state.entry_index(), state.shard()));
  }
}

bool ContainsPosition(const ShardState& state, const pb::HistoryPosition& position) {
  if (position.change_count() == 0) return true;
  const pb::HistoryPosition& current = state.header().history().position();
  const std::optional<pb::HistoryPosition> branch_end =
      position.change_branch() == current.branch()
          ? current
          : state.GetRecord<pb::HistoryPosition>(MakeKey(Table::kBranch, position.change_branch()));
  return branch_end && position.change_count() <= branch_end->change_count();
}

bool IsConflicting(const ShardState& state, uint64_t applied_index, const pb::HistoryClaim& claim) {
  if (IsOfEarlierGeneration(state, claim)) return false;
  // The node's position lags behind the items that it has stored, so their FIDs count whatever the position is.
  if (claim.highest_fid_sequence() > state.header().last_fid_sequence()) return true;
  if (claim.position().change_count() > 0) return !ContainsPosition(state, claim.position());
  return claim.log_index() > applied_index;
}

std::string DescribeHalt(const ShardState& state, const pb::ClusterMap& map) {
  if (IsRecovering(state)) {
    return fmt::format("shard {} is halted until `firn {}` has ended. If it was interrupted, run it again",
                       state.shard(), state.header().recovery().is_rollback() ? "accept-history" : "backup restore");
  }
  std::vector<std::string> names;
  for (const pb::HistoryConflict& conflict : state.header().history().conflicts()) {
    const pb::MapNode* node = FindNode(map, conflict.node());
    const std::string unknown_name = conflict.node() == 0 ? "a mount" : fmt::format("node {}", conflict.node());
    names.push_back(node != nullptr ? node->name() : unknown_name);
  }
  std::ranges::sort(names);
  return fmt::format(
      "shard {} is halted: its metadata is empty, old or from another history, and lacks changes seen by {}. Nothing "
      "is deleted meanwhile. Restart the metadata nodes on the right disks, run `firn backup restore`, or give those "
      "changes up with "
      "`firn accept-history`",
      state.shard(), fmt::join(names, ", "));
}

uint64_t MakeSessionId(const ShardState& state, uint64_t index) {
  return (state.header().history().position().cold_branch() & kSessionPrefixMask) + (index & kEntryIndexMask);
}

bool IsEpochBeforeSession(uint64_t epoch, uint64_t session_id) {
  return (epoch & ~kSessionPrefixMask) < (session_id & ~kSessionPrefixMask);
}

uint64_t GetUniqueEntryIndex(const ShardState& state) {
  return (uint64_t{state.header().history().position().generation()} << kEntryIndexBits) +
         (state.entry_index() & kEntryIndexMask);
}

}  // namespace firn::meta
