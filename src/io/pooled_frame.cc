#include "io/pooled_frame.h"

#include <array>
#include <cstdint>
#include <new>
#include <utility>

namespace firn {
namespace {

constexpr size_t kSizeStep = 128;
// AddressSanitizer finds the use of a destroyed frame only if the frame is freed.
constexpr size_t kListCount = __has_feature(address_sanitizer) ? 0 : 24;
constexpr uint32_t kMaxListLength = 32;

struct FreeFrame {
  FreeFrame* next;
  uint32_t list_length;
};

// List N has the frames of (N + 1) * kSizeStep bytes.
class FramePool {
 public:
  ~FramePool() {
    for (FreeFrame*& head : heads) {
      while (head != nullptr) ::operator delete(std::exchange(head, head->next));
    }
    max_list_length = 0;
  }

  std::array<FreeFrame*, kListCount> heads = {};
  uint32_t max_list_length = kMaxListLength;
};

thread_local FramePool pool;

size_t GetListIndex(size_t size) { return (size - 1) / kSizeStep; }

}  // namespace

void* PooledFrame::operator new(size_t size) {
  const size_t index = GetListIndex(size);
  if (index >= kListCount) return ::operator new(size);
  FreeFrame*& head = pool.heads[index];
  return head != nullptr ? std::exchange(head, head->next) : ::operator new((index + 1) * kSizeStep);
}

void PooledFrame::operator delete(void* frame, size_t size) {
  const size_t index = GetListIndex(size);
  if (index >= kListCount) return ::operator delete(frame);
  FreeFrame*& head = pool.heads[index];
  const uint32_t list_length = head != nullptr ? head->list_length : 0;
  if (list_length >= pool.max_list_length) return ::operator delete(frame);
  head = new (frame) FreeFrame{head, list_length + 1};
}

}  // namespace firn
