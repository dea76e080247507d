#pragma once

#include <atomic>
#include <mutex>

#include "common/function.h"
#include "common/versions.h"

namespace firn {

// The feature level that a process requires of its peers and of later programs on its data directory. Any thread may
// use it.
class LevelGuard {
 public:
  using Writer = Function<Status(FeatureLevel)>;

  // From now on, `write_level` makes each higher level durable before it takes effect.
  void SetWriter(Writer write_level);

  FeatureLevel GetRequiredLevel() const { return required_level_; }
  // Does nothing unless `level` is higher than the required one. Otherwise it blocks for the writer.
  Status Require(FeatureLevel level);
  // Fails with NOT_SUPPORTED, whose detail is the required level, if the peer's program is too old.
  Status CheckPeer(FeatureLevel peer_highest_level) const;

  // Fails once Require has been given a level that this program does not support.
  Status CheckOwnProgram() const { return CheckLevelIsSupported(unsupported_level_, "the cluster"); }
  void WaitForUnsupportedLevel() const { unsupported_level_.wait(0); }

 private:
  std::mutex mutex_;  // Orders the calls of write_level_.
  Writer write_level_;
  std::atomic<FeatureLevel> required_level_ = kFirstFeatureLevel;
  std::atomic<FeatureLevel> unsupported_level_ = 0;
};

}  // namespace firn
