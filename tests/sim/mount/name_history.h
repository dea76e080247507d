#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "common/time.h"

namespace firn::sim {

// The names that the callers compete for. Each is absent, a file or an empty directory.
inline constexpr auto kContestedPaths = std::to_array<const char*>({"a/x", "a/y", "b/x", "a/z", "b/y"});

struct NameCall {
  enum class Kind { kStat, kCreate, kMakeDirectory, kUnlink, kRemoveDirectory, kRename, kRenameNoReplace };

  std::string Describe() const;
  // With the times and the result.
  std::string ToString() const;

  Kind kind = Kind::kStat;
  size_t path = 0;  // These index kContestedPaths.
  size_t target = 0;
  int thread = 0;
  TimePoint start_time;
  TimePoint end_time;
  int error_number = 0;
  uint64_t inode = 0;  // That a stat has found, or a creation has made.
};

// Reports a violation unless some order of the calls, each between its start and its end, gives their results on a
// local disk. A call with ETIMEDOUT may or may not take effect, and one with EAGAIN does not. Each thread has a list.
void CheckNameHistory(const std::deque<std::vector<NameCall>>& calls_by_thread);

}  // namespace firn::sim
