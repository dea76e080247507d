#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/file_writer.h"
#include "client/read_ahead.h"
#include "client/restore_prefetcher.h"
#include "io/future.h"

namespace firn {

// Requests restores on behalf of blocked readers.
class RestoreRequester {
 public:
  explicit RestoreRequester(FileContext& context) : context_(context) {}

  // When a wait that starts now must end.
  TimePoint GetDeadline() const;

  // Returns once the restore has ended, with its outcome. Outlasts any failure of the shard, until `deadline`.
  Task<Status> Restore(const pb::HsmFile& file, const pb::Credentials& reader, TimePoint deadline);

  void StartRestore(const pb::HsmFile& file, const pb::Credentials& reader);

 private:
  Task<Result<uint64_t>> SendRequest(const pb::HsmFile& file, const pb::Credentials& reader, TimePoint deadline);
  Task<> SendBackgroundRequest(pb::HsmFile file, pb::Credentials reader);

  FileContext& context_;
  RestorePrefetcher prefetcher_{context_};
  absl::flat_hash_set<Fid> requested_fids_;  // Of the running background requests.
  TaskScope tasks_;
};

// The reads of one handle. The contracts are those of Client.
class FileReader {
 public:
  FileReader(FileContext& context, RestoreRequester& restores, Fid fid, FileWriter& writer,
             const pb::Credentials& credentials)
      : context_(context), restores_(restores), fid_(fid), writer_(writer), credentials_(credentials) {}

  Task<Result<std::string>> Read(uint64_t offset, uint64_t length, RestoreMode restore_mode, uint64_t* data_version);
  Task<Status> WaitUntilResident();

 private:
  // The state of one call across its attempts.
  struct Progress {
    TimePoint io_deadline = GetNow() + kFileIoTimeout;
    std::optional<TimePoint> restore_deadline;  // Set once the call has met released data.
    Status restore_error;
    uint64_t file_size = kMaxFileSize;         // In the latest layout.
    uint64_t data_version = 0;                 // The same.
    bool has_uncommitted_tail = false;         // Writes from before the call may extend the file.
    std::optional<TimePoint> damage_deadline;  // Set once a chunk was missing or corrupted.
  };

  // Reads from `offset` up to `end`, the end of the file or the end of a layout window, whichever is first.
  Task<Result<std::string>> ReadWindow(uint64_t offset, uint64_t end, RestoreMode restore_mode, Progress& progress);
  Task<Result<std::shared_ptr<const LayoutWindow>>> GetLayout(uint64_t offset, Progress& progress);
  // Each returns OK if the call is to fetch the layout again.
  Task<Status> CommitWrites(Progress& progress);
  // Also returns once the bytes from `offset` to `end`, if there are any, no longer need the restore.
  Task<Status> WaitForRestore(Progress& progress, uint64_t offset = 0, uint64_t end = 0);
  Task<Status> HandleChunkError(Status error, Progress& progress);
  Task<> WaitUntilOverwritten(uint64_t offset, uint64_t end, Future<Status> outcome);

  FileContext& context_;
  RestoreRequester& restores_;
  const Fid fid_;
  FileWriter& writer_;
  const pb::Credentials& credentials_;
  ReadAhead read_ahead_{context_};
};

}  // namespace firn
