#pragma once

#include <linux/fuse.h>

#include "fuse/dispatcher.h"

namespace firn {

// Lets the running changes of a stopping mount end with their real results. Cancelled, they would fail although they
// may have been applied.
class StopDrain {
 public:
  explicit StopDrain(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}

  // Returns when no change is running, or after the longest duration of one.
  Task<> DrainChanges();
  // Whether `request` would begin a change after the start of DrainChanges.
  bool IsRefused(const fuse_in_header& request) const;

 private:
  bool HasRunningChange() const;
  // Whether a system call is between two of its requests.
  bool HasIncompleteCall() const;

  Dispatcher& dispatcher_;
  bool is_draining_ = false;
};

}  // namespace firn
