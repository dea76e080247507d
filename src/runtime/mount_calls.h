#pragma once

#include <fcntl.h>
#include <linux/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

// fsopen(2), fsconfig(2), fsmount(2), open_tree(2) and move_mount(2). Before 2.36, glibc has no wrappers for them.
namespace firn {

inline int OpenFileSystemContext(const char* type, unsigned flags) {
  return static_cast<int>(syscall(SYS_fsopen, type, flags));
}

inline int ConfigureFileSystem(int context, unsigned command, const char* key = nullptr, const char* value = nullptr) {
  return static_cast<int>(syscall(SYS_fsconfig, context, command, key, value, 0));
}

inline int CreateDetachedMount(int context, unsigned flags, unsigned attributes = 0) {
  return static_cast<int>(syscall(SYS_fsmount, context, flags, attributes));
}

// A detached bind mount of `name` in `directory`, or of `directory` if that is empty.
inline int CloneMount(int directory, const char* name) {
  return static_cast<int>(syscall(SYS_open_tree, directory, name, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH));
}

inline int AttachMount(int mount, const char* path) {
  return static_cast<int>(syscall(SYS_move_mount, mount, "", AT_FDCWD, path, MOVE_MOUNT_F_EMPTY_PATH));
}

}  // namespace firn
