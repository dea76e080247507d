#pragma once

#include <algorithm>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace firn::meta {

// The directories in which clients keep removing or renaming files. It only selects among kinds of leases, so a
// collision, which forgets a directory, costs no more than some revocations.
class RemovalRates {
 public:
  void RecordRemoval(Fid directory, uint64_t client_id, TimePoint now) {
    Slot& slot = slots_[directory % kSlotCount];
    if (slot.directory != directory) slot = {.directory = directory, .last_client_id = client_id};
    if (slot.last_client_id != client_id) slot.sharing_end = now + kMaxLevel - kBusyLevel;
    slot.last_client_id = client_id;
    slot.drain_time = std::min(std::max(slot.drain_time, now) + kRemovalWeight, now + kMaxLevel);
  }

  // Whether over one name a second is removed, and not only by `client_id`. This lasts up to 5 s.
  bool IsBusyForOthers(Fid directory, uint64_t client_id, TimePoint now) const {
    const Slot& slot = slots_[directory % kSlotCount];
    return slot.directory == directory && slot.drain_time > now + kBusyLevel &&
           (slot.last_client_id != client_id || now < slot.sharing_end);
  }

 private:
  static constexpr size_t kSlotCount = 4093;
  // A leaky bucket, whose level is the time until `drain_time`.
  static constexpr Duration kRemovalWeight = 1s;
  static constexpr Duration kBusyLevel = 3 * kRemovalWeight;
  static constexpr Duration kMaxLevel = 8 * kRemovalWeight;

  struct Slot {
    Fid directory = 0;
    uint64_t last_client_id = 0;
    TimePoint drain_time;
    TimePoint sharing_end;
  };

  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace firn::meta
