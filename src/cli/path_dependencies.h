#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace firn {

// Finds the paths of `firn rm` whose removal can change what another of its paths names. The others may be removed in
// any order: if one is a directory of another, the other is gone in either order. But a path can also lead through a
// symbolic link, or through a directory that it leaves with `..`.
class PathDependencies {
 public:
  explicit PathDependencies(const std::vector<std::string>& paths);

  // May also be true for an unrelated file. Only names are compared, because several mounts can show one file.
  bool MayAffectOtherPaths(const std::string& path) const;

 private:
  void AddDirectory(const std::filesystem::path& directory, int remaining_link_count);

  std::set<std::filesystem::path> visited_directories_;
  std::set<std::filesystem::path> names_;  // Of those links and directories, and of their ancestors.
};

}  // namespace firn
