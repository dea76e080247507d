#include "cli/target_directory.h"

#include <sys/stat.h>

#include "cli/mount_table.h"

namespace firn {
namespace {

// A directory that the caller may search but not read cannot be opened for an ioctl. Then this opens the nearest
// readable ancestor, and `subdirectory` gets the rest of the path.
Result<MountDirectory> OpenDirectoryOrAncestor(const std::string& path, std::string& subdirectory) {
  Result<MountDirectory> directory = OpenMountDirectory(path);
  if (directory.code() != pb::ACCESS_DENIED) return directory;
  std::error_code error;
  const std::filesystem::path canonical = std::filesystem::canonical(path, error);
  struct stat attributes{};
  if (error || stat(canonical.c_str(), &attributes) != 0) return directory;
  for (std::filesystem::path ancestor = canonical; ancestor.has_relative_path();) {
    ancestor = ancestor.parent_path();
    Result<MountDirectory> opened = OpenMountDirectory(ancestor);
    if (opened.code() == pb::ACCESS_DENIED) continue;
    if (!opened.ok() || opened->device != attributes.st_dev) break;
    subdirectory = canonical.lexically_relative(ancestor);
    return opened;
  }
  return directory;
}

// Any directory of a deleted file's path may be gone, or may have been replaced. So this opens the highest readable
// directory of the path's mount, and `subdirectory` gets the rest of the path.
Result<MountDirectory> OpenHighestDirectory(const std::string& path, std::string& subdirectory) {
  std::error_code error;
  std::filesystem::path canonical = std::filesystem::absolute(path, error);
  if (error) {
    // A working directory on a dead mount loses its path, and getcwd then fails as for a deleted one.
    if (Result<MountDirectory> current = OpenMountDirectory("."); current.code() == pb::UNAVAILABLE) return current;
    return MakeSystemError(error.value());
  }
  canonical = std::filesystem::weakly_canonical(canonical, error);
  if (error) return MakeSystemError(error.value());
  Result<MountDirectory> directory = pb::NOT_FOUND;
  for (std::filesystem::path ancestor = canonical;; ancestor = ancestor.parent_path()) {
    Result<MountDirectory> opened = OpenMountDirectory(ancestor);
    if (opened.code() == pb::NOT_SUPPORTED) return directory.ok() ? std::move(directory) : std::move(opened);
    if (opened.ok() && directory.ok() && opened->mount_id != directory->mount_id) return directory;
    if (opened.ok()) subdirectory = ancestor == canonical ? "" : canonical.lexically_relative(ancestor);
    if (opened.ok() || !directory.ok()) directory = std::move(opened);
    if (!ancestor.has_relative_path()) return directory;
  }
}

PathUse GetPathUse(const pb::FileJobOptions& job) {
  if (job.has_remove()) return PathUse::kRemoval;
  const bool is_change = (job.has_undelete() && !job.undelete().is_listing()) ||
                         (job.has_hsm() && job.hsm() != pb::HSM_RESTORE && job.hsm() != pb::HSM_UNPIN);
  return is_change ? PathUse::kChange : PathUse::kReading;
}

// The mount's process walks the file system itself, so it would reach the files that other mounts hide from the caller.
Status FindMountPoints(TargetDirectory& directory, PathUse use) {
  const uint64_t mount_id = directory.opened.mount_id;
  const std::vector<std::filesystem::path> covered_paths = ListCoveredPaths(mount_id, use);
  if (covered_paths.empty()) return {};
  const Result<std::filesystem::path> namespace_path = directory.opened.ReadPath();
  FIRN_RETURN_IF_ERROR(namespace_path);
  const std::optional<std::filesystem::path> opened = GetMountTable().at(mount_id).ToFileSystemPath(*namespace_path);
  if (!opened) return {pb::UNAVAILABLE, "The mount has moved"};
  std::filesystem::path path = *opened;
  if (!directory.subdirectory.empty()) {
    path /= directory.subdirectory;
    for (const std::filesystem::path& covered : ListCoveredPaths(mount_id, std::min(use, PathUse::kChange))) {
      // The path leads onto a mount of which the caller can open no directory.
      if (RemovePathPrefix(path, covered) && !RemovePathPrefix(*opened, covered)) return pb::ACCESS_DENIED;
    }
  }
  for (const std::filesystem::path& covered : covered_paths) {
    std::optional<std::filesystem::path> rest = RemovePathPrefix(covered, path);
    if (rest && !rest->empty()) directory.mount_points.push_back(*std::move(rest));
  }
  return {};
}

}  // namespace

std::vector<std::string> TargetDirectory::ListMountPoints(const std::string& name) const {
  std::vector<std::string> paths;
  for (const std::filesystem::path& mount_point : mount_points) {
    if (const auto rest = RemovePathPrefix(mount_point, name)) paths.push_back(*rest);
  }
  return paths;
}

Result<TargetDirectory> OpenTargetDirectory(const std::string& path, const pb::FileJobOptions& job) {
  std::string subdirectory;
  Result<MountDirectory> opened =
      (job.has_undelete() ? OpenHighestDirectory : OpenDirectoryOrAncestor)(path, subdirectory);
  FIRN_RETURN_IF_ERROR(opened);
  TargetDirectory directory{.opened = *std::move(opened), .subdirectory = std::move(subdirectory)};
  FIRN_RETURN_IF_ERROR(FindMountPoints(directory, GetPathUse(job)));
  directory.is_refused_as_read_only = directory.opened.is_read_only && GetPathUse(job) != PathUse::kReading;
  return directory;
}

}  // namespace firn
