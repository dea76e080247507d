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

constexpr uint32_t kListingBits = kSearchBits | S_IRUSR | S_IRGRP | S_IROTH;

// The new parent's path is on other shards, and a later change can close the directory to its former owner.
bool MayExcludeOwner(const pb::Attributes& before, const pb::Attributes& after) {
  return before.parent() != after.parent() || before.uid() != after.uid();
}

bool MayExcludeOthers(const pb::Attributes& before, const pb::Attributes& after) {
  const bool is_public = (after.mode() & kListingBits) == kListingBits && after.access_acl().empty();
  return !is_public && ((before.mode() & ~after.mode() & kListingBits) != 0 || before.gid() != after.gid() ||
                        before.access_acl() != after.access_acl());
}

}  // namespace

void RecordRestriction(ShardState& state, const pb::Attributes& before, const pb::Attributes& after) {
  if (!S_ISDIR(after.mode()) || after.is_partition() || !state.header().has_history() ||
      !rules::kRestrictionsAreWitnessed.AppliesTo(state.entry_version()) ||
      !(MayExcludeOwner(before, after) || MayExcludeOthers(before, after))) {
    return;
  }
  pb::HistoryPosition& position = *state.mutable_header().mutable_history()->mutable_position();
  position.set_restriction_count(position.restriction_count() + 1);
  auto& directories = *position.mutable_restricted_directories();
  if (directories.size() == kMaxListedDirectoryCount) directories.erase(directories.begin());
  directories.Add(after.fid() | (MayExcludeOwner(before, after) ? kExcludedOwnerBit : 0));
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
