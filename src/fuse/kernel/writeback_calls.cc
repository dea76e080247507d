#include "fuse/kernel/writeback_calls.h"

#include <fcntl.h>

#include "common/limits.h"
#include "fuse/kernel/node_handle.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

// The mount holds a copy of each request until its commit.
constexpr off_t kWindowSize = 32 * kMiB;

}  // namespace

void WritebackCalls::StartWriteback(Fid fid, uint64_t offset) {
  if (calls_.try_emplace(fid).second) tasks_.Spawn(RunCall(fid, offset));
}

std::optional<Fid> WritebackCalls::FindFile(pid_t raw_thread) const {
  for (const auto& [fid, call] : calls_) {
    if (call.IsThread(raw_thread)) return fid;
  }
  return std::nullopt;
}

// A call that waits for the pages would consume the error of a failed writeback.
Task<> WritebackCalls::RunCall(Fid fid, uint64_t offset) {
  co_await calls_.at(fid).Run([path = mount_point_ / MakeReservedName(fid), offset] {
    const UniqueDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
    return sync_file_range(file.Get(), static_cast<off_t>(offset), kWindowSize, SYNC_FILE_RANGE_WRITE) == 0;
  });
  calls_.erase(fid);
}

}  // namespace firn
