#include "cluster/disk_paths.h"

#include <algorithm>
#include <filesystem>

#include "common/escape.h"

namespace firn {
namespace {

constexpr size_t kMaxPathLength = 1024;

}  // namespace

Status ValidateDiskPath(std::string_view path) {
  const auto refuse = [path](std::string_view reason) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("the disk \"{}\" {}", EscapeName(path), reason));
  };
  if (path.empty() || path.size() > kMaxPathLength) return refuse("must have 1 to 1024 characters");
  if (EscapeName(path) != path) return refuse("must be printable text");
  if (path.find_first_of("*?") != path.npos) return refuse("is a pattern; list each directory");
  if (*std::filesystem::path(NormalizeDiskPath(path)).begin() == "..")
    return refuse("must be absolute, or inside the data directory");
  return {};
}

std::string NormalizeDiskPath(std::string_view path) {
  std::string normal_path = std::filesystem::path(path).lexically_normal();
  if (normal_path.size() > 1 && normal_path.ends_with('/')) normal_path.pop_back();
  return normal_path;
}

std::vector<std::string> ListDiskPaths(const NodeConfig& node) {
  if (node.disks.empty()) return {std::string(kDataDirectoryPath)};
  std::vector<std::string> paths(node.disks.size());
  std::ranges::transform(node.disks, paths.begin(), NormalizeDiskPath);
  return paths;
}

}  // namespace firn
