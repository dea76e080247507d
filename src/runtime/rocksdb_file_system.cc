#include "runtime/rocksdb_file_system.h"

#include <mutex>
#include <thread>

#include <rocksdb/file_system.h>
#include <rocksdb/version.h>
#include <spdlog/spdlog.h>

#include "common/function.h"
#include "common/time.h"
#include "runtime/ballast_file.h"

namespace firn {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr Duration kFullDiskRetryInterval = 100ms;

thread_local bool is_opening_store = false;

// `operation` writes the file `path`.
IOStatus RetryWhileFull(const std::string& path, FunctionRef<IOStatus()> operation) {
  // The table files of RocksDB's background threads would use up the ballast, and no deletion waits for them.
  const bool may_use_ballast = !path.ends_with(".sst") || is_opening_store;
  IOStatus status = operation();
  while (status.IsNoSpace() && may_use_ballast && ShrinkBallastFile(std::filesystem::path(path).parent_path())) {
    status = operation();
  }
  if (status.IsNoSpace()) spdlog::error("waiting for disk space: {}", status.ToString());
  while (status.IsNoSpace()) {
    std::this_thread::sleep_for(kFullDiskRetryInterval);
    status = operation();
  }
  return status;
}

// A new file whose appends wait for disk space.
class RetryingFile : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RetryingFile(std::unique_ptr<rocksdb::FSWritableFile> file, std::string path)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* debug) override {
    // At an explicit offset, because a failed attempt may have written a part.
    const uint64_t offset = target()->GetFileSize(options, debug);
    return RetryWhileFull(path_, [&] { return target()->PositionedAppend(data, offset, options, debug); });
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/, IODebugContext* debug) override {
    return Append(data, options, debug);
  }

 private:
  const std::string path_;
};

static_assert(ROCKSDB_MAJOR * 100 + ROCKSDB_MINOR >= 707, "RocksDB before 7.7 may never sync the tail of a log");

// RocksDB syncs its logs from the oldest to the newest, one sync at a time, while another thread appends. It deletes a
// log once the memory table is flushed, which bounds `unsynced_`.
class LogFile final : public RetryingFile {
 public:
  using RetryingFile::Append;
  using RetryingFile::RetryingFile;

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
    const std::lock_guard lock(mutex_);
    unsynced_.append(data.ToStringView());
    return {};
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    const IOStatus status = RetryingFile::Append(TakeUnsynced(), options, debug);
    return status.ok() ? target()->Sync(options, debug) : status;
  }

  IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override { return Sync(options, debug); }

 private:
  std::string TakeUnsynced() {
    const std::lock_guard lock(mutex_);
    return std::exchange(unsynced_, {});
  }

  std::mutex mutex_;
  std::string unsynced_;
};

class StoreFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  StoreFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "Firn"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* debug) override {
    IOStatus status = RetryWhileFull(path, [&] { return target()->NewWritableFile(path, options, file, debug); });
    if (!status.ok()) return status;
    *file = path.ends_with(".log") ? std::make_unique<LogFile>(std::move(*file), path)
                                   : std::make_unique<RetryingFile>(std::move(*file), path);
    return status;
  }
};

}  // namespace

rocksdb::Status OpenRocksDb(const rocksdb::Options& options, const std::string& path, rocksdb::DB** db) {
  is_opening_store = true;  // Recovery writes a table file.
  const rocksdb::Status status = rocksdb::DB::Open(options, path, db);
  is_opening_store = false;
  return status;
}

rocksdb::Env* GetRocksDbEnvironment() {
  static rocksdb::Env* const environment = rocksdb::NewCompositeEnv(std::make_shared<StoreFileSystem>()).release();
  return environment;
}

}  // namespace firn

#if __has_feature(thread_sanitizer)
// The library is not instrumented, so ThreadSanitizer does not see the atomic operations that order its accesses.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" const char* __tsan_default_suppressions() { return "race:librocksdb.so\nrace:libzstd.so\n"; }
#endif

#if __has_feature(address_sanitizer)
// Matches only glibc's record of a thread_local destructor. Each of RocksDB's pool threads still has one at exit.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" const char* __lsan_default_suppressions() { return "leak:__cxa_thread_atexit_impl\n"; }
#endif
