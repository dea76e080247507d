#pragma once

#include <algorithm>
#include <string>

#include "common/result.h"
#include "io/event_loop.h"
#include "proto/archive.pb.h"

namespace firn {

// Tells the scheduler and the operator that this node fails to store copies. After a backoff, which doubles with each
// failure that follows one, archives try the node again.
class WriteHealth {
 public:
  void RecordSuccess() {
    last_error_.clear();
    backoff_ = kMinBackoff;
    backoff_end_ = {};
  }

  // Ignores a full or absent disk, which the node reports in other fields, and the end of a drive's lease.
  void RecordFailure(const Status& status) {
    if (status.code() == pb::NO_SPACE || status.code() == pb::UNAVAILABLE || status.code() == pb::SESSION_EXPIRED)
      return;
    ++failure_count_;
    last_error_ = status.ToString();
    if (GetNow() < backoff_end_) return;
    backoff_end_ = GetNow() + backoff_;
    backoff_ = std::min(2 * backoff_, kMaxBackoff);
  }

  void FillStatus(pb::ArchiveNodeStatus& status) const {
    status.set_is_failing_writes(GetNow() < backoff_end_);
    status.set_last_write_error(last_error_);
    status.set_writes_failed(failure_count_);
  }

 private:
  static constexpr Duration kMinBackoff = 30s;
  static constexpr Duration kMaxBackoff = 10min;

  std::string last_error_;
  uint64_t failure_count_ = 0;
  Duration backoff_ = kMinBackoff;
  TimePoint backoff_end_;
};

}  // namespace firn
