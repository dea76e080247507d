#include "fuse/kernel/node_handle.h"

#include <fmt/format.h>

#include "common/limits.h"
#include "runtime/kernel.h"

namespace firn {

UniqueDescriptor OpenNodeOrPath(fuse_ino_t node_id, const std::filesystem::path& path) {
  UniqueDescriptor by_handle(GetKernel().OpenNode(node_id));
  if (by_handle.Get() >= 0 || errno != EPERM) return by_handle;
  UniqueDescriptor by_path(GetKernel().OpenPath(path));
  errno = EPERM;
  return by_path;
}

std::string MakeReservedName(Fid fid) { return fmt::format("{:0{}x}", fid, kMaxNameLength + 1); }

}  // namespace firn
