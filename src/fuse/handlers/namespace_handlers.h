#pragma once

#include "fuse/handlers/directory_follower.h"
#include "fuse/handlers/inode_replier.h"

namespace firn {

// Serves the requests that add names, and those on attributes. The parameters are those of fuse_lowlevel_ops.
class NamespaceHandlers {
 public:
  NamespaceHandlers(Client& client, const NodeTable& nodes, KernelCache& kernel_cache, PageCache& page_cache,
                    DirectoryFollower& follower, InodeReplier& replier)
      : client_(client),
        nodes_(nodes),
        kernel_cache_(kernel_cache),
        page_cache_(page_cache),
        follower_(follower),
        replier_(replier) {}

  Task<> GetAttributes(fuse_req_t handle, Node node, bool has_open_file);
  Task<> SetAttributes(fuse_req_t handle, Node node, struct stat values, int selected_fields, bool has_open_file);
  Task<> CheckAccess(fuse_req_t handle, Node node, int access_bits);
  Task<> ReadSymlink(fuse_req_t handle, Fid fid);
  Task<> GetStatistics(fuse_req_t handle);

  // Creates an inode of any type. `target` is that of a symbolic link.
  Task<> Create(fuse_req_t handle, EntryKey key, mode_t mode, dev_t device, std::string target);
  Task<> Link(fuse_req_t handle, Fid fid, EntryKey key);

 private:
  Client& client_;
  const NodeTable& nodes_;
  KernelCache& kernel_cache_;
  PageCache& page_cache_;
  DirectoryFollower& follower_;
  InodeReplier& replier_;
};

}  // namespace firn
