#pragma once

#include <utility>

#include "client/expiring_map.h"
#include "common/ids.h"
#include "common/result.h"

namespace firn {

// The failures of writebacks, reported as the kernel would report them. The kernel must not learn of one: its next
// close(2) would send no FLUSH, which is the request that ends the process's locks.
class WritebackErrors {
 public:
  void RecordError(Fid fid, const Status& error) { files_.Update(fid) = {.error = error, .number = ++error_count_}; }

  // The initial `reported_number` of a new descriptor. It gets an earlier failure unless an fsync has returned that.
  uint64_t GetNumberAtOpen(Fid fid) {
    const File* file = files_.Find(fid);
    return file != nullptr && !file->is_synced ? 0 : error_count_;
  }
  // The fsync of each descriptor returns a failure once.
  Status TakeSyncError(Fid fid, uint64_t& reported_number) {
    File* file = files_.Find(fid);
    if (file == nullptr || std::exchange(reported_number, error_count_) >= file->number) return {};
    file->is_synced = file->is_reported = true;
    return file->error;
  }
  // A close returns a failure that no call has returned.
  Status TakeCloseError(Fid fid) {
    File* file = files_.Find(fid);
    return file == nullptr || std::exchange(file->is_reported, true) ? Status() : file->error;
  }

 private:
  struct File {
    Status error;
    uint64_t number = 0;
    bool is_synced = false;
    bool is_reported = false;
  };

  static constexpr size_t kMaxFileCount = size_t{1} << 18;
  static constexpr Duration kRetention = 365 * 24h;

  ExpiringMap<Fid, File> files_{kMaxFileCount, kRetention};
  uint64_t error_count_ = 0;
};

}  // namespace firn
