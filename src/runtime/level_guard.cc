#include "runtime/level_guard.h"

namespace firn {

void LevelGuard::SetWriter(Writer write_level) {
  const std::lock_guard lock(mutex_);
  write_level_ = std::move(write_level);
}

Status LevelGuard::Require(FeatureLevel level) {
  if (level <= required_level_) return {};
  if (level > GetHighestFeatureLevel()) {
    unsupported_level_ = level;
    unsupported_level_.notify_all();
    return CheckOwnProgram();
  }
  const std::lock_guard lock(mutex_);
  if (level <= required_level_) return {};
  if (write_level_) FIRN_RETURN_IF_ERROR(write_level_(level));
  required_level_ = level;
  return {};
}

Status LevelGuard::CheckPeer(FeatureLevel peer_highest_level) const {
  const FeatureLevel level = required_level_;
  if (peer_highest_level >= level) return {};
  return {pb::NOT_SUPPORTED,
          fmt::format("the cluster needs feature level {}, and the older program supports levels up to {}; upgrade it",
                      level, peer_highest_level),
          level};
}

}  // namespace firn
