#pragma once

#include <sys/types.h>

#include <filesystem>
#include <istream>
#include <memory>
#include <set>
#include <string>

#include "common/function.h"
#include "common/time.h"
#include "io/future.h"
#include "io/task.h"

namespace firn {

// Whether the kernel keeps a dentry whose revalidation fails. Older ones unhash it after any error but ENOMEM and
// EINTR, which detaches the mounts at and below it in all mount namespaces. See journal/kernel-caching.md.
bool KeepsDentryAfterError();

// Visits one process of each mount namespace that /proc shows, with its mountinfo file. Blocks.
void VisitMountNamespaces(FunctionRef<void(pid_t, std::istream&)> visit);

using MountPaths = std::set<std::filesystem::path>;

// The paths from the root of a Firn file system to the mounts on it, from the text of a mountinfo file.
MountPaths ListPathsOfMounts(std::istream& mountinfo);

// The mounts on top of Firn's, in all mount namespaces that /proc shows. It keeps a scan for a second.
class Submounts {
 public:
  // As of a moment ago. Null if they are unknown.
  Task<std::shared_ptr<const MountPaths>> ListPaths();
  // False only if none of these paths has the component `name`.
  Task<bool> MayBeAtOrBelow(std::string name);
  // False if they are unknown. `path` is relative to the root.
  Task<bool> IsAtOrBelow(std::filesystem::path path);
  // Scans again, unless such scans would take over a tenth of the time and the last was under a second ago.
  Task<> RefreshPaths();
  // Drops a scan in which a path has the component `former_name`.
  Task<> RecordMove(std::string former_name);

 private:
  std::shared_ptr<MountPaths> paths_;  // A worker fills it, and then sets `is_scanned_`.
  Future<bool> is_scanned_;
  TimePoint expiry_;
  TimePoint next_refresh_time_;
};

}  // namespace firn
