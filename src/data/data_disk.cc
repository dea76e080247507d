#include "data/data_disk.h"

namespace firn {

DataDisk::DataDisk(Disk& data_directory, DiskNumber number, ChunkIndex& index, ChunkHandlers& handlers,
                   Notifier& changed)
    : number_(number),
      index_(index),
      guard_([this, &changed] {
        close_time_ = GetNow() - GetOutageDuration();
        segments_.Close();
        changed.NotifyAll();
      }),
      segments_(number == kDataDirectoryDisk ? data_directory : guard_, number, index, handlers) {}

Duration DataDisk::GetOutageDuration() const {
  return segments_.IsOpen() ? segments_.GetWriteMonitor().GetFailureDuration() : GetNow() - close_time_;
}

Task<Status> DataDisk::MeasureSpace() {
  const Result<DiskSpace> space = co_await segments_.GetSpaceGuard().GetUsableSpace();
  FIRN_CO_RETURN_IF_ERROR(space);
  total_bytes_ = space->total_bytes;
  available_bytes_ = space->available_bytes;
  usable_bytes_ = GetRecord().bytes_used() + available_bytes_;
  pool_id_ = space->pool_id;
  co_return Status();
}

double DataDisk::GetFill(int64_t added_bytes) const {
  if (usable_bytes_ == 0) return 1;
  return (static_cast<double>(GetRecord().bytes_used()) + static_cast<double>(added_bytes)) / GetUsableBytes();
}

}  // namespace firn
