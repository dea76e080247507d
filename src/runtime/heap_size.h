#pragma once

#include <cstddef>

namespace firn {

// The bytes of this process's live allocations, by jemalloc or a sanitizer's allocator. 0 with any other.
size_t GetHeapBytes();

}  // namespace firn
