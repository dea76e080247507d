#include "common/lock_ranges.h"

#include <algorithm>

namespace firn {
namespace {

void AddPart(LockRanges& ranges, const pb::FileLock& lock, uint64_t begin, uint64_t end) {
  begin = std::max(begin, lock.begin());
  end = std::min(end, lock.end());
  if (begin >= end || lock.type() == pb::LOCK_NONE) return;
  if (!ranges.empty()) {
    pb::FileLock& last = *ranges.rbegin();
    if (last.end() == begin && last.type() == lock.type()) return last.set_end(end);
  }
  pb::FileLock& part = *ranges.Add() = lock;
  part.set_begin(begin);
  part.set_end(end);
}

}  // namespace

bool AreLocksInConflict(const pb::FileLock& first, const pb::FileLock& second) {
  const auto [weaker_type, stronger_type] = std::minmax({first.type(), second.type()});
  return first.is_flock() == second.is_flock() && first.begin() < second.end() && second.begin() < first.end() &&
         weaker_type != pb::LOCK_NONE && stronger_type == pb::LOCK_EXCLUSIVE;
}

LockRanges ReplaceLockRange(const LockRanges& ranges, const pb::FileLock& lock) {
  LockRanges result;
  for (const pb::FileLock& held : ranges) AddPart(result, held, 0, lock.begin());
  AddPart(result, lock, 0, UINT64_MAX);
  for (const pb::FileLock& held : ranges) AddPart(result, held, lock.end(), UINT64_MAX);
  return result;
}

LockRanges GetLockRange(const LockRanges& ranges, const pb::FileLock& lock) {
  LockRanges result;
  uint64_t offset = lock.begin();
  const auto extend_to = [&](uint64_t end, pb::LockType type) {
    end = std::min(end, lock.end());
    if (end <= offset) return;
    pb::FileLock& part = *result.Add() = lock;
    part.set_type(type);
    part.set_begin(std::exchange(offset, end));
    part.set_end(end);
  };
  for (const pb::FileLock& held : ranges) {
    extend_to(held.begin(), pb::LOCK_NONE);
    extend_to(held.end(), held.type());
  }
  extend_to(lock.end(), pb::LOCK_NONE);
  return result;
}

}  // namespace firn
