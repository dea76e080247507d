#include "meta/namespace/project_moves.h"

#include <algorithm>

#include "common/command_rules.h"

namespace firn::meta {
namespace {

bool SetsProject(const pb::Step& step) { return step.change_links().has_new_project(); }

// What `steps` add to `project`.
Usage GetMovedUsage(const ShardState& state, const Steps& steps, Fid project) {
  const auto step = std::ranges::find_if(steps, SetsProject);
  if (step == steps.end() || step->change_links().new_project() != project) return {};
  const std::shared_ptr<const pb::Inode> inode = state.GetSharedInode(step->change_links().fid());
  const bool is_moved = inode && inode->attributes().project() != project && !IsProjectDirectory(inode->attributes());
  return is_moved ? GetCharge(*inode).usage : Usage();
}

}  // namespace

void CheckPreparedProjectMoves(const ShardState& state, const std::map<uint64_t, pb::PrepareRequest>& intents,
                               const Steps& steps, pb::CheckResults& check_results) {
  const auto step = std::ranges::find_if(steps, SetsProject);
  if (step == steps.end() || !rules::kProjectMovesCheckMovedUsage.AppliesTo(state.entry_version())) return;
  const Fid project = step->change_links().new_project();
  Charge before{.usage = GetMovedUsage(state, steps, project)};
  if (before.usage.files == 0) return;
  const absl::int128 own_bytes = before.usage.bytes;
  for (const auto& [index, intent] : intents) {
    const pb::CheckResults& results = intent.check_results();
    if (results.error() == pb::OK && (!results.exceeds_target_project() || results.has_excess_bytes()))
      before.usage += GetMovedUsage(state, intent.steps(), project);
  }
  Charge after = before;
  after.owner.project = project;
  if (state.usage().CheckChange(before, after) == pb::OK) return;
  check_results.set_exceeds_target_project(true);
  if (!step->change_links().replaces_file()) return;
  // The replaced file makes room only within the limit on bytes.
  if (!state.usage().HasRoom({pb::ACCOUNT_PROJECT, project}, {.resident_bytes = before.usage.resident_bytes})) return;
  const absl::int128 excess_bytes = before.usage.bytes - state.usage().GetFreeBytes({pb::ACCOUNT_PROJECT, project});
  check_results.set_excess_bytes(static_cast<uint64_t>(std::clamp<absl::int128>(excess_bytes, 0, own_bytes)));
}

}  // namespace firn::meta
