#pragma once

#include <istream>
#include <memory>
#include <string>

#include <absl/container/flat_hash_set.h>

#include "common/time.h"
#include "io/future.h"
#include "io/task.h"

namespace firn {

// Whether the kernel keeps a dentry whose revalidation fails. Older ones unhash it after any error but ENOMEM and
// EINTR, which detaches the mounts at and below it in all mount namespaces. See journal/kernel-caching.md.
bool KeepsDentryAfterError();

// The names on the paths from the root of a Firn file system to the mounts on it, from the text of a mountinfo file.
absl::flat_hash_set<std::string> ListNamesAboveMounts(std::istream& mountinfo);

// The mounts on top of Firn's, in all mount namespaces that /proc shows.
class Submounts {
 public:
  // False only if no path to such a mount had the component `name` a moment ago. Reads /proc at most once a second.
  Task<bool> MayBeAtOrBelow(std::string name);

 private:
  using Names = absl::flat_hash_set<std::string>;

  std::shared_ptr<Names> names_;  // A worker fills it, and then sets `is_scanned_`.
  Future<bool> is_scanned_;
  TimePoint expiry_;
};

}  // namespace firn
