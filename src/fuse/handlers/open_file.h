#pragma once

#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include "client/write_errors.h"
#include "fuse/callers/write_call.h"
#include "fuse/handlers/request.h"
#include "fuse/handlers/writeback_errors.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// An append, or a write(2) to a file with other writers, of which further requests may follow.
struct IncompleteAppend {
  TimePoint request_time;  // Of its latest request.
  bool is_append = false;
  pid_t thread = 0;
  uint64_t next_offset = 0;
  std::optional<WriteCall> call;  // Unset if it is unknown.
  uint64_t remaining_length = 0;  // Of `call`.
};

// A write(2) that the throttle has delayed, and of which further requests follow.
struct ThrottledCall {
  pid_t thread = 0;
  uint64_t next_offset = 0;
  uint64_t end_offset = 0;
};

// The state of one handle of a regular file.
struct OpenFile {
  Fid fid = 0;
  CachedHandle cache;
  bool was_released = false;
  bool is_executed = false;
  WritebackErrors::Descriptor writeback_errors;
  bool has_written = false;
  bool has_unsynced_write = false;  // Without O_DSYNC, since the last fsync.
  // The kernel ends a cached synchronous write with an FSYNC, whose error it returns instead of the count.
  absl::btree_set<pid_t> syncing_threads;
  WriteErrors sync_write_errors;  // The timeouts of those requests, after which the write may still be stored.
  std::optional<IncompleteAppend> append;
  ThrottledCall throttled_call;
  // From this time on, a write that cannot be inspected checks whether another mount has extended the file.
  TimePoint append_check_time;
  std::optional<Future<int>> append_resize;  // For which RestartStaleAppend has restarted the last write.
  bool uses_append_flag = false;
  uint64_t submitted_length = 0;  // Of the append that InspectWrite has just found among the submissions, or 0.
  // The end and the time of the last write, if that was uninspected and the kernel may have split it there.
  std::pair<uint64_t, TimePoint> uninspected_split;

  // Only without `append`.
  void Transfer(auto& archive) {
    archive(fid, cache, was_released, is_executed, writeback_errors.open_number, writeback_errors.synced_number,
            has_written, has_unsynced_write, syncing_threads, sync_write_errors, throttled_call.thread,
            throttled_call.next_offset, throttled_call.end_offset, append_check_time, uses_append_flag,
            uninspected_split);
  }
};

using OpenFileTable = absl::flat_hash_map<FileHandle, OpenFile>;

// For a direct-I/O handle. Fails with INVALID_ARGUMENT for io_uring; see HasIoUringDefect.
inline Task<Status> CheckDirectTransfer(const Request& request) {
  if (!co_await IsInIoUring(request.GetThread())) co_return Status();
  spdlog::warn("thread {} gets EINVAL: on this kernel, io_uring cannot use an uncached descriptor",
               request.GetThread());
  co_return pb::INVALID_ARGUMENT;
}

}  // namespace firn
