#include "storage/space_guard.h"

#include <algorithm>

namespace firn {
namespace {

constexpr Duration kEstimateLifetime = 200ms;  // Other processes may fill the same disk.

}  // namespace

Task<Status> SpaceGuard::Admit(uint64_t bytes) {
  if (GetNow() >= estimate_expiry_ || estimated_bytes_ < bytes) {
    estimate_expiry_ = GetNow() + kEstimateLifetime;
    const Result<DiskSpace> space = co_await GetUsableSpace();
    FIRN_CO_RETURN_IF_ERROR(space);
    estimated_bytes_ = space->available_bytes;
  }
  if (estimated_bytes_ < bytes) {
    co_return Status(pb::NO_SPACE, fmt::format("cannot store {} bytes: the disk has {} bytes above its reserve", bytes,
                                               estimated_bytes_));
  }
  estimated_bytes_ -= bytes;
  co_return Status();
}

Task<Result<DiskSpace>> SpaceGuard::GetUsableSpace() {
  Result<DiskSpace> space = co_await disk_.GetSpace();
  FIRN_CO_RETURN_IF_ERROR(space);
  reserve_ = ComputeDiskReserve(space->total_bytes) * reserve_percent_ / 100;
  space->available_bytes -= std::min(space->available_bytes, reserve_);
  co_return space;
}

}  // namespace firn
