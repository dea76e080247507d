#include "meta/lease/lease_table.h"

namespace firn::meta {
namespace {

// After a revocation, an inode's bits are not granted again until they have been unchanged for this long.
constexpr Duration kContentionPeriod = 1s;

}  // namespace

uint32_t LeaseTable::Add(uint64_t session_id, const pb::Lease& lease, TimePoint now, TimePoint expiry) {
  uint32_t bits = lease.bits();
  if (const Contention& contention = GetContention(lease.fid());
      contention.fid == lease.fid() && now < contention.end) {
    bits &= ~contention.bits;
  }
  if (bits == 0) return 0;

  Key key(lease.fid(), lease.name(), false, session_id);
  auto position = index_.find(key);
  if (position == index_.end() && lease.name().empty()) position = index_.find(Key(lease.fid(), {}, true, session_id));
  auto holder = holders_.end();
  if (position != index_.end()) {
    holder = position->second;
    holders_.splice(holders_.end(), holders_, holder);
    index_.erase(position);
  } else {
    if (holders_.size() >= kMaxLeaseCount) return 0;
    size_t& session_lease_count = session_lease_counts_[session_id];
    if (session_lease_count >= kMaxLeaseCountPerSession) return 0;
    ++session_lease_count;
    holder = holders_.insert(holders_.end(), Holder{.key = std::move(key)});
  }
  holder->bits |= bits;
  holder->expiry = expiry;
  AddToIndex(holder);
  return bits;
}

void LeaseTable::AddToIndex(std::list<Holder>::iterator holder) {
  std::get<bool>(holder->key) = holder->bits == pb::LEASE_PERM;
  index_.emplace(holder->key, holder);
}

void LeaseTable::Revoke(const pb::Lease& changed, TimePoint now, HolderVisitor visitor) {
  const bool changes_permissions = (changed.bits() & pb::LEASE_PERM) != 0;
  uint32_t revoked_bits = 0;
  std::vector<std::list<Holder>::iterator> permission_holders;
  auto position = index_.lower_bound(Key(changed.fid(), changed.name(), false, 0));
  while (position != index_.end()) {
    const auto& [fid, name, has_only_permissions, session_id] = position->first;
    if (fid != changed.fid() || name != changed.name() || (has_only_permissions && !changes_permissions)) break;
    Holder& holder = *position->second;
    const uint32_t bits = holder.bits & changed.bits();
    if (bits != 0 && now < holder.expiry) {
      visitor(session_id, bits, holder.expiry);
      revoked_bits |= bits;
    }
    holder.bits &= ~bits;
    if (holder.bits == pb::LEASE_PERM) {
      permission_holders.push_back(position->second);
      position = index_.erase(position);
    } else {
      position = holder.bits == 0 ? Erase(position) : std::next(position);
    }
  }
  for (const auto holder : permission_holders) AddToIndex(holder);

  if (changed.bits() == pb::LEASE_LOOKUP) return;
  Contention& contention = GetContention(changed.fid());
  const uint32_t contended_bits = contention.fid == changed.fid() && now < contention.end ? contention.bits : 0;
  if (revoked_bits != 0 || (contended_bits & changed.bits()) != 0) {
    // Permissions change rarely, and every path walk needs them.
    contention = {changed.fid(), (contended_bits | revoked_bits) & ~uint32_t{pb::LEASE_PERM}, now + kContentionPeriod};
  }
}

void LeaseTable::RemoveExpired(TimePoint now) {
  while (!holders_.empty() && holders_.front().expiry <= now) Erase(index_.find(holders_.front().key));
}

LeaseTable::Index::iterator LeaseTable::Erase(Index::iterator position) {
  const auto count = session_lease_counts_.find(std::get<3>(position->first));
  if (--count->second == 0) session_lease_counts_.erase(count);
  holders_.erase(position->second);
  return index_.erase(position);
}

}  // namespace firn::meta
