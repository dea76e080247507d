#include "runtime/rocksdb_scan_guard.h"

#include <utility>

#include <rocksdb/io_status.h>

#include "common/check.h"
#include "runtime/corrupt_store.h"

namespace firn {
namespace {

thread_local const std::string* scanned_store_path = nullptr;

void AbortIfScanFailed(const rocksdb::Status& status) {
  if (status.ok() || scanned_store_path == nullptr) return;
  if (status.IsCorruption()) MarkStoreCorrupt(*scanned_store_path);
  AbortProcess("a store scan cannot read a table file: " + status.ToString());
}

}  // namespace

RocksDbScanGuard::RocksDbScanGuard(const std::string& store_path)
    : outer_store_path_(std::exchange(scanned_store_path, &store_path)) {}
RocksDbScanGuard::~RocksDbScanGuard() { scanned_store_path = outer_store_path_; }

// No public interface of RocksDB 7.8 reports a checksum mismatch, so the linker's --wrap option redirects the calls of
// two internal functions; see cmake/dependencies.cmake. The link fails if either symbol is missing from the library.

// BlockFetcher::ReadBlockContents reads, verifies and decompresses a block. `fetcher` is its `this`.
rocksdb::IOStatus ReadBlock(void* fetcher) asm("__real_" FIRN_ROCKSDB_READ_BLOCK);
rocksdb::IOStatus ReadBlockOrAbort(void* fetcher) asm("__wrap_" FIRN_ROCKSDB_READ_BLOCK);

rocksdb::IOStatus ReadBlockOrAbort(void* fetcher) {
  rocksdb::IOStatus status = ReadBlock(fetcher);
  AbortIfScanFailed(status);
  return status;
}

// NewErrorInternalIterator<Slice> creates the iterator of a table file that could not be opened.
void* CreateErrorIterator(const rocksdb::Status& status, void* arena) asm("__real_" FIRN_ROCKSDB_ERROR_ITERATOR);
void* CreateErrorIteratorOrAbort(const rocksdb::Status& status, void* arena) asm("__wrap_" FIRN_ROCKSDB_ERROR_ITERATOR);

void* CreateErrorIteratorOrAbort(const rocksdb::Status& status, void* arena) {
  AbortIfScanFailed(status);
  return CreateErrorIterator(status, arena);
}

}  // namespace firn
