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

constexpr size_t kOpcodeCount = std::ranges::count(kOpcodeNames, ' ') + 1;
constexpr std::array kServerNames = {"handler", "cache", "reader"};

std::array<std::array<std::atomic<uint64_t>, kOpcodeCount>, kServerNames.size()> request_counts;

}  // namespace

void CountFuseRequest(uint32_t opcode, RequestServer server) {
  request_counts[static_cast<size_t>(server)][std::min<size_t>(opcode, kOpcodeCount - 1)].fetch_add(
      1, std::memory_order_relaxed);
}

std::map<std::pair<std::string, std::string>, uint64_t> GetFuseRequestCounts() {
  const std::vector<std::string> names = absl::StrSplit(kOpcodeNames, ' ');
  std::map<std::pair<std::string, std::string>, uint64_t> counts;
  for (size_t server = 0; server < kServerNames.size(); ++server) {
    for (size_t opcode = 0; opcode < kOpcodeCount; ++opcode) {
      if (const uint64_t count = request_counts[server][opcode]; count > 0)
        counts[{names[opcode], kServerNames[server]}] += count;
    }
  }
  return counts;
}

}  // namespace firn
