#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/expiring_map.h"
#include "common/limits.h"
#include "fuse/callers/thread_status.h"

// Each component of a path is a request of its own, and nothing marks those of one system call. These classes find out
// when that call began, so that its requests can share a deadline.
namespace firn {

// For one visible thread. Samples its system call and its paths about once a second. A program that repeats a call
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
  // For a lookup of `name` in `fid`, or without a name for a GETATTR of `fid`.
  void RecordRequest(Fid fid, std::string_view name);
  void Reset();
  // kNoDeadline unless a call has been seen twice.
  TimePoint GetStartTime() const { return is_confirmed_ ? start_time_ : kNoDeadline; }

 private:
  TimePoint sample_time_ = GetNow();
  TimePoint start_time_;
  bool is_confirmed_ = false;
  std::optional<std::pair<SystemCall, std::string>> sample_;
  absl::flat_hash_map<size_t, int> request_counts_;  // By the hash of the FID and the name, since start_time_.
};

// For the callers that /proc does not show. A request in a directory continues the walk whose lookup has just returned
// that directory.
class HiddenPathWalkTimer {
 public:
  // Returns the start of the walk, for a lookup in `directory` or a GETATTR of it.
  TimePoint RecordRequest(Fid directory, bool is_lookup);
  // For a reply that leads to a lookup in `directory`.
  void RecordReply(Fid directory, TimePoint start_time, bool is_lookup);

 private:
  static constexpr Duration kMaxRequestGap = 100ms;
  static constexpr size_t kMaxDirectoryCount = 4096;

  struct Walk {
    TimePoint start_time;
    bool may_check_permissions = false;
  };
  ExpiringMap<Fid, Walk> walks_{kMaxDirectoryCount, kMaxRequestGap};
};

}  // namespace firn
