#pragma once

#include <map>
#include <memory>

#include "client/client_file.h"
#include "client/file_reader.h"

namespace firn {

// The reads, writes and flushes through one FileHandle, and the failures that it has to report. The contracts are those
// of Client.
class OpenHandle {
 public:
  OpenHandle(FileContext& context, RestoreRequester& restores, std::shared_ptr<ClientFile> file, pb::Credentials opener,
             pb::HandleUse use, bool records_access);

  const std::shared_ptr<ClientFile>& GetFile() const { return file_; }

  Task<Result<std::string>> Read(uint64_t offset, uint64_t length, RestoreMode restore_mode, uint64_t* data_version);
  void RecordCachedRead();
  Task<Status> WaitUntilResident() { return reader_.WaitUntilResident(); }
  Task<Result<std::optional<uint64_t>>> FindRange(uint64_t offset, RangeKind kind);

  void SetWriter(const Caller& caller);
  // Appends if `offset` is unset.
  Task<Status> Write(std::optional<uint64_t> offset, std::string_view data, WriteOptions options);
  void EndAppend() { file_->writer.EndAppend(errors_); }
  Task<Status> WaitForBufferSpace(WriteOptions options, TimePoint start_time);
  Task<Status> Allocate(pb::Allocate request);

  // `lock_timeout` is that of FlushUnderLock. With `is_fsync`, it also waits for another client's buffer.
  Task<Status> Flush(FlushMode mode, std::optional<Duration> lock_timeout, bool is_fsync);
  Task<Status> FlushWritebacks(uint64_t error_count);
  // Spawns in `tasks` what may outlast the call.
  Task<Status> Close(FileHandle handle, TaskScope& tasks);

  // A descriptor was closed. The result expires once the reads that have begun since the previous call have ended.
  std::weak_ptr<void> RecordFlush();
  // Whether munmap(2) may have ended the handle, and the kernel has yet to report that because of its reads.
  bool MayBeUnmapped() const;

  // Those of the constructor, which Transfer omits.
  struct Parameters {
    Fid fid = 0;
    pb::Credentials opener;
    pb::HandleUse use = pb::USE_NONE;
    bool records_access = false;
  };
  Parameters GetParameters() const { return {file_->fid, opener_, use_, records_access_}; }
  void Transfer(auto& archive) {
    archive(writer_, has_written_, is_appending_, rollback_count_, open_error_count_, reported_error_count_, *errors_,
            last_read_time_, was_flushed_);
  }

 private:
  Status CheckWritable() const;
  const pb::Credentials& GetWriter() const { return writer_ ? *writer_ : opener_; }
  // Fails with QUOTA_EXCEEDED if the shard confirms that the file cannot grow by `length`.
  Task<Status> CheckAppendQuota(uint64_t length, TimePoint deadline);
  void RecordRollbacks();

  FileContext& context_;
  const std::shared_ptr<ClientFile> file_;
  const pb::Credentials opener_;
  std::optional<pb::Credentials> writer_;  // Set if the last write was not the opener's.
  const pb::HandleUse use_;
  const bool records_access_;  // Its reads update an outdated atime.
  bool has_written_ = false;
  bool is_appending_ = false;    // Its last write had no offset.
  uint64_t rollback_count_ = 0;  // That of the file's writer, as far as errors_ includes it.
  int waiting_write_count_ = 0;  // Those that are not buffered yet.
  Notifier write_admitted_;
  uint64_t open_error_count_ = file_->writer.GetErrorCount();  // Its close returns no earlier failure.
  uint64_t reported_error_count_ = file_->reported_error_count;
  const std::shared_ptr<WriteErrors> errors_ = std::make_shared<WriteErrors>();
  // Each read that began since the last RecordFlush has a copy, unless it may wait for a restore.
  std::shared_ptr<void> read_token_ = std::make_shared<bool>();
  TimePoint last_read_time_;  // Of its end.
  bool was_flushed_ = false;  // A mapping may hold its last reference.
  FileReader reader_;
};

using OpenHandleMap = std::map<FileHandle, std::shared_ptr<OpenHandle>>;

// Fails with INVALID_ARGUMENT if `handle` is not open.
Result<std::shared_ptr<OpenHandle>> FindHandle(const OpenHandleMap& handles, FileHandle handle);

}  // namespace firn
