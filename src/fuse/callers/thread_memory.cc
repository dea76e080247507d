#include "fuse/callers/thread_memory.h"

#include <unistd.h>

#include <algorithm>
#include <climits>

#include "runtime/kernel.h"

namespace firn {

std::string ReadPath(pid_t thread, uintptr_t address) { return GetKernel().ReadThreadString(thread, address); }

ThreadBuffer::ThreadBuffer(pid_t thread, uintptr_t address, uint64_t count, bool is_vector)
    : thread_(thread),
      segments_(is_vector ? ReadArray<iovec>(thread, address, std::min<uint64_t>(count, UIO_MAXIOV))
                          : std::vector<iovec>{{std::bit_cast<void*>(address), count}}) {}

uint64_t ThreadBuffer::GetLength() const {
  const uint64_t max_length = INT_MAX - INT_MAX % getpagesize();  // The kernel's MAX_RW_COUNT.
  uint64_t length = 0;
  for (const iovec& segment : segments_) length += std::min<uint64_t>(segment.iov_len, max_length - length);
  return length;
}

std::vector<iovec> ThreadBuffer::GetSegments(uint64_t offset, size_t length, size_t max_length) const {
  std::vector<iovec> parts;
  for (const iovec& segment : segments_) {
    while (length > 0 && offset < segment.iov_len) {
      const size_t part_length = std::min({length, max_length, segment.iov_len - offset});
      parts.push_back({std::bit_cast<void*>(std::bit_cast<uintptr_t>(segment.iov_base) + offset), part_length});
      offset += part_length;
      length -= part_length;
    }
    if (length == 0) return parts;
    offset -= segment.iov_len;
  }
  return {};
}

bool ThreadBuffer::HasBytes(uint64_t offset, std::string_view bytes) const {
  for (const iovec& segment : GetSegments(offset, bytes.size())) {
    const std::string_view part = bytes.substr(0, segment.iov_len);
    const auto address = std::bit_cast<uintptr_t>(segment.iov_base);
    if (!std::ranges::equal(ReadArray<char>(thread_, address, part.size()), part)) return false;
    bytes.remove_prefix(part.size());
  }
  return bytes.empty();
}

}  // namespace firn
