#pragma once

#include <optional>

#include "fuse/handlers/mapped_page_writer.h"
#include "fuse/handlers/request.h"
#include "fuse/kernel/kernel_cache.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// Serves file locks, extended attributes and holes. The parameters are those of fuse_lowlevel_ops.
class PosixHandlers {
 public:
  PosixHandlers(Client& client, NodeTable& nodes, KernelCache& kernel_cache, PageCache& page_cache,
                MappedPageWriter& mapped_pages)
      : client_(client),
        nodes_(nodes),
        kernel_cache_(kernel_cache),
        page_cache_(page_cache),
        mapped_pages_(mapped_pages) {}

  Task<> TestLock(fuse_req_t handle, Fid fid, FileHandle file, pb::FileLock lock);
  Task<> SetLock(fuse_req_t handle, Fid fid, FileHandle file, pb::FileLock lock, bool should_wait);

  // A `max_size` of 0 asks for the size of the reply.
  Task<> GetXattr(fuse_req_t handle, Node node, std::string name, size_t max_size);
  Task<> ListXattrs(fuse_req_t handle, Node node, size_t max_size);
  // Removes the attribute if `value` is unset.
  Task<> SetXattr(fuse_req_t handle, Node node, std::string name, std::optional<std::string> value, int flags);

  Task<> Seek(fuse_req_t handle, Fid fid, FileHandle file, off_t offset, int whence);
  Task<> Allocate(fuse_req_t handle, Fid fid, FileHandle file, int mode, uint64_t offset, uint64_t length);

 private:
  Task<> EndEarlierOwner(pid_t thread, FileHandle file, pb::FileLock lock);
  Task<Result<LockResult>> ChangeLock(Fid fid, FileHandle file, pb::FileLock lock, bool will_wait, bool is_mapped,
                                      LockCanceller& canceller);
  // The result of `change` on a directory or a special file that has lost its name during the call. The value is not
  // kept, so a later read gives STALE. So does this function if the result depends on the inode's other attributes.
  Status ChangeRemovedInode(Node node, const pb::SetXattr& change);

  Client& client_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  PageCache& page_cache_;
  MappedPageWriter& mapped_pages_;
};

pb::FileLock ConvertRecordLock(const fuse_file_info& info, const struct flock& lock);
pb::FileLock ConvertFlock(fuse_req_t request, const fuse_file_info& info, int operation);

}  // namespace firn
