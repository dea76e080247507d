#include "cli/mount_table.h"

#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <memory>

#include <absl/strings/str_split.h>

namespace firn {
namespace {

constexpr size_t kMountOptionsField = 5;

struct MountEntry {
  std::string mount_point;
  std::string type;
};

std::vector<MountEntry> ReadMountEntries() {
  std::vector<MountEntry> entries;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"), endmntent);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only the command's main thread calls this.
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    entries.push_back({entry->mnt_dir, entry->mnt_type});
  }
  return entries;
}

}  // namespace

std::map<uint64_t, bool> ReadFuseMounts() {
  std::map<uint64_t, bool> mounts;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    if (line.find(" - fuse") == std::string::npos) continue;
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    mounts[std::stoull(fields.front())] = fields.at(kMountOptionsField).starts_with("ro");
  }
  return mounts;
}

std::vector<std::string> ListFirnMountPoints() {
  std::vector<std::string> mount_points;
  for (MountEntry& entry : ReadMountEntries()) {
    if (entry.type == "fuse.firn") mount_points.push_back(std::move(entry.mount_point));
  }
  return mount_points;
}

bool IsMounted(const std::filesystem::path& path) {
  return std::ranges::count(ReadMountEntries(), path.native(), &MountEntry::mount_point) != 0;
}

std::filesystem::path FindMountPoint(const std::string& path) {
  const auto get_device = [](const std::filesystem::path& directory) {
    struct stat status = {};
    return stat(directory.c_str(), &status) == 0 ? status.st_dev : dev_t{0};
  };
  std::error_code error;
  std::filesystem::path directory = std::filesystem::canonical(path, error);
  while (directory.has_relative_path() && get_device(directory.parent_path()) == get_device(directory)) {
    directory = directory.parent_path();
  }
  return directory;
}

}  // namespace firn
