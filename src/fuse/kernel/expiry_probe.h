#pragma once

#include <linux/fuse.h>

#include <filesystem>

#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/loopback_call.h"

namespace firn {

// Finds out which attributes of a directory the kernel invalidates when one of its dentries expires. It uses a
// directory that exists only in this kernel.
class ExpiryProbe {
 public:
  ExpiryProbe(fuse_session* session, KernelNotifier& notifier, std::filesystem::path mount_point)
      : session_(session), notifier_(notifier), mount_point_(std::move(mount_point)) {}

  // Whether it invalidates all that a change of a name can change, and keeps the permissions.
  Task<bool> KeepsOnlyPermissions();

  // Returns false unless `request` belongs to the probe. Otherwise it is answered.
  bool ServeRequest(const fuse_in_header& request);

 private:
  // Returns 0 if the kernel has `fields` of `path`, or else an errno.
  Task<int> ReadStatus(std::filesystem::path path, unsigned fields);

  fuse_session* const session_;
  KernelNotifier& notifier_;
  const std::filesystem::path mount_point_;
  LoopbackCall call_;
};

}  // namespace firn
