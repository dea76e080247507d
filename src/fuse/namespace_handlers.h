#pragma once

#include "fuse/mount_context.h"

namespace firn {

// Serves the requests on names and attributes. The parameters are those of fuse_lowlevel_ops.
class NamespaceHandlers {
 public:
  explicit NamespaceHandlers(MountContext& context) : context_(context), client_(context.client) {}

  Task<> Lookup(fuse_req_t handle, Fid parent, std::string name);
  Task<> GetAttributes(fuse_req_t handle, Fid fid, bool has_open_file);
  Task<> SetAttributes(fuse_req_t handle, Fid fid, struct stat values, int selected_fields, bool has_open_file);
  Task<> CheckAccess(fuse_req_t handle, Fid fid, int access_bits);
  Task<> ReadSymlink(fuse_req_t handle, Fid fid);
  Task<> GetStatistics(fuse_req_t handle);

  // Creates an inode of any type. `target` is that of a symbolic link.
  Task<> Create(fuse_req_t handle, Fid parent, std::string name, mode_t mode, dev_t device, std::string target);
  Task<> Link(fuse_req_t handle, Fid fid, Fid parent, std::string name);
  Task<> Remove(fuse_req_t handle, KernelCache::EntryKey key, bool is_directory);
  Task<> Rename(fuse_req_t handle, KernelCache::EntryKey source, KernelCache::EntryKey target, unsigned flags);

 private:
  // Restricts a removal of `key` to the inode that the kernel has seen there. If it returns false, it has replied.
  bool ExpectSeenInode(Request& request, const KernelCache::EntryKey& key);
  Task<> ReplyToRemoval(Request& request, const KernelCache::EntryKey& key, Status status);
  Task<> PrepareDentryMove(KernelCache::EntryKey old_name, Fid directory, Duration timeout);

  MountContext& context_;
  Client& client_;
  TimePoint rename_lock_release_time_;  // kNoDeadline while a rename between directories is running.
};

}  // namespace firn
