#pragma once

#include <linux/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

// fsopen(2), fsconfig(2) and fsmount(2). Before 2.36, glibc has no wrappers for them.
namespace firn {

inline int OpenFileSystemContext(const char* type, unsigned flags) {
  return static_cast<int>(syscall(SYS_fsopen, type, flags));
}

inline int ConfigureFileSystem(int context, unsigned command, const char* key = nullptr, const char* value = nullptr) {
  return static_cast<int>(syscall(SYS_fsconfig, context, command, key, value, 0));
}

inline int CreateDetachedMount(int context, unsigned flags) {
  return static_cast<int>(syscall(SYS_fsmount, context, flags, 0));
}

}  // namespace firn
