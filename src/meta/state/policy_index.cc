#include "meta/state/policy_index.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>

#include "common/command_rules.h"
#include "common/limits.h"
#include "meta/state/archive_state.h"
#include "meta/state/partitions.h"
#include "meta/state/pins.h"

namespace firn::meta {
namespace {

static_assert(std::bit_width(kMaxFileSize) < kPinQueue);

// Such a file has no key in a store that only entries before COMMAND_VERSION_SPARSE_ARCHIVES have changed.
bool IsMostlyHoles(const pb::Inode& inode) {
  constexpr uint64_t kMaxExpansion = 16;
  return inode.attributes().size() > kMaxExpansion * (inode.resident_bytes() + inode.released_length() + kMaxChunkSize);
}

// The files that need an archive although they are clean, or have no resident data.
bool NeedsArchive(const ShardState& state, const pb::Inode& inode) {
  if (!rules::kPolicyArchivesReleasedFiles.AppliesTo(state.entry_version())) return false;
  if (!IsArchivedAndClean(inode)) {
    // Only an archive supersedes the copies of a file that has lost all its data.
    return inode.released_length() > 0 ||
           (inode.hsm().has_object() && rules::kPolicyArchivesEmptiedFiles.AppliesTo(state.entry_version()));
  }
  return !inode.attributes().is_released() && NeedsOwnCopies(inode) && (inode.hsm_flags() & pb::HSM_NO_ARCHIVE) == 0;
}

void UpdateTieringState(const ShardState& state, const pb::Inode& previous, pb::Inode& inode) {
  const uint64_t now_ms = ToEpochMilliseconds(state.entry_time());
  const pb::Attributes& before = previous.attributes();
  const pb::Attributes& after = inode.attributes();
  const bool has_action = after.action() != pb::ACTION_NONE;
  const bool needs_archive = NeedsArchive(state, inode);
  const bool keeps_pins =
      !inode.tiering().pins().empty() && rules::kPinsOutlastResidentData.AppliesTo(state.entry_version());
  if (after.link_count() == 0 || (inode.resident_bytes() == 0 && !has_action && !needs_archive && !keeps_pins)) {
    if (rules::kRestoresAndUnpinsAreUses.AppliesTo(state.entry_version())) {
      inode.set_last_use_time_s(std::max(inode.last_use_time_s(), GetLastUseSeconds(inode)));
    } else if (rules::kReleasesKeepLastUseTimes.AppliesTo(state.entry_version())) {
      inode.set_last_use_time_s(GetLastUseSeconds(inode));
    }
    inode.clear_tiering();
    return;
  }
  pb::TieringState& tiering = *inode.mutable_tiering();
  tiering.set_allows_sparse_archive(IsMostlyHoles(inode) &&
                                    rules::kPolicyArchivesSparseFiles.AppliesTo(state.entry_version()));
  tiering.set_needs_archive(needs_archive);
  if (has_action) tiering.clear_is_archive_deferred();
  const bool has_changed = before.data_version() != after.data_version();
  if (has_changed) tiering.set_change_time_ms(now_ms);
  if (has_changed || before.is_released() != after.is_released()) tiering.set_use_time_ms(now_ms);
  if (previous.hsm().archive_failure().action_id() < inode.hsm().archive_failure().action_id()) {
    tiering.set_change_time_ms(now_ms + ToMilliseconds(kPolicyRetryDelay));
  }
  if (IsArchivedAndClean(inode) && !has_action && !needs_archive) {
    tiering.clear_change_time_ms();
    // The next change may bring no name, or an outdated one.
    if (!rules::kNameHintsAreKeptCurrent.AppliesTo(state.entry_version())) tiering.clear_name_hint();
  }
}

void MoveKey(ShardState& state, const std::optional<PolicyKey>& old_key, const std::optional<PolicyKey>& new_key) {
  if (old_key == new_key) return;
  if (old_key) state.Delete(old_key->Encode());
  if (!new_key) return;
  state.Put(new_key->Encode(), {});
  state.effects().new_policy_times.emplace_back(new_key->queue, new_key->time_ms);
}

}  // namespace

PolicyKey PolicyKey::Decode(std::string_view key) {
  key.remove_prefix(1);
  return {ConsumeBigEndian<uint8_t>(key), ConsumeBigEndian<uint64_t>(key), ConsumeBigEndian<Fid>(key)};
}

std::optional<PolicyKey> GetPolicyKey(const pb::Inode& inode) {
  const pb::Attributes& attributes = inode.attributes();
  const pb::TieringState& tiering = inode.tiering();
  if ((inode.resident_bytes() == 0 && !tiering.needs_archive()) || attributes.link_count() == 0 ||
      attributes.action() != pb::ACTION_NONE) {
    return std::nullopt;
  }
  if (!IsArchivedAndClean(inode) || tiering.needs_archive()) {
    if ((inode.hsm_flags() & pb::HSM_NO_ARCHIVE) != 0 || (IsMostlyHoles(inode) && !tiering.allows_sparse_archive()))
      return std::nullopt;
    return PolicyKey{tiering.is_archive_deferred() ? kDeferredQueue : kArchiveQueue, tiering.change_time_ms(),
                     attributes.fid()};
  }
  if ((inode.hsm_flags() & pb::HSM_NO_RELEASE) != 0 || attributes.is_released()) return std::nullopt;
  return PolicyKey{static_cast<uint8_t>(std::bit_width(attributes.size())),
                   std::max(tiering.use_time_ms(), GetPinEnd(inode)), attributes.fid()};
}

void UpdatePolicyIndex(ShardState& state, const pb::Inode& previous, pb::Inode& inode) {
  // A pin also ends without its user: by a step of the clock, at a limit, or when a staging request fails.
  const bool is_restored = previous.attributes().is_released() && !inode.attributes().is_released();
  if (S_ISREG(inode.attributes().mode()) &&
      (is_restored || (IsSparedFromExpiry(previous) && !IsSparedFromExpiry(inode))))
    RecordUseForExpiry(state, inode);
  if (inode.resident_bytes() == 0 && !inode.has_tiering() && !NeedsArchive(state, inode)) return;
  UpdateTieringState(state, previous, inode);
  MoveKey(state, GetPolicyKey(previous), GetPolicyKey(inode));
  MoveKey(state, GetPinKey(previous), GetPinKey(inode));
}

void ExtendGraceTime(const ShardState& state, pb::Inode& inode, uint64_t duration_ms) {
  if (duration_ms == 0) return;
  const uint64_t end_ms = ToEpochMilliseconds(state.entry_time()) + duration_ms;
  inode.mutable_tiering()->set_grace_end_ms(std::max(inode.tiering().grace_end_ms(), end_ms));
}

bool RecordUseForExpiry(const ShardState& state, pb::Inode& inode) {
  if (!rules::kRestoresAndUnpinsAreUses.AppliesTo(state.entry_version())) return false;
  inode.set_last_use_time_s(ToEpochMilliseconds(state.entry_time()) / 1000);
  return true;
}

uint64_t GetLastUseSeconds(const pb::Inode& inode) {
  const uint64_t use_time_ms = inode.tiering().use_time_ms();
  return use_time_ms != 0 ? use_time_ms / 1000 : inode.last_use_time_s();
}

void SetNameHint(pb::Inode& inode, Fid parent, std::string_view name) {
  if (parent == 0) return;
  pb::HsmFile& hint = *inode.mutable_tiering()->mutable_name_hint();
  hint.set_parent(GetDirectoryFid(parent));
  hint.set_name(std::string(name.substr(0, kMaxNameLength)));
}

void OfferNameHint(const ShardState& state, pb::Inode& inode, const pb::HsmFile& file) {
  const auto& parents = inode.parents();
  if (rules::kNameHintsAreKeptCurrent.AppliesTo(state.entry_version()) && file.parent() != 0) {
    const Fid owner = FindLocalOwner(state, file.parent(), file.name());
    const bool is_current =
        owner != 0 ? state.GetEntry(owner, file.name()).value_or(pb::DirectoryEntry()).fid() == inode.attributes().fid()
                   : parents.empty() || std::ranges::count(parents, file.parent()) != 0;
    if (!is_current) return;
  }
  SetNameHint(inode, file.parent(), file.name());
}

}  // namespace firn::meta
