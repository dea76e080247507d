#pragma once

#include <linux/aio_abi.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/system_loop.h"

namespace firn {

// Appends to pre-written log files with direct, asynchronous and durable writes. The kernel goes from the write to the
// cache flush without waking this thread, which meanwhile serves its sockets. See journal/short-commit.md.
//
// It belongs to the loop that constructs it, and is that thread's current one until it is destroyed. The kernel may
// block a submission, so that loop must do nothing that a slow disk may not delay.
class LogWriter {
 public:
  LogWriter();
  LogWriter(const LogWriter&) = delete;
  ~LogWriter();

  // Null if this thread has none.
  static LogWriter* GetCurrent();

  // May zero the rest of the last block. Returns no value, and has changed nothing, if the kernel, the file system or
  // the size of `data` needs an ordinary write. `file` identifies the open file at `path`. Calls must not overlap.
  Task<std::optional<Status>> Append(std::shared_ptr<const void> file, const std::string& path, uint64_t offset,
                                     std::string_view data);

 private:
  struct Buffer;

  void OpenFile(const std::string& path);
  bool SubmitWrite(uint64_t offset, uint64_t size);
  Task<int64_t> WaitForResult();

  aio_context_t context_ = 0;
  UniqueDescriptor completion_event_;
  DescriptorWatch watch_;
  Notifier completed_;
  std::unique_ptr<Buffer> buffer_;
  std::weak_ptr<const void> file_;
  UniqueDescriptor direct_;
  uint64_t file_size_ = 0;
  uint64_t end_offset_ = 0;  // Unless it is 0, buffer_ starts with the bytes of its block that precede it.
};

}  // namespace firn
