#include "population.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <set>

#include "file_io.h"
#include "identity.h"
#include "parallel.h"

namespace firn::campaign {
namespace {

constexpr size_t kEvenScratchFilesPerDirectory = 6;
constexpr size_t kSkewedScratchFilesPerDirectory = 4;

Status CreateFiles(std::vector<File> files, Model& model, const MountSet& mounts) {
  return RunInParallel(files.size(), [&](size_t index) -> Status {
    File& file = files[index];
    const Mount mount = mounts.GetMount(index);
    const std::string path = model.GetPath(file);
    if (const int error_number = CreateFile(mount, path, file)) return MakeErrnoStatus(error_number, "create " + path);
    struct stat attributes{};
    if (fstatat(mount.descriptor, path.c_str(), &attributes, 0) != 0) return MakeErrnoStatus(errno, "stat " + path);
    file.inode_number = attributes.st_ino;
    model.PutFile(std::move(file));
    return {};
  });
}

Status SetPermissions(const Options& options, Mount mount, const std::string& path) {
  if (options.protected_level_count == 0) return {};
  const bool is_protected = std::cmp_less(std::ranges::count(path, '/'), options.protected_level_count);
  const mode_t mode = (is_protected ? 0750 : 0755) | (IsLeafPath(path) ? S_IWGRP : 0);
  if (fchownat(mount.descriptor, path.c_str(), -1, kProjectGroup, 0) != 0 ||
      fchmodat(mount.descriptor, path.c_str(), mode, 0) != 0) {
    return MakeErrnoStatus(errno, "setting the permissions of " + path);
  }
  return {};
}

}  // namespace

Status CreateDirectories(const Options& options, const Model& model, const MountSet& mounts) {
  FIRN_RETURN_IF_ERROR(SetPermissions(options, mounts.GetMount(0), model.root()));
  std::map<size_t, std::set<std::string>> paths_by_depth;
  for (size_t index = 0; index < model.directory_count(); ++index) {
    for (std::filesystem::path path = model.GetDirectoryPath(index); path != model.root(); path = path.parent_path()) {
      paths_by_depth[std::ranges::count(path.native(), '/')].insert(path);
    }
  }
  for (const auto& [depth, path_set] : paths_by_depth) {
    const std::vector<std::string> paths(path_set.begin(), path_set.end());
    FIRN_RETURN_IF_ERROR(RunInParallel(paths.size(), [&](size_t index) -> Status {
      const Mount mount = mounts.GetMount(index);
      if (mkdirat(mount.descriptor, paths[index].c_str(), 0755) != 0)
        return MakeErrnoStatus(errno, "mkdir " + paths[index]);
      return SetPermissions(options, mount, paths[index]);
    }));
  }
  return {};
}

Status CreateDatasetFiles(const Options& options, Model& model, const MountSet& mounts) {
  Random random(options.seed + 1);
  const std::vector<uint64_t> sizes = MakeFileSizes(options.file_count, options.total_bytes, random);
  const size_t begin = sizes.size() * options.host_index / options.host_count;
  const size_t end = sizes.size() * (options.host_index + 1) / options.host_count;
  random.discard(begin);  // Each file draws one content seed.
  std::vector<File> files;
  files.reserve(end - begin);
  for (size_t index = begin; index < end; ++index) {
    files.push_back(model.MakeFile(index % model.directory_count(), kDatasetFile, sizes[index], random));
  }
  return CreateFiles(std::move(files), model, mounts);
}

Status CreateScratchFiles(const Options& options, Model& model, const MountSet& mounts) {
  Random random(options.seed + 2 + options.host_index);
  std::vector<File> files;
  files.reserve(model.directory_count() * (kEvenScratchFilesPerDirectory + kSkewedScratchFilesPerDirectory));
  for (size_t index = 0; index < model.directory_count() * kEvenScratchFilesPerDirectory; ++index) {
    files.push_back(model.MakeFile(index % model.directory_count(), kScratchFile, 0, random));
  }
  for (size_t index = 0; index < model.directory_count() * kSkewedScratchFilesPerDirectory; ++index) {
    files.push_back(model.MakeFile(model.PickDirectory(random), kScratchFile, 0, random));
  }
  return CreateFiles(std::move(files), model, mounts);
}

}  // namespace firn::campaign
