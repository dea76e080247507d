#pragma once

#include <cstdint>

#include "common/disk_reserve.h"
#include "io/disk.h"
#include "io/event_loop.h"

namespace firn {

// Keeps a reserve free on a disk, because deleting data needs space too: for the index and for compaction.
class SpaceGuard {
 public:
  // Keeps `reserve_percent` of ComputeDiskReserve free.
  explicit SpaceGuard(Disk& disk, uint64_t reserve_percent = 100) : disk_(disk), reserve_percent_(reserve_percent) {}

  // Accounts for `bytes` that are about to be written, or fails with NO_SPACE. Usually does not suspend.
  Task<Status> Admit(uint64_t bytes);

  // The disk's size, and its free space less the reserve.
  Task<Result<DiskSpace>> GetUsableSpace();

  // As of the last measurement.
  uint64_t GetReserve() const { return reserve_; }

 private:
  Disk& disk_;
  uint64_t reserve_percent_;
  uint64_t reserve_ = kMaxDiskReserve;
  uint64_t estimated_bytes_ = 0;  // Usable at the last measurement, less what has been admitted since.
  TimePoint estimate_expiry_;
};

}  // namespace firn
