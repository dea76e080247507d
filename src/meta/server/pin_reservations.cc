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

}  // namespace

PinReservations::Reservation::Reservation(PinReservations& owner, const pb::MutateCommand& command)
    : owner_(owner), uid_(command.caller().uid()), is_superuser_(IsSuperuser(command.caller())) {
  for (const pb::HsmFile& file : command.mutation().hsm().files()) fids_.insert(file.fid());
  owner.reservations_.push_back(this);
}

pb::PinLimits PinReservations::Reservation::ComputeLimits(const pb::SpaceDirective& directive) const {
  const pb::PinnedBytes& others = directive.other_pinned();
  const uint64_t total_limit = GetShare(directive.capacity(), owner_.config_.pin_limit_percent);
  const uint64_t user_limit = owner_.GetUserLimit(*this, directive.capacity());
  const uint64_t user_bytes = others.by_uid().contains(uid_) ? others.by_uid().at(uid_) : 0;
  pb::PinLimits limits;
  limits.set_total_bytes(total_limit - std::min(total_limit, others.total()));
  limits.set_user_bytes(user_limit - std::min(user_limit, user_bytes));
  return limits;
}

void PinReservations::FillReport(pb::SpaceReport& report, uint64_t capacity) const {
  pb::PinnedBytes& pinned = *report.mutable_pinned() = ReadPinTotals(state_);
  // Requests may name the same files. These have the files of those that fit into their users' limits.
  std::set<Fid> counted_fids;
  std::set<std::pair<uint32_t /*uid*/, Fid>> counted_pins;
  for (const Reservation* reservation : reservations_) {
    uint64_t new_user_bytes = 0;
    uint64_t new_total_bytes = 0;
    for (const Fid fid : reservation->fids_) {
      const std::shared_ptr<const pb::Inode> inode = state_.GetSharedInode(fid);
      if (!inode || HasPin(*inode, reservation->uid_) || counted_pins.contains({reservation->uid_, fid})) continue;
      new_user_bytes += GetPinnedSize(*inode);
      if (inode->tiering().pins().empty() && !counted_fids.contains(fid)) new_total_bytes += GetPinnedSize(*inode);
    }
    uint64_t& user_bytes = (*pinned.mutable_by_uid())[reservation->uid_];
    // What a request has beyond its user's limit is refused anyway, and must not get other users' requests refused.
    const uint64_t limit = capacity == 0 ? ~uint64_t{0} : GetUserLimit(*reservation, capacity);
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

uint64_t PinReservations::GetUserLimit(const Reservation& reservation, uint64_t capacity) const {
  return GetShare(capacity, reservation.is_superuser_ ? config_.pin_limit_percent : config_.user_pin_limit_percent);
}

}  // namespace firn::meta
