#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

// Queries of the host's mounts. All but FindMountPoint read only /proc, so a paused mount process cannot block them.
namespace firn {

// Whether each FUSE mount is read-only, by mount id. statfs would say the same, but it waits for the data nodes.
std::map<uint64_t, bool> ReadFuseMounts();

std::vector<std::string> ListFirnMountPoints();

// Whether `path`, which is canonical, is the mount point of any file system.
bool IsMounted(const std::filesystem::path& path);

// The highest ancestor of `path` on the same device.
std::filesystem::path FindMountPoint(const std::string& path);

}  // namespace firn
