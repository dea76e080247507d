#pragma once

#include "fuse/mount.h"
#include "fuse/takeover/takeover_socket.h"

namespace firn {

class Handover;

// The process of a running mount, as its successor sees it; see proto/takeover.proto.
struct Predecessor {
  // Has no effect on the mount. Fails if the cluster is out of reach with the configuration in `options`.
  static Task<Result<Predecessor>> Connect(const MountOptions& options, Network& network);

  // Blocks until `handover` has the mount's state and may resume. After a failure, the mount's process goes on, and the
  // objects of `handover` must not be destroyed. It fails if `signal_descriptor` becomes readable.
  Status TakeOver(Handover& handover, int signal_descriptor) const;

  TakeoverSocket socket;
  dev_t device = 0;
  UniqueDescriptor fuse_device;
  uint32_t version = 0;
  std::string init_request;
  uint64_t root_node_id = 0;
};

// The process that serves the mount at the canonical `mount_point`, if that is one of this user.
std::optional<pid_t> FindMountProcess(const std::filesystem::path& mount_point);

// Has that process start `program` as its successor, and waits for the takeover.
Status ReloadMount(const std::filesystem::path& mount_point, const std::filesystem::path& program);

}  // namespace firn
