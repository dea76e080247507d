#pragma once

#include <cstdint>
#include <vector>

#include "io/event_loop.h"

namespace firn {

// Timers in a binary heap whose entries know their position, so that starting and cancelling allocate nothing.
// Timers with equal deadlines fire in the order of their start.
class TimerQueue {
 public:
  EventLoop::TimerId Start(TimePoint deadline, Function<void()> callback);
  void Cancel(EventLoop::TimerId id);

  size_t GetSize() const { return heap_.size(); }
  TimePoint GetNextDeadline() const { return heap_.empty() ? kNoDeadline : heap_.front().deadline; }

  // Removes the earliest timer and returns its callback. The queue must not be empty.
  Function<void()> TakeNext() { return Remove(heap_.front().slot_index); }

 private:
  struct Slot {
    Function<void()> callback;
    uint32_t generation = 1;  // Distinguishes the ids of successive timers in this slot.
    uint32_t heap_index = 0;
  };
  struct Entry {
    TimePoint deadline;
    uint64_t sequence;
    uint32_t slot_index;

    auto operator<=>(const Entry&) const = default;
  };

  Function<void()> Remove(uint32_t slot_index);
  // Stores `entry` at its sorted position, starting from the vacant `heap_index`.
  void Sift(size_t heap_index, Entry entry);
  void Store(size_t heap_index, const Entry& entry);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::vector<Entry> heap_;
  uint64_t next_sequence_ = 0;
};

}  // namespace firn
