#pragma once

#include <cstdint>
#include <memory>

#include "io/key_value_store.h"

namespace firn {

// Puts a write-back buffer and a cache of recently used keys in front of `base`, so that the event loop rarely calls
// it. A worker thread writes the buffer as one batch, in which a key that changed many times appears once. `base` must
// allow that write beside the loop's reads. The cache takes up to about `cache_bytes`. See journal/store-cache.md.
std::unique_ptr<KeyValueStore> AddStoreCache(std::unique_ptr<KeyValueStore> base, uint64_t cache_bytes);

}  // namespace firn
