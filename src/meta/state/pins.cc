#include "meta/state/pins.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "common/command_rules.h"

namespace firn::meta {
namespace {

// These bound the size of an inode, and keep one user's staging requests from excluding those of others.
constexpr int kMaxPlainPinsPerFile = 1024;
constexpr int kMaxStagePinsPerFile = 4096;
constexpr int kMaxStagePinsPerFileAndUser = 1024;

bool HasRoomForPin(const pb::Inode& inode, const pb::Pin& new_pin) {
  const auto& pins = inode.tiering().pins();
  const auto plain_count = std::ranges::count(pins, uint64_t{0}, &pb::Pin::stage_id);
  if (new_pin.stage_id() == 0) return plain_count < kMaxPlainPinsPerFile;
  const auto is_own = [&](const pb::Pin& pin) { return pin.stage_id() != 0 && pin.uid() == new_pin.uid(); };
  return pins.size() - plain_count < kMaxStagePinsPerFile &&
         std::ranges::count_if(pins, is_own) < kMaxStagePinsPerFileAndUser;
}

uint64_t DecodeTotal(std::string_view value) { return ConsumeBigEndian<uint64_t>(value); }

void AddToUserTotal(ShardState& state, uint32_t uid, int64_t delta) {
  const uint64_t total = GetUserPinTotal(state, uid) + delta;
  std::string key = MakeKey(Table::kPinTotal, uint64_t{uid});
  if (total == 0) return state.Delete(std::move(key));
  std::string value;
  AppendBigEndian(value, total);
  state.Put(std::move(key), std::move(value));
}

// Counts the extents that cover released data twice.
uint64_t SumStoredBytes(const pb::Inode& inode) {
  return inode.resident_bytes() + std::min(inode.released_length(), inode.hsm().object().size());
}

uint64_t GetCountedSize(const pb::Inode& inode) {
  return inode.tiering().caps_pinned_size() || IsPinnedByFlag(inode) ? GetPinnedSize(inode) : SumStoredBytes(inode);
}

}  // namespace

uint64_t GetPinnedSize(const pb::Inode& inode) { return std::min(SumStoredBytes(inode), inode.attributes().size()); }

bool IsPinnedByFlag(const pb::Inode& inode) {
  return (inode.hsm_flags() & kUserHsmFlags) != 0 && S_ISREG(inode.attributes().mode()) &&
         inode.attributes().link_count() != 0;
}

bool IsPinned(const pb::Inode& inode) { return !inode.tiering().pins().empty() || IsPinnedByFlag(inode); }

bool IsSparedFromExpiry(const pb::Inode& inode) {
  return IsPinned(inode) || (inode.hsm_flags() & (pb::HSM_NO_RELEASE | pb::HSM_FORMER_USER_NO_ARCHIVE)) != 0;
}

bool IsPinnedBy(const pb::Inode& inode, uint32_t uid) { return std::ranges::count(ListPinningUids(inode), uid) > 0; }

std::vector<uint32_t> ListPinningUids(const pb::Inode& inode) {
  std::vector<uint32_t> uids;
  for (const pb::Pin& pin : inode.tiering().pins()) uids.push_back(pin.uid());
  if (IsPinnedByFlag(inode)) uids.push_back(inode.attributes().uid());
  std::ranges::sort(uids);
  uids.erase(std::ranges::unique(uids).begin(), uids.end());
  return uids;
}

bool IsStaged(const ShardState& state, const pb::Inode& inode) {
  return std::ranges::any_of(inode.tiering().pins(), [&state](const pb::Pin& pin) {
    return pin.stage_id() != 0 && pin.end_ms() > ToEpochMilliseconds(state.entry_time());
  });
}

uint64_t GetPinEnd(const pb::Inode& inode) {
  uint64_t end_ms = inode.tiering().grace_end_ms();
  for (const pb::Pin& pin : inode.tiering().pins()) end_ms = std::max(end_ms, pin.end_ms());
  return end_ms;
}

std::optional<PolicyKey> GetPinKey(const pb::Inode& inode) {
  const auto& pins = inode.tiering().pins();
  if (pins.empty()) return std::nullopt;
  return PolicyKey{kPinQueue, std::ranges::min_element(pins, {}, &pb::Pin::end_ms)->end_ms(), inode.attributes().fid()};
}

void UpdatePinTotals(ShardState& state, const pb::Inode& previous, const pb::Inode& inode) {
  std::map<uint32_t, int64_t> deltas;
  for (const auto& [version, sign] : {std::pair(&previous, -1), std::pair(&inode, 1)}) {
    if (!IsPinned(*version)) continue;
    const int64_t delta = sign * static_cast<int64_t>(GetCountedSize(*version));
    state.mutable_counters().set_pinned_bytes(state.header().counters().pinned_bytes() + delta);
    for (const uint32_t uid : ListPinningUids(*version)) deltas[uid] += delta;
  }
  for (const auto& [uid, delta] : deltas) {
    if (delta != 0) AddToUserTotal(state, uid, delta);
  }
}

pb::PinnedBytes ReadPinTotals(const ShardState& state) {
  pb::PinnedBytes totals;
  totals.set_total(state.header().counters().pinned_bytes());
  if (totals.total() == 0) return totals;
  state.ScanPrefix(MakeKey(Table::kPinTotal), [&](std::string_view key, std::string_view value) {
    (*totals.mutable_by_uid())[static_cast<uint32_t>(GetKeyInteger(key, 0))] = DecodeTotal(value);
    return true;
  });
  return totals;
}

uint64_t GetUserPinTotal(const ShardState& state, uint32_t uid) {
  const std::optional<std::string> value = state.Get(MakeKey(Table::kPinTotal, uint64_t{uid}));
  return value ? DecodeTotal(*value) : 0;
}

bool FitsPinLimits(const ShardState& state, const pb::Inode& inode, uint32_t uid, const pb::PinLimits& limits) {
  if (IsPinnedBy(inode, uid)) return true;
  const bool caps_size = rules::kPinnedSizesAreCapped.AppliesTo(state.entry_version());
  const uint64_t size = caps_size ? GetPinnedSize(inode) : GetCountedSize(inode);
  if (!IsPinned(inode) && state.header().counters().pinned_bytes() + size > limits.total_bytes()) return false;
  return GetUserPinTotal(state, uid) + size <= limits.user_bytes();
}

ErrorCode AddPin(const ShardState& state, pb::Inode& inode, const pb::Pin& pin, const pb::PinLimits& limits) {
  if (rules::kPinnedSizesAreCapped.AppliesTo(state.entry_version()))
    inode.mutable_tiering()->set_caps_pinned_size(true);
  if (GetCountedSize(inode) == 0 && !rules::kPinnedSizesAreCapped.AppliesTo(state.entry_version())) return pb::OK;
  auto& pins = *inode.mutable_tiering()->mutable_pins();
  for (pb::Pin& existing : pins) {
    if (existing.uid() != pin.uid() || existing.stage_id() != pin.stage_id()) continue;
    existing.set_end_ms(std::max(existing.end_ms(), pin.end_ms()));
    return pb::OK;
  }
  if (!FitsPinLimits(state, inode, pin.uid(), limits)) return pb::PIN_LIMIT_EXCEEDED;
  if (!HasRoomForPin(inode, pin)) return pb::TOO_MANY_LINKS;
  *pins.Add() = pin;
  return pb::OK;
}

void RemovePins(pb::Inode& inode, FunctionRef<bool(const pb::Pin&)> predicate) {
  if (inode.tiering().pins().empty()) return;
  auto& pins = *inode.mutable_tiering()->mutable_pins();
  pins.erase(std::remove_if(pins.begin(), pins.end(), predicate), pins.end());
}

void RemovePinsForRelease(pb::Inode& inode, uint32_t uid) {
  RemovePins(inode, [&](const pb::Pin& pin) {
    if (pin.stage_id() != 0 || (pin.uid() != uid && uid != 0)) return false;
    inode.set_released_pin_end_ms(std::max(inode.released_pin_end_ms(), pin.end_ms()));
    return true;
  });
}

}  // namespace firn::meta
