#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/control_client.h"

namespace firn {

// The directory of some paths of a file command, as the mount is to resolve it.
struct TargetDirectory {
  // The mount points at and below the entry `name`, relative to it. An empty name stands for the directory.
  std::vector<std::string> ListMountPoints(const std::string& name) const;

  MountDirectory opened;
  std::string subdirectory;                         // The rest of the path, if `opened` is an ancestor.
  std::vector<std::filesystem::path> mount_points;  // Those below the directory, relative to it.
  bool is_refused_as_read_only = false;             // The job would change files on a read-only mount.
};

// Error messages do not name `path`.
Result<TargetDirectory> OpenTargetDirectory(const std::string& path, const pb::FileJobOptions& job);

}  // namespace firn
