#include "runtime/timer_queue.h"

#include <utility>

namespace firn {

EventLoop::TimerId TimerQueue::Start(TimePoint deadline, Function<void()> callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index].callback = std::move(callback);
  heap_.emplace_back();
  Sift(heap_.size() - 1, {deadline, next_sequence_++, slot_index});
  return uint64_t{slots_[slot_index].generation} << 32 | slot_index;
}

void TimerQueue::Cancel(EventLoop::TimerId id) {
  const auto slot_index = static_cast<uint32_t>(id);
  if (slot_index < slots_.size() && slots_[slot_index].generation == id >> 32) Remove(slot_index);
}

Function<void()> TimerQueue::Remove(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  const Entry last = heap_.back();
  heap_.pop_back();
  if (slot.heap_index < heap_.size()) Sift(slot.heap_index, last);
  // A slot whose generations are exhausted is retired, so that no id is ever issued twice.
  if (++slot.generation != std::numeric_limits<uint32_t>::max()) free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.callback, nullptr);
}

void TimerQueue::Sift(size_t heap_index, Entry entry) {
  while (heap_index > 0 && entry < heap_[(heap_index - 1) / 2]) {
    Store(heap_index, heap_[(heap_index - 1) / 2]);
    heap_index = (heap_index - 1) / 2;
  }
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); child = 2 * heap_index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (entry < heap_[child]) break;
    Store(heap_index, heap_[child]);
    heap_index = child;
  }
  Store(heap_index, entry);
}

void TimerQueue::Store(size_t heap_index, const Entry& entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].heap_index = heap_index;
}

}  // namespace firn
