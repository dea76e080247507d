#include "cli/mount_table.h"

#include <algorithm>
#include <fstream>

namespace firn {
namespace {

MountTable ReadMountTable() {
  std::ifstream text("/proc/self/mountinfo");
  return ParseMountInfo(text);
}

}  // namespace

const MountTable& GetMountTable() {
  static const MountTable table = ReadMountTable();
  return table;
}

bool IsMounted(const std::filesystem::path& path) {
  return std::ranges::any_of(ReadMountTable(), [&](const auto& mount) { return mount.second.mount_point == path; });
}

bool ResolvesToMount(const std::filesystem::path& path, uint64_t mount_id) {
  const MountTable& table = GetMountTable();
  std::filesystem::path prefix = path;
  uint64_t entered_id = mount_id;
  for (auto mount = table.find(mount_id); mount != table.end(); mount = table.find(mount->second.parent_id)) {
    const auto covers_prefix = [&](const MountTable::value_type& other) {
      return other.second.parent_id == mount->first && other.first != mount->first && other.first != entered_id &&
             RemovePathPrefix(prefix, other.second.mount_point).has_value();
    };
    if (std::ranges::any_of(table, covers_prefix)) return false;
    if (mount->second.parent_id == mount->first) break;
    prefix = mount->second.mount_point;
    entered_id = mount->first;
  }
  return true;
}

std::optional<std::filesystem::path> FindNamespacePath(uint64_t mount_id, const std::string& path) {
  const MountTable& table = GetMountTable();
  const auto find_on_mount = [&](uint64_t id) {
    const std::optional<std::filesystem::path> result = table.at(id).ToNamespacePath("/" + path);
    return result && ResolvesToMount(*result, id) ? result : std::nullopt;
  };
  std::optional<std::filesystem::path> result = find_on_mount(mount_id);
  for (auto mount = table.begin(); !result && mount != table.end(); ++mount) {
    if (mount->second.device == table.at(mount_id).device) result = find_on_mount(mount->first);
  }
  return result;
}

std::vector<std::filesystem::path> ListCoveredPaths(uint64_t mount_id, PathUse use) {
  const MountTable& table = GetMountTable();
  const dev_t device = table.at(mount_id).device;
  std::vector<std::filesystem::path> paths;
  for (const auto& [id, mount] : table) {
    const auto parent = table.find(mount.parent_id);
    if (parent == table.end() || parent->first == id || parent->second.device != device) continue;
    if (parent->first != mount_id && use != PathUse::kRemoval) continue;
    std::optional<std::filesystem::path> path = parent->second.ToFileSystemPath(mount.mount_point);
    if (!path) continue;
    const bool shows_same_files = mount.device == device && mount.root == *path;
    if (shows_same_files && (use == PathUse::kReading || (use == PathUse::kChange && !mount.is_read_only))) {
      std::ranges::move(ListCoveredPaths(id, use), std::back_inserter(paths));
    } else {
      paths.push_back(*std::move(path));
    }
  }
  return paths;
}

}  // namespace firn
