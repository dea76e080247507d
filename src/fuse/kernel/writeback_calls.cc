#include "fuse/kernel/writeback_calls.h"

#include <fcntl.h>

#include <fstream>

#include <fmt/format.h>

#include "common/limits.h"
#include "fuse/kernel/node_handle.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

// The mount holds a copy of each request until its commit.
constexpr off_t kWindowSize = 32 * kMiB;

bool HasFileLease(Fid fid) {
  const std::string inode_field = fmt::format(":{} ", fid);
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    if (line.find(" LEASE ") != std::string::npos && line.find(inode_field) != std::string::npos) return true;
  }
  return false;
}

}  // namespace

void WritebackCalls::StartWriteback(Fid fid, uint64_t offset, bool keeps_leases) {
  if (calls_.try_emplace(fid).second) tasks_.Spawn(RunCall(fid, offset, keeps_leases));
}

std::optional<Fid> WritebackCalls::FindFile(pid_t thread) const {
  for (const auto& [fid, call] : calls_) {
    if (call.IsThread(thread)) return fid;
  }
  return std::nullopt;
}

// A call that waits for the pages would consume the error of a failed writeback.
Task<> WritebackCalls::RunCall(Fid fid, uint64_t offset, bool keeps_leases) {
  co_await calls_.at(fid).Run([path = mount_point_ / MakeReservedName(fid), offset, fid, keeps_leases] {
    if (keeps_leases && HasFileLease(fid)) return true;
    const UniqueDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
    return sync_file_range(file.Get(), static_cast<off_t>(offset), kWindowSize, SYNC_FILE_RANGE_WRITE) == 0;
  });
  calls_.erase(fid);
}

}  // namespace firn
