#pragma once

#include "io/task_scope.h"

namespace firn {

// Bounds the concurrency of a walk over a tree.
class TaskSlots {
 public:
  // Without a free slot the caller runs the task itself. Waiting for a slot could deadlock, since a directory holds its
  // slot until its descendants have ended.
  Task<> RunConcurrentlyIfPossible(TaskScope& scope, Task<> task) {
    if (used_slot_count_ == kSlotCount) co_return co_await task;
    ++used_slot_count_;
    scope.Spawn(RunAndReleaseSlot(std::move(task)));
  }

 private:
  static constexpr int kSlotCount = 64;

  Task<> RunAndReleaseSlot(Task<> task) {
    co_await task;
    --used_slot_count_;
  }

  int used_slot_count_ = 0;
};

// Cancelling a job destroys the nested tasks recursively, on the thread's stack.
inline constexpr int kMaxWalkDepth = 8192;

// A query can run for hours, so it outlasts a longer outage than a system call.
inline constexpr Duration kJobOutageTimeout = 25s;

}  // namespace firn
