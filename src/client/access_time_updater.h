#pragma once

#include <memory>
#include <optional>

#include "client/file_context.h"

namespace firn {

struct ClientFile;

// Updates the atime of one open file. See journal/access-times.md.
class AccessTimeUpdater {
 public:
  AccessTimeUpdater(FileContext& context, TaskScope& tasks, ClientFile& file)
      : context_(context), tasks_(tasks), file_(file) {}

  // The cached atime, if a lease covers it and a read would update it.
  std::optional<WallTime> FindOutdatedTime() const;
  // For an open that has got `atime`. With `was_outdated`, its request has updated that.
  void RecordOpen(WallTime atime, bool was_outdated);
  void RecordRead();

 private:
  void RecordTime(WallTime atime);
  static Task<> SendAccess(FileContext& context, Fid fid, std::weak_ptr<ClientFile> file);

  FileContext& context_;
  TaskScope& tasks_;
  ClientFile& file_;
  // By this host's clock an atime can be outdated that the shard keeps. This one is not sent before next_update_time_.
  WallTime recorded_atime_ = 0;
  TimePoint next_update_time_;
};

}  // namespace firn
