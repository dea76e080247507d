#pragma once

#include "fuse/handlers/directory_follower.h"
#include "fuse/handlers/directory_stream.h"
#include "fuse/handlers/inode_replier.h"
#include "fuse/handlers/ioctl_handler.h"

namespace firn {

// Serves the requests on open directories. The parameters are those of fuse_lowlevel_ops.
class DirectoryHandlers {
 public:
  // Which entries of a reply come with their attributes.
  enum class ReadMode {
    kNames,        // None: the request is READDIR.
    kWalkedFiles,  // The regular files, if the thread is about to stat them. See journal/ordinary-programs.md.
    kAll,
  };

  // `ioctl_handler` may be null.
  DirectoryHandlers(Client& client, const NodeTable& nodes, DirectoryFollower& follower, InodeReplier& replier,
                    IoctlHandler* ioctl_handler)
      : client_(client), nodes_(nodes), follower_(follower), replier_(replier), ioctl_handler_(ioctl_handler) {}

  Task<> Open(fuse_req_t handle, Node node, fuse_file_info info);
  Task<> Read(fuse_req_t handle, Node node, uint64_t directory, uint64_t offset, size_t max_size, ReadMode mode);
  Task<> Release(fuse_req_t handle, Node node, uint64_t directory);
  // `ioctl` lacks only its caller.
  Task<> ServeIoctl(fuse_req_t handle, IoctlRequest ioctl, bool is_directory);

  void Transfer(StateArchive& archive);

 private:
  void IdentifyCaller(const Request& request, IoctlRequest& ioctl);
  // For READDIRPLUS. Returns the entry's size, which exceeds that of `buffer` if it does not fit.
  size_t AddPlusEntry(Request& request, Node parent, const DirectoryPage::Entry& entry, uint64_t next_offset,
                      std::span<char> buffer, bool include_attributes);

  Client& client_;
  const NodeTable& nodes_;
  DirectoryFollower& follower_;
  InodeReplier& replier_;
  IoctlHandler* ioctl_handler_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<DirectoryStream>> streams_;
  uint64_t last_handle_ = 0;
};

}  // namespace firn
