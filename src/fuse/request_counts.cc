#include "fuse/request_counts.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <string_view>
#include <vector>

#include <absl/strings/str_split.h>

namespace firn {
namespace {

// In the order of fuse_opcode, whose values are part of the kernel's ABI. The last name stands for all higher opcodes.
constexpr char kOpcodeNames[] =
    "OTHER LOOKUP FORGET GETATTR SETATTR READLINK SYMLINK OTHER MKNOD MKDIR UNLINK RMDIR RENAME LINK OPEN READ WRITE "
    "STATFS RELEASE OTHER FSYNC SETXATTR GETXATTR LISTXATTR REMOVEXATTR FLUSH INIT OPENDIR READDIR RELEASEDIR FSYNCDIR "
    "GETLK SETLK SETLKW ACCESS CREATE INTERRUPT BMAP DESTROY IOCTL POLL NOTIFY_REPLY BATCH_FORGET FALLOCATE "
    "READDIRPLUS RENAME2 LSEEK COPY_FILE_RANGE OTHER";

std::array<std::atomic<uint64_t>, std::ranges::count(kOpcodeNames, ' ') + 1> request_counts;

}  // namespace

void CountFuseRequest(uint32_t opcode) {
  request_counts[std::min<size_t>(opcode, request_counts.size() - 1)].fetch_add(1, std::memory_order_relaxed);
}

std::map<std::string, uint64_t> GetFuseRequestCounts() {
  const std::vector<std::string> names = absl::StrSplit(kOpcodeNames, ' ');
  std::map<std::string, uint64_t> counts;
  for (size_t opcode = 0; opcode < request_counts.size(); ++opcode) {
    if (const uint64_t count = request_counts[opcode]; count > 0) counts[names[opcode]] += count;
  }
  return counts;
}

}  // namespace firn
