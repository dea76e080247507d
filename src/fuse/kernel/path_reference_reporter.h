#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <set>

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
  // The id and the mount point of a bind mount. Its path in the file system changes with a rename.
  using MountKey = std::pair<uint64_t, std::filesystem::path>;
  struct References {
    std::set<Fid> fids;
    std::map<MountKey, std::filesystem::path> mount_roots;
  };

  static References SearchProcesses(dev_t device);
  Task<> ReportReferences();
  Task<> ResolveMounts(References& references);

  Client& client_;
  const dev_t device_;
  std::map<MountKey, Fid> mounted_fids_;
  TimePoint start_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace firn
