#include "cli/path_dependencies.h"

namespace firn {
namespace {

constexpr int kMaxLinkCount = 40;  // MAXSYMLINKS of the kernel.

std::filesystem::path RemoveTrailingSlashes(const std::filesystem::path& path) {
  return path.has_filename() ? path : path.parent_path();
}

}  // namespace

PathDependencies::PathDependencies(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) AddDirectory(RemoveTrailingSlashes(path).parent_path(), kMaxLinkCount);
}

bool PathDependencies::MayAffectOtherPaths(const std::string& path) const {
  return !names_.empty() && names_.contains(RemoveTrailingSlashes(path).filename());
}

void PathDependencies::AddDirectory(const std::filesystem::path& directory, int remaining_link_count) {
  for (std::filesystem::path prefix = directory; prefix.has_relative_path(); prefix = prefix.parent_path()) {
    if (!visited_directories_.insert(prefix).second) return;
    std::error_code error;
    const std::filesystem::path link_target = std::filesystem::read_symlink(prefix, error);
    if (link_target.empty() && prefix.filename() != "..") continue;
    names_.insert(prefix.filename());
    for (const std::filesystem::path& name : std::filesystem::canonical(prefix.parent_path() / ".", error)) {
      names_.insert(name);
    }
    if (link_target.empty() || remaining_link_count == 0) continue;
    AddDirectory(RemoveTrailingSlashes(prefix.parent_path() / link_target), remaining_link_count - 1);
  }
}

}  // namespace firn
