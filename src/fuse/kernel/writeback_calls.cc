#include "fuse/kernel/writeback_calls.h"

#include <fcntl.h>

#include <fstream>

#include <absl/cleanup/cleanup.h>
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
  if (written_fids_.insert(fid).second) tasks_.Spawn(RunCall(fid, offset, keeps_leases));
}

std::optional<Fid> WritebackCalls::FindFile(pid_t thread) const {
  for (const auto& [fid, call] : calls_) {
    if (call.IsThread(thread)) return fid;
  }
  return std::nullopt;
}

Task<> WritebackCalls::RunOnFile(Fid fid, bool keeps_leases, Function<void(int descriptor)> call) {
  const auto entry = calls_.emplace(calls_.end(), fid, LoopbackCall());
  const absl::Cleanup end_call = [&] { calls_.erase(entry); };
  co_await entry->second.Run(
      [path = mount_point_ / MakeReservedName(fid), fid, keeps_leases, call = std::move(call)]() mutable {
        if (keeps_leases && HasFileLease(fid)) return true;
        const UniqueDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
        if (file.IsOpen()) call(file.Get());
        return file.IsOpen();
      });
}

// A call that waits for the pages would consume the error of a failed writeback.
Task<> WritebackCalls::RunCall(Fid fid, uint64_t offset, bool keeps_leases) {
  co_await RunOnFile(fid, keeps_leases, [offset](int descriptor) {
    sync_file_range(descriptor, static_cast<off_t>(offset), kWindowSize, SYNC_FILE_RANGE_WRITE);
  });
  written_fids_.erase(fid);
}

}  // namespace firn
