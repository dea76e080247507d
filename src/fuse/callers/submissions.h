#pragma once

#include <string_view>
#include <vector>

#include "fuse/callers/thread_status.h"

// What a thread's memory tells about its io_uring and AIO requests. An entry of a submission queue stays there until
// it is reused, so these include completed requests, and may lack a running one.
namespace firn {

struct Submission {
  static constexpr uint64_t kFilePosition = UINT64_MAX;
  static constexpr int kRegisteredFile = -1;  // /proc does not tell which file that is.

  bool is_write = false;
  bool is_vector = false;
  int descriptor = 0;
  uint64_t offset = 0;
  uint64_t address = 0;
  uint64_t count = 0;  // Of bytes, or of the segments of a vector.
  uint32_t flags = 0;  // RWF_ flags.
};

// The reads and writes that may be of `fid`. `call` is that of `thread`. This waits for the lock of the thread's
// address space, which a page fault on this mount may hold, so it must run on a worker.
std::vector<Submission> ReadSubmissions(pid_t thread, const SystemCall& call, Fid fid);

struct WriteRequest {
  pid_t thread = 0;
  Fid fid = 0;
  uint64_t offset = 0;
  std::string_view data;
  bool has_append_mode = false;  // The descriptor has O_APPEND.
  bool may_be_split = false;
};

struct SubmittedWrite {
  bool is_append = false;
  uint64_t length = 0;               // Of an append, whose first part the request is.
  bool has_matching_append = false;  // Only with `has_append_mode`: the buffer of an append has the same data.
};

// The submission whose buffer has the data of `request`. Unset if there is none, or several that differ.
Task<std::optional<SubmittedWrite>> FindSubmittedWrite(WriteRequest request);

}  // namespace firn
