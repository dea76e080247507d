#pragma once

#include <cstdint>

#include "io/notifier.h"
#include "io/task.h"

namespace firn {

// A limit on bytes in use. Waiters get capacity in the order in which they charged their bytes.
class ByteBudget {
 public:
  explicit ByteBudget(uint64_t limit) : limit_(limit) {}

  // Always succeeds, and returns a ticket for HasCapacity.
  uint64_t Charge(uint64_t byte_count) { return charged_total_ += byte_count; }
  void Release(uint64_t byte_count) {
    released_total_ += byte_count;
    released_.NotifyAll();
  }

  uint64_t GetLimit() const { return limit_; }
  // Waiters notice a higher limit at the next release.
  void SetLimit(uint64_t limit) { limit_ = limit; }
  uint64_t GetUsedBytes() const { return charged_total_ - released_total_; }

  bool CanCharge(uint64_t byte_count) const { return HasCapacity(charged_total_ + byte_count); }
  bool HasCapacity(uint64_t ticket) const { return ticket <= released_total_ + limit_; }

  // Returns false if `deadline` passes first.
  Task<bool> WaitForCapacity(uint64_t ticket, TimePoint deadline) {
    while (!HasCapacity(ticket)) {
      if (!co_await released_.Wait(deadline)) co_return false;
    }
    co_return true;
  }

 private:
  uint64_t limit_;
  uint64_t charged_total_ = 0;
  uint64_t released_total_ = 0;
  Notifier released_;
};

}  // namespace firn
