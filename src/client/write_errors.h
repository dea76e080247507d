#pragma once

#include <utility>

#include "common/result.h"

namespace firn {

// The failures that make a file differ from what the writes of one handle have returned. No write clears them, because
// the kernel drops the error of each request of a system call but the first.
class WriteErrors {
 public:
  // Bytes of a successful write were discarded. Later writes would follow a gap.
  void RecordLoss(const Status& error) { error_ = loss_ = error; }
  // A write has failed, but may still be committed. Its caller may have seen only a short count, so the next write
  // fails too.
  void RecordUnknownOutcome(const Status& error) { error_ = next_write_error_ = error; }
  // Later writes are safe, although earlier ones were missed by another client's read, misordered or dropped.
  void RecordFlushError(const Status& error) { error_ = error; }

  // The error with which a write must fail.
  Status TakeWriteError() {
    const Status error = std::exchange(next_write_error_, Status());
    return loss_.ok() ? error : loss_;
  }
  const Status& GetFlushError() const { return error_; }
  void ClearErrors() { error_ = loss_ = next_write_error_ = Status(); }

  void Transfer(auto& archive) { archive(error_, loss_, next_write_error_); }

 private:
  Status error_;
  Status loss_;
  Status next_write_error_;
};

}  // namespace firn
