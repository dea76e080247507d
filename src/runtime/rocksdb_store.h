#pragma once

#include <filesystem>
#include <memory>

#include "io/disk.h"

namespace rocksdb {
class WriteBufferManager;
}  // namespace rocksdb

namespace firn {

struct BlockCache;

// Opens stores on RocksDB that share one memory budget. See journal/key_value_store.md.
class RocksDbFactory {
 public:
  explicit RocksDbFactory(uint64_t memory_limit);

  // Blocks. The directory `path` must exist.
  Result<std::unique_ptr<KeyValueStore>> OpenStore(const std::filesystem::path& path, StoreOptions options) const;

 private:
  uint64_t memory_limit_;
  std::shared_ptr<BlockCache> block_cache_;
  std::shared_ptr<rocksdb::WriteBufferManager> write_buffers_;
};

}  // namespace firn
