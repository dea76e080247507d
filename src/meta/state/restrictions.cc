#include "meta/state/restrictions.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "common/command_rules.h"
#include "common/permissions.h"

namespace firn::meta {
namespace {

// Each is in every write of the header.
constexpr int kMaxListedDirectoryCount = 32;

bool MayExcludeUsers(const pb::Attributes& before, const pb::Attributes& after) {
  // The new parent's path is on other shards.
  if (before.parent() != after.parent()) return true;
  return !IsSearchableByEveryone(after) &&
         ((before.mode() & ~after.mode() & kSearchBits) != 0 || before.uid() != after.uid() ||
          before.gid() != after.gid() || before.access_acl() != after.access_acl());
}

}  // namespace

void RecordRestriction(ShardState& state, const pb::Attributes& before, const pb::Attributes& after) {
  if (!S_ISDIR(after.mode()) || after.is_partition() || !state.header().has_history() ||
      !rules::kRestrictionsAreWitnessed.AppliesTo(state.entry_version()) || !MayExcludeUsers(before, after)) {
    return;
  }
  pb::HistoryPosition& position = *state.mutable_header().mutable_history()->mutable_position();
  position.set_restriction_count(position.restriction_count() + 1);
  auto& directories = *position.mutable_restricted_directories();
  if (directories.size() == kMaxListedDirectoryCount) directories.erase(directories.begin());
  directories.Add(after.fid() | (before.uid() != after.uid() ? kNewOwnerBit : 0));
}

void FindLostRestrictions(const ShardState& state, pb::RecoveryState& recovery) {
  const pb::ShardHistory& history = state.header().history();
  const uint64_t kept_count = history.position().restriction_count();
  uint64_t last_number = kept_count;
  std::map<uint64_t, uint64_t> directories_by_number;
  for (const pb::HistoryConflict& conflict : history.conflicts()) {
    const pb::HistoryPosition& position = conflict.claim().position();
    last_number = std::max(last_number, position.restriction_count());
    uint64_t number = position.restriction_count() - position.restricted_directories_size();
    for (const uint64_t directory : position.restricted_directories()) {
      if (++number > kept_count) directories_by_number[number] = directory;
    }
  }
  for (const auto& [number, directory] : directories_by_number) recovery.add_restricted_directories(directory);
  recovery.set_unknown_restriction_count(last_number - kept_count - directories_by_number.size());
}

}  // namespace firn::meta
