#pragma once

#include "fuse/handlers/directory_follower.h"
#include "fuse/handlers/mount_context.h"

namespace firn {

// Serves the requests that add names, and those on attributes. The parameters are those of fuse_lowlevel_ops.
class NamespaceHandlers {
 public:
  NamespaceHandlers(MountContext& context, DirectoryFollower& follower)
      : context_(context), client_(context.client), follower_(follower) {}

  Task<> GetAttributes(fuse_req_t handle, Node node, bool has_open_file);
  Task<> SetAttributes(fuse_req_t handle, Node node, struct stat values, int selected_fields, bool has_open_file);
  Task<> CheckAccess(fuse_req_t handle, Node node, int access_bits);
  Task<> ReadSymlink(fuse_req_t handle, Fid fid);
  Task<> GetStatistics(fuse_req_t handle);

  // Creates an inode of any type. `target` is that of a symbolic link.
  Task<> Create(fuse_req_t handle, EntryKey key, mode_t mode, dev_t device, std::string target);
  Task<> Link(fuse_req_t handle, Fid fid, EntryKey key);

 private:
  MountContext& context_;
  Client& client_;
  DirectoryFollower& follower_;
};

}  // namespace firn
