#include "meta/state/class_state.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/class_registry.h"
#include "meta/state/class_clock.h"
#include "meta/state/parents.h"
#include "meta/state/pins.h"

namespace firn::meta {
namespace {

constexpr uint64_t kUseStepsPerPeriod = 32;
constexpr uint64_t kMinUseResolutionMs = 500;
constexpr uint64_t kMaxUseResolutionMs = ToMilliseconds(6h);
// In resolutions: one of an open that is not recorded, one between the scans of open files, and two for the ticks.
constexpr uint64_t kUseMarginSteps = 4;

void StoreRegistry(ShardState& state, pb::ClassRegistry registry) {
  const pb::ClassRegistry previous = ReadClassRegistry(state);
  const uint64_t uptime_ms = ReadClassClock(state).uptime_ms();
  for (pb::ClassRoot& root : *registry.mutable_roots()) {
    const pb::ClassRoot* known = FindClassRoot(previous, root.directory());
    root.set_start_uptime_ms(known != nullptr && known->epoch() == root.epoch() ? known->start_uptime_ms() : uptime_ms);
  }
  state.Put(MakeKey(Table::kClassRegistry), registry.SerializeAsString());
  state.mutable_header();
}

ErrorCode ReplaceRegistry(ShardState& state, pb::ClassRegistry registry) {
  if (registry.version() != ReadClassRegistry(state).version()) return pb::STALE;
  registry.set_version(state.entry_index());
  StoreRegistry(state, std::move(registry));
  return pb::OK;
}

void AdvanceStoredClock(ShardState& state, uint64_t elapsed_ms) {
  pb::ClassClock clock = ReadClassClock(state);
  AdvanceClock(clock, elapsed_ms, ToEpochMilliseconds(state.entry_time()));
  state.Put(MakeKey(Table::kClassClock), clock.SerializeAsString());
}

void RecordUse(ShardState& state, Fid fid) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode) return;
  const uint64_t now_ms = ToEpochMilliseconds(state.entry_time());
  inode->set_last_use_time_s(now_ms / 1000);
  if (inode->has_tiering()) inode->mutable_tiering()->set_use_time_ms(now_ms);
  state.PutInode(*inode);
}

// For a file that waits in the archive queue or in the deferred one, with a time up to `cutoff_ms`.
void ChangeQueuedFile(ShardState& state, Fid fid, uint64_t cutoff_ms, FunctionRef<void(pb::TieringState&)> change) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  const std::optional<PolicyKey> key = inode ? GetPolicyKey(*inode) : std::nullopt;
  if (!key || key->IsForRelease() || key->time_ms > cutoff_ms) return;
  change(*inode->mutable_tiering());
  state.PutInode(*inode);
}

void SetArchivesDeferred(ShardState& state, const pb::FidList& files, bool is_deferred) {
  for (const Fid fid : files.fids())
    ChangeQueuedFile(state, fid, UINT64_MAX,
                     [&](pb::TieringState& tiering) { tiering.set_is_archive_deferred(is_deferred); });
}

void ExpediteArchives(ShardState& state, const pb::ClassCommand::Archives& archives) {
  for (const Fid fid : archives.fids()) {
    ChangeQueuedFile(state, fid, archives.cutoff_ms(), [](pb::TieringState& tiering) {
      tiering.clear_is_archive_deferred();
      tiering.set_change_time_ms(kExpeditedChangeTimeMs);
    });
  }
}

}  // namespace

pb::ClassRegistry ReadClassRegistry(const ShardState& state) {
  return state.GetRecord<pb::ClassRegistry>(MakeKey(Table::kClassRegistry)).value_or(pb::ClassRegistry());
}

pb::ClassClock ReadClassClock(const ShardState& state) {
  return state.GetRecord<pb::ClassClock>(MakeKey(Table::kClassClock)).value_or(pb::ClassClock());
}

uint64_t GetUseResolutionMs(uint64_t period_ms) {
  return std::clamp(period_ms / kUseStepsPerPeriod, kMinUseResolutionMs, kMaxUseResolutionMs);
}

uint64_t GetMinUseAgeMs(uint64_t period_ms) { return period_ms + kUseMarginSteps * GetUseResolutionMs(period_ms); }

uint64_t GetRecordedUseMs(const pb::Inode& file) {
  const WallTime ctime = file.attributes().ctime();
  const uint64_t use_time_ms = file.tiering().use_time_ms();
  return std::max(ctime == file.expiry_ctime() ? 0 : ToEpochMilliseconds(ctime),
                  use_time_ms != 0 ? use_time_ms : file.last_use_time_s() * 1000 + 999);
}

bool IsEpochOlderThan(const pb::ClassClock& clock, const pb::ClassRoot& root, uint64_t age_ms) {
  return clock.uptime_ms() >= root.start_uptime_ms() + age_ms;
}

std::optional<uint64_t> GetExpiryCutoff(const ShardState& state, const pb::ClassRegistry& registry, Fid root) {
  const pb::ClassPolicy* policy = FindAppliedClass(registry, root);
  if (policy == nullptr || !policy->has_delete_unused_after_ms()) return std::nullopt;
  const uint64_t age_ms = GetMinUseAgeMs(policy->delete_unused_after_ms());
  const pb::ClassClock clock = ReadClassClock(state);
  return IsEpochOlderThan(clock, *FindClassRoot(registry, root), age_ms) ? GetCutoff(clock, age_ms) : std::nullopt;
}

bool IsDueForExpiry(const ShardState& state, const pb::Inode& file, uint64_t cutoff_ms) {
  const pb::Attributes& attributes = file.attributes();
  if (!S_ISREG(attributes.mode()) || attributes.link_count() == 0 || attributes.action() != pb::ACTION_NONE)
    return false;
  if (IsSparedFromExpiry(file) || file.recovery_doubt() == pb::DOUBT_MOVED) return false;
  if (rules::kRestoresAndUnpinsAreUses.AppliesTo(state.entry_version()) &&
      std::max(file.last_use_time_s() * 1000 + 999, file.released_pin_end_ms()) >= cutoff_ms)
    return false;
  // The class of each name must be known.
  if (HasUnrecordedParents(state) || std::cmp_not_equal(file.parents_size(), attributes.link_count())) return false;
  return std::max({GetRecordedUseMs(file), ToEpochMilliseconds(attributes.atime()),
                   ToEpochMilliseconds(attributes.mtime())}) < cutoff_ms;
}

bool HasExpiryWithoutArchives(const pb::ClassRegistry& registry) {
  return std::ranges::any_of(registry.classes(), [&](const pb::ClassPolicy& policy) {
    return policy.no_archive() && policy.has_delete_unused_after_ms() &&
           std::ranges::count(registry.roots(), policy.name(), &pb::ClassRoot::class_name) != 0;
  });
}

std::string GetDirectoryClass(const pb::ClassRegistry& registry, const pb::Attributes& directory) {
  const pb::ClassRoot* root = FindClassRoot(registry, directory.fid());
  return root != nullptr ? root->class_name() : directory.former_class();
}

bool AwaitsClass(const pb::ClassRegistry& registry, const pb::Attributes& directory) {
  return FindClass(registry, directory.former_class()) != nullptr &&
         FindClassRoot(registry, directory.fid()) == nullptr;
}

void RecordLinkChangeForClasses(const ShardState& state, const pb::Step& change, pb::Inode& inode) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (!S_ISDIR(attributes.mode())) {
    if (change.change_links().added_parent() != 0) inode.clear_recovery_doubt();
  } else if (attributes.link_count() == 0) {
    // A full registry drops the directory's record.
    if (rules::kDirectoriesKeepTheirClass.AppliesTo(state.entry_version()))
      attributes.set_former_class(GetDirectoryClass(ReadClassRegistry(state), attributes));
  } else if (rules::kDirectoryRenamesAreTimed.AppliesTo(state.entry_version())) {
    inode.set_rename_time(state.entry_time());
  }
}

bool IsStillDue(const ShardState& state, const pb::ClassCommand::Expiry& expiry) {
  const pb::ClassRegistry registry = ReadClassRegistry(state);
  const std::optional<uint64_t> cutoff_ms = GetExpiryCutoff(state, registry, expiry.root());
  if (registry.version() != expiry.registry_version() || !cutoff_ms) return false;
  const auto is_in_tree = [&](Fid parent) { return std::ranges::binary_search(expiry.directories(), parent); };
  return std::ranges::all_of(expiry.steps(), [&](const pb::Step& step) {
    if (!step.has_change_links()) return true;
    const std::shared_ptr<const pb::Inode> file = state.GetSharedInode(step.change_links().fid());
    return file && IsDueForExpiry(state, *file, *cutoff_ms) && std::ranges::all_of(file->parents(), is_in_tree);
  });
}

void RecordExpiredLinks(ShardState& state, const pb::ClassCommand::Expiry& expiry) {
  for (const pb::Step& step : expiry.steps()) {
    std::optional<pb::Inode> file = step.has_change_links() ? state.GetInode(step.change_links().fid()) : std::nullopt;
    if (!file || file->attributes().link_count() == 0) continue;
    file->set_expiry_ctime(file->attributes().ctime());
    state.PutInode(*file);
  }
}

ErrorCode ApplyClassCommand(ShardState& state, const pb::ClassCommand& command) {
  switch (command.kind_case()) {
    case pb::ClassCommand::kReplaceRegistry:
      return ReplaceRegistry(state, command.replace_registry());
    case pb::ClassCommand::kCopyRegistry:
      if (command.copy_registry().version() > ReadClassRegistry(state).version())
        StoreRegistry(state, command.copy_registry());
      break;
    case pb::ClassCommand::kAdvanceClockMs:
      AdvanceStoredClock(state, command.advance_clock_ms());
      break;
    case pb::ClassCommand::kRecordUses:
      for (const Fid fid : command.record_uses().fids()) RecordUse(state, fid);
      break;
    case pb::ClassCommand::kDeferArchives:
      SetArchivesDeferred(state, command.defer_archives(), true);
      break;
    case pb::ClassCommand::kResumeArchives:
      SetArchivesDeferred(state, command.resume_archives(), false);
      break;
    case pb::ClassCommand::kExpediteArchives:
      ExpediteArchives(state, command.expedite_archives());
      break;
    case pb::ClassCommand::kExpire:
    case pb::ClassCommand::KIND_NOT_SET:
      AbortProcess(fmt::format("entry {} of shard {} has a class command that this version does not know",
                               state.entry_index(), state.shard()));
  }
  return pb::OK;
}

void RestartClasses(ShardState& state) {
  if (!rules::kRecoveriesRestartClasses.AppliesTo(state.entry_version())) return;
  if (pb::ClassClock clock = ReadClassClock(state); !clock.segments().empty()) {
    clock.clear_segments();
    state.Put(MakeKey(Table::kClassClock), clock.SerializeAsString());
  }
  if (state.shard() != kFirstShard) return;
  // The other shards may have a copy of a lost version.
  pb::ClassRegistry registry = ReadClassRegistry(state);
  registry.set_version(state.entry_index());
  for (pb::ClassRoot& root : *registry.mutable_roots())
    root.set_change_time_ms(ToEpochMilliseconds(state.entry_time()));
  state.Put(MakeKey(Table::kClassRegistry), registry.SerializeAsString());
}

}  // namespace firn::meta
