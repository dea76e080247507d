#pragma once

#include <sys/uio.h>

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/time.h"

// Reads of a caller's memory. They wait for the lock of its address space, which a page fault on this mount may hold,
// so they must run on a worker.
namespace firn {

inline constexpr Duration kMemoryReadTimeout = 1s;

// Empty unless all `count` elements are readable.
template <typename T>
std::vector<T> ReadArray(pid_t thread, uintptr_t address, size_t count) {
  std::vector<T> elements(count);
  const iovec local = {elements.data(), count * sizeof(T)};
  const iovec remote = {std::bit_cast<void*>(address), local.iov_len};
  if (std::cmp_not_equal(process_vm_readv(thread, &local, 1, &remote, 1, 0), local.iov_len)) return {};
  return elements;
}

// The string at `address`, up to PATH_MAX bytes. Empty if it is unreadable.
std::string ReadPath(pid_t thread, uintptr_t address);

// The buffer of a read or write.
class ThreadBuffer {
 public:
  // With `is_vector`, `address` is that of `count` segments. The buffer is empty if those are unreadable.
  ThreadBuffer(pid_t thread, uintptr_t address, uint64_t count, bool is_vector);

  // As far as one call transfers it.
  uint64_t GetLength() const;
  // The memory of `length` bytes from `offset`, in parts of up to `max_length`. Empty if the buffer ends earlier.
  std::vector<iovec> GetSegments(uint64_t offset, size_t length, size_t max_length = SIZE_MAX) const;
  bool HasBytes(uint64_t offset, std::string_view bytes) const;

 private:
  pid_t thread_;
  std::vector<iovec> segments_;
};

}  // namespace firn
