#pragma once

#include <cstddef>

namespace firn {

// A coroutine whose promise derives from this reuses the frames that its thread has freed. A request runs through about
// twenty frames, and jemalloc trims its thread cache after each 64 KiB. See journal/request-cost.md.
struct PooledFrame {
  static void* operator new(size_t size);
  static void operator delete(void* frame, size_t size);
};

}  // namespace firn
