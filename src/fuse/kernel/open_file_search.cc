#include "fuse/kernel/open_file_search.h"

#include <fcntl.h>

#include <filesystem>
#include <vector>

#include <fmt/format.h>

#include "fuse/kernel/working_directories.h"
#include "runtime/kernel.h"

namespace firn {
namespace {

UniqueDescriptor SearchLinks(const std::filesystem::path& directory, dev_t device, Fid fid) {
  const auto is_file = [&](const std::filesystem::path& link) {
    return GetDevice(link) == device && GetNodeOfPath(link) == fid;
  };
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry); entry.increment(error)) {
    if (!is_file(entry->path())) continue;
    // The process may have replaced the descriptor since the check.
    UniqueDescriptor file(open(entry->path().c_str(), O_PATH | O_CLOEXEC));
    if (file.IsOpen() && is_file(fmt::format("/proc/thread-self/fd/{}", file.Get()))) return file;
  }
  return UniqueDescriptor();
}

}  // namespace

UniqueDescriptor FindOpenFile(dev_t device, Fid fid, pid_t first_thread,
                              absl::FunctionRef<UniqueDescriptor()> open_by_name) {
  const std::vector<pid_t> processes = GetKernel().ListProcesses();
  for (const std::vector<pid_t>& candidates : {std::vector<pid_t>{first_thread}, processes}) {
    for (const char* directory_name : {"fd", "map_files"}) {
      for (const pid_t process : candidates) {
        UniqueDescriptor file = SearchLinks(fmt::format("/proc/{}/{}", process, directory_name), device, fid);
        if (!file.IsOpen()) file = open_by_name();
        if (file.IsOpen()) return file;
      }
    }
  }
  errno = ENOENT;
  return UniqueDescriptor();
}

}  // namespace firn
