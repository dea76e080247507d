#include "meta/server/pin_reservations.h"

#include <algorithm>

#include "common/permissions.h"
#include "meta/state/pins.h"

namespace firn::meta {
namespace {

// Exact, and without overflow.
uint64_t GetShare(uint64_t capacity, uint32_t percent) {
  return capacity / 100 * percent + capacity % 100 * percent / 100;
}

uint64_t GetUserBytes(const pb::PinnedBytes& pinned, uint32_t uid) {
  return pinned.by_uid().contains(uid) ? pinned.by_uid().at(uid) : 0;
}

}  // namespace

PinReservations::Reservation::Reservation(PinReservations& owner, const pb::Credentials& caller, const Files& files)
    : owner_(owner), uid_(caller.uid()), is_superuser_(IsSuperuser(caller)) {
  for (const pb::HsmFile& file : files) fids_.insert(file.fid());
  owner.reservations_.push_back(this);
}

pb::PinLimits PinReservations::Reservation::ComputeLimits(const pb::SpaceDirective& directive) const {
  const pb::PinnedBytes& others = directive.other_pinned();
  const uint64_t total_limit = owner_.GetLimit(/*is_superuser=*/true, directive.capacity());
  const uint64_t user_limit = owner_.GetLimit(is_superuser_, directive.capacity());
  const uint64_t user_bytes = GetUserBytes(others, uid_);
  pb::PinLimits limits;
  limits.set_total_bytes(total_limit - std::min(total_limit, others.total()));
  limits.set_user_bytes(user_limit - std::min(user_limit, user_bytes));
  return limits;
}

void PinReservations::FillReport(pb::SpaceReport& report, uint64_t capacity) const {
  pb::PinnedBytes& pinned = *report.mutable_pinned() = ReadPinTotals(state_);
  for (const Growth* growth : growths_) {
    pinned.set_total(pinned.total() + growth->byte_count_);
    for (const uint32_t uid : growth->uids_) (*pinned.mutable_by_uid())[uid] += growth->byte_count_;
  }
  // Requests may name the same files. These have the files of those that fit into their users' limits.
  std::set<Fid> counted_fids;
  std::set<std::pair<uint32_t /*uid*/, Fid>> counted_pins;
  for (const Reservation* reservation : reservations_) {
    uint64_t new_user_bytes = 0;
    uint64_t new_total_bytes = 0;
    for (const Fid fid : reservation->fids_) {
      const std::shared_ptr<const pb::Inode> inode = state_.GetSharedInode(fid);
      if (!inode || IsPinnedBy(*inode, reservation->uid_) || counted_pins.contains({reservation->uid_, fid})) continue;
      new_user_bytes += GetPinnedSize(*inode);
      if (!IsPinned(*inode) && !counted_fids.contains(fid)) new_total_bytes += GetPinnedSize(*inode);
    }
    uint64_t& user_bytes = (*pinned.mutable_by_uid())[reservation->uid_];
    // What a request has beyond its user's limit is refused anyway, and must not get other users' requests refused.
    const uint64_t limit = capacity == 0 ? ~uint64_t{0} : GetLimit(reservation->is_superuser_, capacity);
    const uint64_t free_bytes = limit - std::min(limit, user_bytes);
    user_bytes += std::min(new_user_bytes, free_bytes);
    pinned.set_total(pinned.total() + std::min(new_total_bytes, free_bytes));
    if (new_user_bytes > free_bytes) continue;
    for (const Fid fid : reservation->fids_) {
      counted_fids.insert(fid);
      counted_pins.emplace(reservation->uid_, fid);
    }
  }
}

bool PinReservations::CanGrow(uint32_t uid, uint64_t byte_count, uint64_t capacity,
                              const pb::PinnedBytes& others) const {
  uint64_t total_bytes = others.total() + state_.header().counters().pinned_bytes() + byte_count;
  uint64_t user_bytes = GetUserBytes(others, uid) + GetUserPinTotal(state_, uid) + byte_count;
  for (const Growth* growth : growths_) {
    total_bytes += growth->byte_count_;
    if (std::ranges::count(growth->uids_, uid) > 0) user_bytes += growth->byte_count_;
  }
  return total_bytes <= GetLimit(/*is_superuser=*/true, capacity) &&
         user_bytes <= GetLimit(/*is_superuser=*/false, capacity);
}

uint64_t PinReservations::GetLimit(bool is_superuser, uint64_t capacity) const {
  return GetShare(capacity, is_superuser ? config_.pin_limit_percent : config_.user_pin_limit_percent);
}

}  // namespace firn::meta
