#include "runtime/rocksdb_scan_guard.h"

#include <utility>

#include <rocksdb/io_status.h>

#include "common/check.h"
#include "runtime/corrupt_store.h"

namespace firn {
namespace {

thread_local const RocksDbScanGuard* current_guard = nullptr;

void ReportToGuard(const rocksdb::Status& status) {
  if (!status.ok() && current_guard != nullptr) current_guard->HandleFailure(status);
}

}  // namespace

RocksDbScanGuard::RocksDbScanGuard(const std::string& store_path, rocksdb::Status* output_error)
    : store_path_(store_path), output_error_(output_error), outer_guard_(std::exchange(current_guard, this)) {}
RocksDbScanGuard::~RocksDbScanGuard() { current_guard = outer_guard_; }

void RocksDbScanGuard::HandleFailure(const rocksdb::Status& status) const {
  if (output_error_ != nullptr) {
    *output_error_ = status;
    return;
  }
  if (status.IsCorruption()) MarkStoreCorrupt(store_path_);
  AbortProcess("a store scan cannot read a table file: " + status.ToString());
}

// No public interface of RocksDB 7.8 reports a checksum mismatch, so the linker's --wrap option redirects the calls of
// two internal functions; see cmake/dependencies.cmake. The link fails if either symbol is missing from the library.

// BlockFetcher::ReadBlockContents reads, verifies and decompresses a block. `fetcher` is its `this`.
rocksdb::IOStatus ReadBlock(void* fetcher) asm("__real_" FIRN_ROCKSDB_READ_BLOCK);
rocksdb::IOStatus ReadBlockOrAbort(void* fetcher) asm("__wrap_" FIRN_ROCKSDB_READ_BLOCK);

rocksdb::IOStatus ReadBlockOrAbort(void* fetcher) {
  rocksdb::IOStatus status = ReadBlock(fetcher);
  ReportToGuard(status);
  return status;
}

// NewErrorInternalIterator<Slice> creates the iterator of a table file that could not be opened.
void* CreateErrorIterator(const rocksdb::Status& status, void* arena) asm("__real_" FIRN_ROCKSDB_ERROR_ITERATOR);
void* CreateErrorIteratorOrAbort(const rocksdb::Status& status, void* arena) asm("__wrap_" FIRN_ROCKSDB_ERROR_ITERATOR);

void* CreateErrorIteratorOrAbort(const rocksdb::Status& status, void* arena) {
  ReportToGuard(status);
  return CreateErrorIterator(status, arena);
}

}  // namespace firn
