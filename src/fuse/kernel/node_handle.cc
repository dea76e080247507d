#include "fuse/kernel/node_handle.h"

#include <fcntl.h>

#include <array>
#include <cstring>

#include <fmt/format.h>

#include "common/limits.h"

namespace firn {

UniqueDescriptor OpenNode(fuse_ino_t node_id) {
  constexpr int kHandleType = 0x81;
  const std::array<uint32_t, 3> fields = {static_cast<uint32_t>(node_id >> 32), static_cast<uint32_t>(node_id),
                                          /*generation*/ 0};
  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof fields> buffer = {};
  auto* handle = new (buffer.data()) file_handle{.handle_bytes = sizeof fields, .handle_type = kHandleType};
  std::memcpy(handle->f_handle, fields.data(), sizeof fields);
  return UniqueDescriptor(open_by_handle_at(AT_FDCWD, handle, O_PATH));
}

UniqueDescriptor OpenNodeOrPath(fuse_ino_t node_id, const std::filesystem::path& path) {
  UniqueDescriptor by_handle = OpenNode(node_id);
  if (by_handle.Get() >= 0 || errno != EPERM) return by_handle;
  UniqueDescriptor by_path(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  errno = EPERM;
  return by_path;
}

std::string MakeReservedName(Fid fid) { return fmt::format("{:0{}x}", fid, kMaxNameLength + 1); }

}  // namespace firn
