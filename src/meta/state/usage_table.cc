#include "meta/state/usage_table.h"

#include <algorithm>

#include "meta/state/inode_encoding.h"
#include "meta/state/shard_state.h"

namespace firn::meta {
namespace {

constexpr int kMaxRecentOwnerCount = 8;
constexpr Fid kEndCursor = UINT64_MAX;

Owner GetOwner(const pb::OwnerUsage& record) { return {record.uid(), record.gid(), record.project()}; }

template <typename Key>
Usage AddToTotal(absl::btree_map<Key, Usage>& totals, const Key& key, const Usage& delta) {
  const auto position = totals.try_emplace(key).first;
  const Usage total = position->second += delta;
  if (total == Usage()) totals.erase(position);
  return total;
}

uint64_t SubtractFromLimit(uint64_t limit, absl::int128 used) {
  return limit == 0 ? UINT64_MAX : limit - static_cast<uint64_t>(std::clamp<absl::int128>(used, 0, limit));
}

}  // namespace

void UsageTable::Reload() {
  owners_.clear();
  accounts_.clear();
  quotas_.clear();
  const auto load = [this](const pb::OwnerUsage& record) {
    const auto stored = owners_.find(GetOwner(record));
    AddToMirror(GetOwner(record), Usage::FromProto(record) - (stored == owners_.end() ? Usage() : stored->second));
  };
  state_.ScanPrefix(MakeKey(Table::kUsage), [&](std::string_view /*key*/, std::string_view value) {
    load(ParseStored<pb::OwnerUsage>(value));
    return true;
  });
  std::ranges::for_each(state_.header().usage().recent(), load);
  state_.ScanPrefix(MakeKey(Table::kQuota), [this](std::string_view /*key*/, std::string_view value) {
    const auto quota = ParseStored<pb::Quota>(value);
    quotas_[Account::FromProto(quota.account())] = quota;
    return true;
  });
}

void UsageTable::RecordChange(Fid fid, const Charge& before, const Charge& after) {
  if (before == after || !IsCounted(fid)) return;
  if (before.owner == after.owner) return AddUsage(after.owner, after.usage - before.usage);
  AddUsage(before.owner, Usage() - before.usage);
  AddUsage(after.owner, after.usage);
}

Usage UsageTable::AddToMirror(const Owner& owner, const Usage& delta) {
  owner.ForEachAccount([&](const Account& account) { AddToTotal(accounts_, account, delta); });
  return AddToTotal(owners_, owner, delta);
}

void UsageTable::AddUsage(const Owner& owner, const Usage& delta) {
  if (delta == Usage()) return;
  auto& changed_owners = state_.effects().changed_owners;
  if (changed_owners.empty() || changed_owners.back() != owner) changed_owners.push_back(owner);

  auto& recent = *state_.mutable_uncounted_header().mutable_usage()->mutable_recent();
  const auto position = std::ranges::find(recent, owner, GetOwner);
  pb::OwnerUsage* record = position == recent.end() ? nullptr : &*position;
  if (record == nullptr && recent.size() < kMaxRecentOwnerCount) {
    record = recent.Add();
  } else if (record == nullptr) {
    record = &recent[static_cast<int>(state_.entry_index() % kMaxRecentOwnerCount)];
    std::string key = MakeKey(Table::kUsage, record->uid(), record->gid(), record->project());
    if (Usage::FromProto(*record) == Usage()) {
      state_.Delete(std::move(key));
    } else {
      state_.Put(std::move(key), record->SerializeAsString());
    }
  }
  record->set_uid(owner.uid);
  record->set_gid(owner.gid);
  record->set_project(owner.project);
  Usage total = AddToMirror(owner, delta);
  // Version 0.2.0 has stored only the low 64 bits of a total.
  if (total.bytes < 0) total = AddToMirror(owner, {.bytes = absl::MakeInt128(1, 0)});
  total.CopyTo(*record);
}

bool UsageTable::IsCounted(Fid fid) const { return fid < state_.header().usage().count_cursor(); }

bool UsageTable::IsCountComplete() const { return state_.header().usage().count_cursor() == kEndCursor; }

void UsageTable::CountInodes(uint32_t max_count) {
  if (IsCountComplete()) return;
  Fid cursor = kEndCursor;
  absl::btree_map<Owner, Usage> totals;
  state_.Scan(MakeKey(Table::kInode, state_.header().usage().count_cursor()), GetPrefixEnd(MakeKey(Table::kInode)),
              [&](std::string_view key, std::string_view value) {
                if (max_count-- == 0) {
                  cursor = GetKeyInteger(key, 0);
                  return false;
                }
                const Charge charge = DecodeCharge(value);
                totals[charge.owner] += charge.usage;
                return true;
              });
  for (const auto& [owner, usage] : totals) AddUsage(owner, usage);
  state_.mutable_uncounted_header().mutable_usage()->set_count_cursor(cursor);
}

Usage UsageTable::GetUsage(const Account& account) const {
  const auto position = accounts_.find(account);
  return position == accounts_.end() ? Usage() : position->second;
}

void UsageTable::PutQuota(const pb::Quota& quota) {
  const Account account = Account::FromProto(quota.account());
  std::string key = MakeKey(Table::kQuota, static_cast<uint8_t>(account.kind), account.id);
  if (HasLimit(quota.limits())) {
    quotas_[account] = quota;
    state_.Put(std::move(key), quota.SerializeAsString());
  } else if (quotas_.erase(account) != 0) {
    state_.Delete(std::move(key));
  }
}

UsageTable::Headroom UsageTable::GetHeadroom(const Account& account) const {
  const auto quota = quotas_.find(account);
  if (quota == quotas_.end()) return {};
  const pb::QuotaLimits& limits = quota->second.limits();
  const Usage used = GetUsage(account) + Usage::FromProto(quota->second.other_usage());
  return {SubtractFromLimit(limits.files(), used.files), SubtractFromLimit(limits.bytes(), used.bytes),
          SubtractFromLimit(limits.resident_bytes(), used.resident_bytes)};
}

UsageTable::Headroom UsageTable::GetHeadroom(const pb::Attributes& file) const {
  Headroom lowest;
  if (quotas_.empty()) return lowest;
  Owner{file.uid(), file.gid(), file.project()}.ForEachAccount([&](const Account& account) {
    const Headroom own = GetHeadroom(account);
    lowest = {std::min(lowest.files, own.files), std::min(lowest.bytes, own.bytes),
              std::min(lowest.resident_bytes, own.resident_bytes)};
  });
  return lowest;
}

bool UsageTable::HasRoom(const Account& account, const Usage& growth) const {
  const Headroom headroom = GetHeadroom(account);
  return std::cmp_less_equal(growth.files, headroom.files) && growth.bytes <= headroom.bytes &&
         std::cmp_less_equal(growth.resident_bytes, headroom.resident_bytes);
}

ErrorCode UsageTable::CheckChange(const Charge& before, const Charge& after) const {
  if (quotas_.empty()) return pb::OK;
  ErrorCode error = pb::OK;
  after.owner.ForEachAccount([&](const Account& account) {
    const Usage growth = before.owner.HasAccount(account) ? after.usage - before.usage : after.usage;
    if (!HasRoom(account, growth)) error = pb::QUOTA_EXCEEDED;
  });
  return error;
}

ErrorCode UsageTable::CheckChange(const pb::Inode& inode, uint64_t size, std::optional<Owner> owner) const {
  if (quotas_.empty()) return pb::OK;
  const pb::Attributes& attributes = inode.attributes();
  // An orphan that grows is charged from then on. It has counted as a file before, so that alone is never refused.
  Charge before = firn::GetCharge(attributes, inode.resident_bytes(), /*is_charged_orphan=*/true);
  Charge after{owner.value_or(before.owner), before.usage};
  if (S_ISREG(attributes.mode())) after.usage.bytes = size;
  if (size > attributes.size()) before.usage.bytes = GetCharge(inode).usage.bytes;
  return CheckChange(before, after);
}

std::optional<uint64_t> UsageTable::GetSizeLimit(const pb::Attributes& file) const {
  if (quotas_.empty() || !S_ISREG(file.mode())) return std::nullopt;
  const Headroom headroom = GetHeadroom(file);
  absl::uint128 limit = absl::uint128(file.size()) + headroom.bytes;
  // Any write may fill a hole or cover released data.
  const uint64_t resident_bytes = file.is_released() ? 0 : file.size() - file.hole_bytes();
  const bool fits_whole_file = file.size() - resident_bytes <= headroom.resident_bytes;
  limit = std::min(limit, absl::uint128(fits_whole_file ? resident_bytes : 0) + headroom.resident_bytes);
  return limit >= UINT64_MAX ? std::nullopt : std::optional(static_cast<uint64_t>(limit));
}

}  // namespace firn::meta
