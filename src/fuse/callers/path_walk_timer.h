#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/limits.h"
#include "fuse/callers/thread_status.h"
#include "io/event_loop.h"

// Each component of a path is a request of its own, and nothing marks those of one system call. This class finds out
// when that call began, so that its requests can share a deadline.
namespace firn {

// For one thread. Samples its system call and its paths about once a second. A program that repeats a call
// shows the same, but also repeats its requests.
class PathWalkTimer {
 public:
  // For time that the thread has spent neither in a request nor in a known queue. It may have slept between two calls.
  void ExcludeDuration(Duration duration) {
    start_time_ += duration;
    sample_time_ += duration;
  }
  // Precedes RecordRequest if it is due. The call may have been running for `age`.
  bool IsSampleDue() const;
  Task<> TakeSample(pid_t thread, Duration age);
  // For a lookup of `name` in `fid`, or without a name for a GETATTR of `fid`. If the mount may not trace the
  // thread, the walk goes on only in `last_found_fid`, the result of its last lookup.
  void RecordRequest(Fid fid, std::string_view name, Fid last_found_fid);
  void Reset();
  // kNoDeadline unless a call has been seen twice.
  TimePoint GetStartTime() const { return is_confirmed_ ? start_time_ : kNoDeadline; }
  bool IsRename() const { return sample_ && sample_->first.IsRename(); }

  // Omits request_counts_, whose hashes depend on the process.
  void Transfer(auto& archive) { archive(sample_time_, start_time_, is_confirmed_, sample_); }

 private:
  TimePoint sample_time_ = GetNow();
  TimePoint start_time_;
  bool is_confirmed_ = false;
  std::optional<std::pair<SystemCall, std::string>> sample_;
  absl::flat_hash_map<size_t, int> request_counts_;  // By the hash of the FID and the name, since start_time_.
};

}  // namespace firn
