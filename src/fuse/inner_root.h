#pragma once

#include <filesystem>

#include "common/result.h"
#include "fuse/kernel/fuse_api.h"

// The kernel creates the root inode of a FUSE file system before it knows that the mount supports ACLs. Linux 7.3 then
// never caches that inode's ACL, so each path through it costs a GETXATTR. This mounts a subdirectory of that inode
// instead, as a bind mount would. See journal/path-walks.md.
namespace firn {

// Connects `session` to a new mount on `mount_point`, and serves and stores its INIT request. Returns false, without
// any effect, unless the process has CAP_SYS_ADMIN and the kernel can clone a detached mount. libfuse does not unmount
// the result. `attributes` are those of fsmount(2).
Result<bool> MountInnerRoot(fuse_session* session, const std::filesystem::path& mount_point, unsigned attributes,
                            std::string& init_request);

}  // namespace firn
