#pragma once

#include <sys/types.h>

#include "client/client.h"
#include "io/task_scope.h"

namespace firn {

// The kernel sends no request for an O_PATH descriptor or the bind mount of a file, so the shards have no handle for
// them. While a class depends on the uses of files, this searches /proc for both, and reports their files as used.
class PathReferenceReporter {
 public:
  // `device` is that of the mounted file system.
  PathReferenceReporter(Client& client, dev_t device) : client_(client), device_(device) {}

  // Starts a search in the background, unless the last one has begun within `resolution`.
  void StartReportIfDue(Duration resolution);

 private:
  Task<> ReportReferences();

  Client& client_;
  const dev_t device_;
  TimePoint start_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace firn
