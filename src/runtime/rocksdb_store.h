#pragma once

#include <filesystem>
#include <memory>

#include "io/disk.h"

namespace rocksdb {
class SstFileManager;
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

  // Until the next call, the stores without their own log start only compactions whose output fits into `space`.
  void SetDiskSpace(const DiskSpace& space) const;

 private:
  uint64_t memory_limit_;
  std::shared_ptr<BlockCache> block_cache_;
  std::shared_ptr<rocksdb::WriteBufferManager> write_buffers_;
  std::shared_ptr<rocksdb::SstFileManager> table_files_;
};

}  // namespace firn
