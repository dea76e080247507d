#include "fuse/kernel/open_file_search.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

#include <fmt/format.h>

#include "fuse/kernel/working_directories.h"
#include "runtime/kernel.h"

namespace firn {
namespace {

Node FindNodeOnDevice(const std::filesystem::path& link, dev_t device) {
  return GetDevice(link) == device ? GetNodeOfPath(link) : 0;
}

// Visits the links of `process` that lead to the mount `device`, until `visit` returns false.
void VisitLinks(pid_t process, std::string_view directory_name, dev_t device,
                absl::FunctionRef<bool(const std::filesystem::path&, Node)> visit) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/{}", process, directory_name), error);
       entry != end(entry); entry.increment(error)) {
    const Node node = FindNodeOnDevice(entry->path(), device);
    if (node != 0 && !visit(entry->path(), node)) return;
  }
}

UniqueDescriptor SearchLinks(pid_t process, std::string_view directory_name, dev_t device, Fid fid) {
  UniqueDescriptor found_file;
  VisitLinks(process, directory_name, device, [&](const std::filesystem::path& link, Node node) {
    if (node != fid) return true;
    // The process may have replaced the descriptor since the check.
    UniqueDescriptor file(open(link.c_str(), O_PATH | O_CLOEXEC));
    if (file.IsOpen() && FindNodeOnDevice(fmt::format("/proc/thread-self/fd/{}", file.Get()), device) == fid)
      found_file = std::move(file);
    return !found_file.IsOpen();
  });
  return found_file;
}

}  // namespace

std::set<Fid> ListReferencedFids(dev_t device) {
  std::set<Fid> fids;
  for (const pid_t process : GetKernel().ListProcesses()) {
    if (process == getpid()) continue;
    VisitLinks(process, "fd", device, [&](const std::filesystem::path& /*link*/, Node node) {
      if (!NodeTable::IsAlias(node)) fids.insert(node);
      return true;
    });
  }
  return fids;
}

UniqueDescriptor FindOpenFile(dev_t device, Fid fid, pid_t first_thread,
                              absl::FunctionRef<UniqueDescriptor()> open_by_name) {
  const std::vector<pid_t> processes = GetKernel().ListProcesses();
  for (const std::vector<pid_t>& candidates : {std::vector<pid_t>{first_thread}, processes}) {
    for (const char* directory_name : {"fd", "map_files"}) {
      for (const pid_t process : candidates) {
        UniqueDescriptor file = SearchLinks(process, directory_name, device, fid);
        if (!file.IsOpen()) file = open_by_name();
        if (file.IsOpen()) return file;
      }
    }
  }
  errno = ENOENT;
  return UniqueDescriptor();
}

}  // namespace firn
