#pragma once

#include <cstdint>
#include <string>

#include "common/ids.h"
#include "common/result.h"
#include "io/task.h"

namespace firn {

struct IoctlRequest {
  pb::Credentials caller;  // With the supplementary groups.
  Fid fid = 0;             // The directory on which the ioctl was called.
  uint64_t handle = 0;     // Identifies the open directory. Never reused.
  uint32_t command = 0;
  std::string input;  // The kernel takes both sizes from `command`.
  size_t max_output_size = 0;
};

// Serves ioctls on the directories of a mount. Runs on the mount's event loop, and holds no kernel lock. Changes made
// through the Client have left this mount's kernel caches when the Client's call returns.
class IoctlHandler {
 public:
  virtual ~IoctlHandler() = default;

  // For any other command the mount answers ENOTTY.
  virtual bool IsKnownCommand(uint32_t command) const = 0;

  // Returns the output, or an error that the caller sees as its errno. If a signal interrupts the caller, the mount
  // destroys the task and answers EINTR.
  virtual Task<Result<std::string>> HandleIoctl(IoctlRequest request) = 0;

  // The last descriptor of the open directory was closed, for example because its process ended.
  virtual void ReleaseHandle(uint64_t /*handle*/) {}
};

}  // namespace firn
