#include "fuse/kernel/mapping_registry.h"

#include <fcntl.h>

#include <cstdint>

#include "runtime/kernel.h"

namespace firn {
namespace {

// A process has one mount. This descriptor belongs to no FUSE connection. A simulation must not share state with the
// machine's mounts, and gets none.
int GetLockDescriptor() {
  if (GetKernel().IsSimulated()) return -1;
  static const int descriptor = open("/dev/fuse", O_RDONLY | O_CLOEXEC);
  return descriptor;
}

struct flock MakeLock(int type, dev_t offset, off_t length) {
  struct flock lock = {};
  lock.l_type = static_cast<int16_t>(type);
  lock.l_start = static_cast<off_t>(offset);
  lock.l_len = length;
  return lock;
}

// Ignores this process's lock. A `length` of 0 has no end.
bool IsLocked(dev_t offset, off_t length) {
  struct flock lock = MakeLock(F_WRLCK, offset, length);
  return fcntl(GetLockDescriptor(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace

// The open happens now, because it could later fail with EMFILE.
MappingRegistry::MappingRegistry(dev_t device) : device_(device) { GetLockDescriptor(); }

void MappingRegistry::AddHandle() {
  if (handle_count_++ == 0) SetLock(F_RDLCK);
}

void MappingRegistry::RemoveHandle() {
  if (--handle_count_ == 0) SetLock(F_UNLCK);
}

bool MappingRegistry::HasOtherMount() { return IsLocked(0, 0); }

bool MappingRegistry::IsOtherMount(dev_t device) { return IsLocked(device, 1); }

void MappingRegistry::SetLock(int type) const {
  const struct flock lock = MakeLock(type, device_, 1);
  fcntl(GetLockDescriptor(), F_OFD_SETLK, &lock);
}

}  // namespace firn
