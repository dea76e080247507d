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

  Key key(lease.fid(), lease.name(), session_id);
  auto position = index_.lower_bound(key);
  if (position == index_.end() || position->first != key) {
    if (holders_.size() >= kMaxLeaseCount) return 0;
    size_t& session_lease_count = session_lease_counts_[session_id];
    if (session_lease_count >= kMaxLeaseCountPerSession) return 0;
    ++session_lease_count;
    const auto holder = holders_.insert(holders_.end(), Holder{.key = key});
    position = index_.emplace_hint(position, std::move(key), holder);
  }
  position->second->bits |= bits;
  position->second->expiry = expiry;
  holders_.splice(holders_.end(), holders_, position->second);
  return bits;
}

void LeaseTable::Revoke(const pb::Lease& changed, TimePoint now, HolderVisitor visitor) {
  uint32_t revoked_bits = 0;
  auto position = index_.lower_bound(Key(changed.fid(), changed.name(), 0));
  while (position != index_.end() && std::get<0>(position->first) == changed.fid() &&
         std::get<1>(position->first) == changed.name()) {
    Holder& holder = *position->second;
    const uint32_t bits = holder.bits & changed.bits();
    if (bits != 0 && now < holder.expiry) {
      visitor(std::get<2>(holder.key), bits, holder.expiry);
      revoked_bits |= bits;
    }
    holder.bits &= ~bits;
    position = holder.bits == 0 ? Erase(position) : std::next(position);
  }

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
  const auto count = session_lease_counts_.find(std::get<2>(position->first));
  if (--count->second == 0) session_lease_counts_.erase(count);
  holders_.erase(position->second);
  return index_.erase(position);
}

}  // namespace firn::meta
