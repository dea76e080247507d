#include "runtime/heap_size.h"

#include <cstdint>

// NOLINTBEGIN: the allocators define these names. Each is null unless its allocator is linked.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* value, size_t* size, void* new_value, size_t new_size);
extern "C" [[gnu::weak]] size_t __sanitizer_get_current_allocated_bytes();
// NOLINTEND

namespace firn {

size_t GetHeapBytes() {
  if (__sanitizer_get_current_allocated_bytes != nullptr) return __sanitizer_get_current_allocated_bytes();
  if (mallctl == nullptr) return 0;
  uint64_t epoch = 1;  // Writing it refreshes the statistics.
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
  size_t bytes = 0;
  size_t size = sizeof bytes;
  mallctl("stats.allocated", &bytes, &size, nullptr, 0);
  return bytes;
}

}  // namespace firn
