#include "fuse/kernel/working_directories.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>

#include <fmt/core.h>

#include "fuse/kernel/fuse_api.h"
#include "runtime/kernel.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

WorkingDirectories ExamineProcesses(dev_t mount_device, const WorkingDirectories& candidates) {
  WorkingDirectories directories;
  absl::flat_hash_set<pid_t> examined_threads;
  const auto examine_thread = [&](pid_t thread) {
    if (!examined_threads.insert(thread).second) return;
    const std::filesystem::path link = fmt::format("/proc/{}/cwd", thread);
    const Node node = GetDevice(link) == mount_device ? GetNodeOfPath(link) : 0;
    if (!candidates.contains(node) || directories.contains(node)) return;
    std::error_code error;
    directories[node] = {.thread = thread, .is_unhashed = read_symlink(link, error).native().ends_with(" (deleted)")};
  };
  for (const auto& [node, candidate] : candidates) examine_thread(candidate.thread);
  if (directories.size() == candidates.size()) return directories;

  for (const pid_t process : GetKernel().ListProcesses()) examine_thread(process);
  return directories;
}

}  // namespace

dev_t GetDevice(const std::filesystem::path& path) {
  struct statx status = {};
  if (GetKernel().ReadStatus(AT_FDCWD, path, AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, status) != 0) return 0;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// After its header, the file handle of a FUSE inode has the high and the low half of the node id, and the generation.
Node GetNodeOfPath(const std::filesystem::path& path) {
  constexpr size_t kHeaderWordCount = sizeof(file_handle) / sizeof(uint32_t);
  std::array<uint32_t, kHeaderWordCount + 3> words = {3 * sizeof(uint32_t)};
  auto* handle = reinterpret_cast<file_handle*>(words.data());
  if (int mount_id = 0; name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount_id, AT_SYMLINK_FOLLOW) != 0) return 0;
  return ToNode(uint64_t{words[kHeaderWordCount]} << 32 | words[kHeaderWordCount + 1]);
}

Task<WorkingDirectories> FindWorkingDirectories(std::filesystem::path mount_point, WorkingDirectories candidates) {
  return RunBlocking([mount_point = std::move(mount_point), candidates = std::move(candidates)] {
    return ExamineProcesses(GetDevice(mount_point), candidates);
  });
}

// The read waits for an execve of its thread.
Task<absl::flat_hash_set<pid_t>> FindThreadsInChdir(absl::flat_hash_set<pid_t> threads) {
  auto filter_threads = [threads]() mutable {
    absl::erase_if(threads,
                   [](pid_t thread) { return ReadProcFile(thread, "stack").find("chdir") == std::string::npos; });
    return threads;
  };
  co_return (co_await RunBlockingUntil(GetNow() + 100ms, std::move(filter_threads))).value_or(threads);
}

}  // namespace firn
