#pragma once

#include <optional>
#include <string>
#include <utility>

#include "common/function.h"
#include "common/result.h"
#include "io/task_scope.h"

namespace firn {

// Tracks whether a data node's disk refuses writes. Meanwhile it repeats `probe`, because a disk that has been replaced
// gets no other write that could show its recovery.
class WriteMonitor {
 public:
  explicit WriteMonitor(Function<Task<Status>()> probe) : probe_(std::move(probe)) {}

  // A full disk is not a failing one.
  void RecordResult(const Status& status) {
    if (status.ok()) failure_start_time_.reset();
    if (status.ok() || status.code() == pb::NO_SPACE) return;
    ++failure_count_;
    last_error_ = status.ToString();
    if (!failure_start_time_) failure_start_time_ = GetNow();
    if (probes_.GetTaskCount() == 0) probes_.Spawn(RunProbes());
  }

  // For a sign of trouble that is not a failed write.
  void RequestProbe() {
    is_probe_requested_ = true;
    if (probes_.GetTaskCount() == 0) probes_.Spawn(RunProbes());
  }

  // For how long all writes have failed.
  Duration GetFailureDuration() const { return failure_start_time_ ? GetNow() - *failure_start_time_ : 0s; }

  bool IsFailing() const { return failure_start_time_.has_value(); }
  uint64_t GetFailureCount() const { return failure_count_; }
  const std::string& GetLastError() const { return last_error_; }

 private:
  static constexpr Duration kProbeInterval = 2s;

  Task<> RunProbes() {
    while (true) {
      co_await Sleep(kProbeInterval);
      if (!std::exchange(is_probe_requested_, false) && !failure_start_time_) co_return;
      RecordResult(co_await probe_());
    }
  }

  Function<Task<Status>()> probe_;
  std::optional<TimePoint> failure_start_time_;
  std::string last_error_;
  uint64_t failure_count_ = 0;
  bool is_probe_requested_ = false;
  TaskScope probes_;
};

}  // namespace firn
