#include "runtime/mount_info.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <vector>

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

namespace firn {
namespace {

// The kernel writes spaces, tabs, newlines and backslashes as octal escapes.
std::string UnescapePath(const std::string& field) {
  std::string path;
  absl::CUnescape(field, &path);
  return path;
}

std::optional<std::filesystem::path> ReplacePathPrefix(const std::filesystem::path& path,
                                                       const std::filesystem::path& old_prefix,
                                                       const std::filesystem::path& new_prefix) {
  const std::optional<std::filesystem::path> rest = RemovePathPrefix(path, old_prefix);
  if (!rest) return std::nullopt;
  return rest->empty() ? new_prefix : new_prefix / *rest;
}

}  // namespace

std::optional<std::filesystem::path> MountInfo::ToFileSystemPath(const std::filesystem::path& path) const {
  return ReplacePathPrefix(path, mount_point, root);
}

std::optional<std::filesystem::path> MountInfo::ToNamespacePath(const std::filesystem::path& path) const {
  return ReplacePathPrefix(path, root, mount_point);
}

MountTable ParseMountInfo(std::istream& text) {
  enum Field { kId, kParentId, kDevice, kRoot, kMountPoint, kOptions, kFirstOptionalField };
  enum FieldAfterSeparator { kType = 1, kSource, kSuperblockOptions };
  MountTable table;
  for (std::string line; std::getline(text, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() <= kFirstOptionalField) continue;
    const auto separator = std::find(fields.begin() + kFirstOptionalField, fields.end(), "-");
    if (fields.end() - separator <= kSuperblockOptions) continue;
    const std::pair<std::string, std::string> device = absl::StrSplit(fields[kDevice], ':');
    MountInfo& mount = table[std::stoull(fields[kId])] = {
        .parent_id = std::stoull(fields[kParentId]),
        .device = makedev(std::stoul(device.first), std::stoul(device.second)),
        .root = UnescapePath(fields[kRoot]),
        .mount_point = UnescapePath(fields[kMountPoint]),
        .type = separator[kType],
        .is_read_only = fields[kOptions].starts_with("ro") || separator[kSuperblockOptions].starts_with("ro")};
    if (mount.IsFirn())
      mount.root = ReplacePathPrefix(mount.root, std::filesystem::path("/") / kInnerRootName, "/").value_or(mount.root);
  }
  return table;
}

std::optional<std::filesystem::path> RemovePathPrefix(const std::filesystem::path& path,
                                                      const std::filesystem::path& directory) {
  const auto [directory_end, rest] = std::ranges::mismatch(directory, path);
  if (directory_end != directory.end()) return std::nullopt;
  std::filesystem::path result;
  for (auto name = rest; name != path.end(); ++name) result /= *name;
  return result;
}

}  // namespace firn
