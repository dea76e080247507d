#pragma once

#include <algorithm>
#include <utility>

#include "client/expiring_map.h"
#include "common/ids.h"
#include "common/result.h"

namespace firn {

// The failures of writebacks, for fsync(2), msync(2) and close(2). The kernel must not learn of one: its next
// close(2) would send no FLUSH, which is the request that ends the process's locks.
class WritebackErrors {
 public:
  // The numbers of the latest failures before its open and before its last fsync.
  struct Descriptor {
    uint64_t open_number = 0;
    uint64_t synced_number = 0;
  };

  void RecordError(Fid fid, const Status& error) { files_.Update(fid) = {.error = error, .number = ++error_count_}; }

  // The fsync of a new descriptor gets an earlier failure unless another has returned that.
  Descriptor OpenDescriptor(Fid fid) {
    const File* file = files_.Find(fid);
    return {.open_number = error_count_, .synced_number = file != nullptr && !file->is_synced ? 0 : error_count_};
  }
  // The fsync of each descriptor returns a failure once.
  Status TakeSyncError(Fid fid, Descriptor& descriptor) {
    File* file = files_.Find(fid);
    if (file == nullptr || std::exchange(descriptor.synced_number, error_count_) >= file->number) return {};
    file->is_synced = true;
    return file->error;
  }
  // A close consumes no failure, because the kernel drops the result of an implicit one.
  Status GetCloseError(Fid fid, const Descriptor& descriptor) {
    const File* file = files_.Find(fid);
    const bool is_new = file != nullptr && file->number > std::max(descriptor.open_number, descriptor.synced_number);
    return is_new ? file->error : Status();
  }

  void Transfer(auto& archive) { archive(files_, error_count_); }

 private:
  struct File {
    Status error;
    uint64_t number = 0;
    bool is_synced = false;

    void Transfer(auto& archive) { archive(error, number, is_synced); }
  };

  static constexpr size_t kMaxFileCount = size_t{1} << 18;
  static constexpr Duration kRetention = 365 * 24h;

  ExpiringMap<Fid, File> files_{kMaxFileCount, kRetention};
  uint64_t error_count_ = 0;
};

}  // namespace firn
