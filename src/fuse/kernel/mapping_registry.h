#pragma once

#include <sys/types.h>

#include <cstddef>

namespace firn {

class StateArchive;

// Tells the mounts on one machine which of them have a file open with O_RDWR, as a shared, writable mapping requires.
// Such a mount holds an advisory read lock on the byte of /dev/fuse whose offset is its device number. So a query is
// one system call that waits for no mount, and the kernel removes the entry of a mount that dies.
class MappingRegistry {
 public:
  // `device` is that of this mount.
  explicit MappingRegistry(dev_t device);

  // For each handle with O_RDWR. Call AddHandle before the reply to its open.
  void AddHandle();
  void RemoveHandle();

  // Whether any other mount is registered.
  static bool HasOtherMount();
  // Whether `device` is that of another, registered mount. Thread-safe.
  static bool IsOtherMount(dev_t device);

  void Transfer(StateArchive& archive);

 private:
  void SetLock(int type) const;

  const dev_t device_;
  size_t handle_count_ = 0;
};

}  // namespace firn
