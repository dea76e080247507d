#pragma once

#include <algorithm>

#include "common/content_change.h"

// When a read updates a file's atime: the rule of Linux's `relatime`.
namespace firn {

inline bool IsAccessTimeOutdated(const pb::Attributes& file, WallTime now) {
  constexpr WallTime kMaxAge = std::chrono::nanoseconds(std::chrono::hours(24)).count();
  // No update passes an mtime in the future, and each costs a log entry and a message to each mount that has the file.
  constexpr WallTime kMinAge = std::chrono::nanoseconds(std::chrono::seconds(1)).count();
  const WallTime mtime = file.mtime() > now ? now - kMinAge : file.mtime();
  return file.atime() <= std::max({mtime, file.ctime(), now - kMaxAge});
}

// It follows the ctime, which a writer's clock may have put slightly ahead of `now`.
inline WallTime GetNextAccessTime(const pb::Attributes& file, WallTime now) { return GetNextChangeTime(file, now); }

}  // namespace firn
