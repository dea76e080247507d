#include "meta/state/pins.h"

#include <algorithm>
#include <map>

namespace firn::meta {
namespace {

// Bounds the size of an inode.
constexpr int kMaxPinsPerFile = 1024;

uint64_t DecodeTotal(std::string_view value) { return ConsumeBigEndian<uint64_t>(value); }

uint64_t GetUserTotal(const ShardState& state, uint32_t uid) {
  const std::optional<std::string> value = state.Get(MakeKey(Table::kPinTotal, uint64_t{uid}));
  return value ? DecodeTotal(*value) : 0;
}

void AddToUserTotal(ShardState& state, uint32_t uid, int64_t delta) {
  const uint64_t total = GetUserTotal(state, uid) + delta;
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
  return inode.tiering().caps_pinned_size() ? GetPinnedSize(inode) : SumStoredBytes(inode);
}

}  // namespace

uint64_t GetPinnedSize(const pb::Inode& inode) { return std::min(SumStoredBytes(inode), inode.attributes().size()); }

bool HasPin(const pb::Inode& inode, uint32_t uid) {
  return std::ranges::count(inode.tiering().pins(), uid, &pb::Pin::uid) > 0;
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
    if (version->tiering().pins().empty()) continue;
    const int64_t delta = sign * static_cast<int64_t>(GetCountedSize(*version));
    state.mutable_counters().set_pinned_bytes(state.header().counters().pinned_bytes() + delta);
    for (const pb::Pin& pin : version->tiering().pins()) deltas[pin.uid()] += delta;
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

bool AddPin(const ShardState& state, pb::Inode& inode, uint32_t uid, uint64_t duration_ms,
            const pb::PinLimits& limits) {
  if (state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3_REVISED)
    inode.mutable_tiering()->set_caps_pinned_size(true);
  const uint64_t size = GetCountedSize(inode);
  if (size == 0 && state.entry_version() < pb::COMMAND_VERSION_FORMAT_3_REVISED) return true;
  const uint64_t end_ms = ToEpochMilliseconds(state.entry_time()) + duration_ms;
  auto& pins = *inode.mutable_tiering()->mutable_pins();
  if (const auto pin = std::ranges::find(pins, uid, &pb::Pin::uid); pin != pins.end()) {
    pin->set_end_ms(std::max(pin->end_ms(), end_ms));
    return true;
  }
  if (pins.empty() && state.header().counters().pinned_bytes() + size > limits.total_bytes()) return false;
  if (GetUserTotal(state, uid) + size > limits.user_bytes() || pins.size() >= kMaxPinsPerFile) return false;
  pb::Pin& pin = *pins.Add();
  pin.set_uid(uid);
  pin.set_end_ms(end_ms);
  return true;
}

void RemovePins(pb::Inode& inode, FunctionRef<bool(const pb::Pin&)> predicate) {
  if (inode.tiering().pins().empty()) return;
  auto& pins = *inode.mutable_tiering()->mutable_pins();
  pins.erase(std::remove_if(pins.begin(), pins.end(), predicate), pins.end());
}

}  // namespace firn::meta
