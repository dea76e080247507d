#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/local_file.h"

namespace firn {

// Holds references to pages of the page cache, which stay readable after the kernel has removed them from their file.
class PagePipe {
 public:
  // Null if the process cannot get a pipe.
  static std::shared_ptr<PagePipe> Create();
  PagePipe(UniqueDescriptor read_end, size_t slot_count) : read_end_(std::move(read_end)), slot_count_(slot_count) {}

  // Returns false if the pipe is full. Each AppendPage needs a slot.
  bool ReserveSlot() { return reserved_count_++ < slot_count_; }

  // For one thread at a time, which need not share the process's descriptors. Returns the page's position in the result
  // of ReadContent, or nothing if `file` has no cached page at `offset`.
  std::optional<size_t> AppendPage(int file, uint64_t offset, size_t length);
  // What the pages contain now. Must run on a worker. Empty after a failure.
  std::string ReadContent() const;

 private:
  const UniqueDescriptor read_end_;
  const size_t slot_count_;
  size_t reserved_count_ = 0;
  size_t byte_count_ = 0;
};

// Needs Linux 6.5. Unset after a failure.
std::optional<bool> IsPageCached(int file, uint64_t offset);

}  // namespace firn
