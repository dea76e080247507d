#pragma once

#include <sys/types.h>

#include <deque>
#include <map>

#include "common/ids.h"
#include "io/task.h"

namespace firn {

// After a short read, io_uring requests the rest. On a direct-I/O handle it does so at the offset of the
// start, for the reason that FilePositionGuard gives. If that request fails, the call returns its earlier count.
class RetryGuard {
 public:
  struct Transfer {
    pid_t thread = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  // `min_full_length` is that of the shortest request after which the same call may continue.
  RetryGuard(Fid fid, uint64_t min_full_length) : fid_(fid), min_full_length_(min_full_length) {}

  // Whether `transfer` is such a retry.
  bool TakeRetry(const Transfer& transfer);
  // Precedes the reply to any other request. `byte_count` is 0 for an error.
  Task<> RecordResult(Transfer transfer, uint64_t byte_count);

 private:
  // A thread's consecutive full requests.
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  struct Retry {
    uint64_t offset = 0;
    uint64_t min_length = 0;  // Of its first request.
    uint64_t max_length = 0;
  };
  static constexpr size_t kMaxRecordCount = 1024;

  Fid fid_;
  uint64_t min_full_length_;
  std::map<pid_t, Range> full_ranges_;
  std::deque<Retry> expected_retries_;
};

}  // namespace firn
