#pragma once

#include <algorithm>

#include "common/content_change.h"

// When a read updates a file's atime: the rule of Linux's `relatime`.
namespace firn {

inline constexpr WallTime kMaxAccessTimeAge = std::chrono::nanoseconds(std::chrono::hours(24)).count();

inline bool IsAccessTimeOutdated(const pb::Attributes& file, WallTime now) {
  // No update passes an mtime in the future, and each costs a log entry and a message to each mount that has the file.
  constexpr WallTime kMinAge = std::chrono::nanoseconds(std::chrono::seconds(1)).count();
  const WallTime mtime = file.mtime() > now ? now - kMinAge : file.mtime();
  return file.atime() <= std::max({mtime, file.ctime(), now - kMaxAccessTimeAge});
}

// The file has not been read or written since. Reads for up to a day after an update of the atime leave no trace, also
// if a later change of the inode has made that atime outdated.
inline WallTime GetLatestPossibleUse(const pb::Attributes& file, WallTime now) {
  if (file.atime() <= file.mtime()) return std::min(file.mtime(), now);
  const WallTime end = file.atime() <= file.ctime() ? std::min(file.ctime(), now) : now;
  return file.atime() < end - kMaxAccessTimeAge ? file.atime() + kMaxAccessTimeAge : end;
}

// It follows the ctime, which a writer's clock may have put slightly ahead of `now`.
inline WallTime GetNextAccessTime(const pb::Attributes& file, WallTime now) { return GetNextChangeTime(file, now); }

}  // namespace firn
