#pragma once

#include <algorithm>

#include "common/content_change.h"

// When a read updates a file's atime: the rule of Linux's `relatime`.
namespace firn {

inline bool IsAccessTimeOutdated(const pb::Attributes& file, WallTime now) {
  constexpr WallTime kMaxAge = std::chrono::nanoseconds(std::chrono::hours(24)).count();
  return file.atime() <= std::max({file.mtime(), file.ctime(), now - kMaxAge});
}

// It follows the ctime, which a writer's clock may have put slightly ahead of `now`.
inline WallTime GetNextAccessTime(const pb::Attributes& file, WallTime now) { return GetNextChangeTime(file, now); }

}  // namespace firn
