#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "common/function.h"
#include "common/time.h"

namespace firn {

// Marks the next reply of this thread as one with timeouts. Construct it before they are computed, and do not suspend
// while it exists.
//
// The kernel starts a timeout when it gets the reply, and by then a mount that has stalled may have lost its lease. No
// check of the clock can be the last instruction before the write. But a timer's signal is handled before a thread
// resumes, and its handler sets the timeouts to 0.
class TimedReply {
 public:
  enum class Format { kEntry, kAttributes, kEntryList };
  struct Description {
    Format format;
    TimePoint deadline;
  };

  explicit TimedReply(Format format);
  TimedReply(const TimedReply&) = delete;
  ~TimedReply();

  // Unset if the reply that this thread is sending has no timeouts.
  static std::optional<Description> GetCurrent();
};

// Runs `write`, which sends `body`. The timeouts in `body` are 0 unless the system call begins before the deadline.
ssize_t WriteTimedReply(TimedReply::Description reply, std::span<char> body, FunctionRef<ssize_t()> write);

}  // namespace firn
