// The main job's operations and their shares.
#pragma once

#include <array>
#include <cstdint>
#include <random>
#include <string_view>

#include "dataset.h"

namespace firn::campaign {

enum Operation : uint8_t { kStat, kCreate, kRename, kUnlink };
inline constexpr std::array<std::string_view, 4> kOperationNames{"stat", "create", "rename", "unlink"};

// Shares of all operations; the remaining 12% are unlinks. Creates balance unlinks and replacing renames.
inline constexpr double kStatShare = 0.60;
inline constexpr double kCreateShare = 0.14;
inline constexpr double kRenameShare = 0.14;

inline constexpr double kAbsentStatShare = 0.1;
inline constexpr double kReplacingRenameShare = 1.0 / 7;
inline constexpr double kDatasetTargetShare = 0.3;

// The share of the dataset that the load removes, evenly over the measurement. Without a limit a fast file system
// would shorten its own restore.
inline constexpr double kDatasetRemovalShare = 0.05;

inline bool DrawWithProbability(double probability, Random& random) {
  return std::bernoulli_distribution(probability)(random);
}

inline Operation DrawOperation(Random& random) {
  const double point = std::uniform_real_distribution<double>()(random);
  if (point < kStatShare) return kStat;
  if (point < kStatShare + kCreateShare) return kCreate;
  return point < kStatShare + kCreateShare + kRenameShare ? kRename : kUnlink;
}

}  // namespace firn::campaign
