#include "runtime/local_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

namespace firn {
namespace {

std::filesystem::path GetParent(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

Status WriteAndRename(int descriptor, const std::string& temporary_path, const std::filesystem::path& path,
                      std::string_view content, mode_t mode) {
  FIRN_RETURN_IF_ERROR(WriteFully(descriptor, 0, content, path.native()));
  if (fchmod(descriptor, mode) != 0 || fsync(descriptor) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeErrnoStatus(errno, "cannot write " + path.native());
  }
  return {};
}

}  // namespace

UniqueDescriptor::~UniqueDescriptor() {
  if (IsOpen()) close(descriptor_);
}

Result<UniqueDescriptor> OpenLocalFile(const std::filesystem::path& path, int flags, mode_t mode) {
  UniqueDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.IsOpen()) return MakeErrnoStatus(errno, "cannot open " + path.native());
  return file;
}

Status WriteFully(int descriptor, uint64_t offset, std::string_view data, std::string_view path) {
  while (!data.empty()) {
    const ssize_t count = pwrite(descriptor, data.data(), data.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return MakeErrnoStatus(errno == EDQUOT ? ENOSPC : errno, fmt::format("cannot write {}", path));
    data.remove_prefix(count);
    offset += count;
  }
  return {};
}

Result<std::string> ReadLocalFile(const std::filesystem::path& path) {
  const Result<UniqueDescriptor> file = OpenLocalFile(path, O_RDONLY);
  FIRN_RETURN_IF_ERROR(file);
  std::string content;
  std::array<char, 16384> buffer;
  while (const ssize_t count = read(file->Get(), buffer.data(), buffer.size())) {
    if (count < 0) return MakeErrnoStatus(errno, "cannot read " + path.native());
    content.append(buffer.data(), count);
  }
  return content;
}

Status ReplaceLocalFile(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const UniqueDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.IsOpen()) return MakeErrnoStatus(errno, "cannot create " + path.native());
  if (Status status = WriteAndRename(file.Get(), temporary_path, path, content, mode); !status.ok()) {
    unlink(temporary_path.c_str());
    return status;
  }
  return SyncLocalDirectory(GetParent(path));
}

Status RewriteLocalFile(const std::filesystem::path& path, std::string_view content) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(path, error);
  if (error) return MakeErrnoStatus(error.value(), "cannot resolve " + path.native());
  struct stat attributes = {};
  if (stat(target.c_str(), &attributes) != 0) return MakeErrnoStatus(errno, "cannot stat " + target.native());
  FIRN_RETURN_IF_ERROR(ReplaceLocalFile(target, content, attributes.st_mode & ALLPERMS));
  if (chown(target.c_str(), geteuid() == 0 ? attributes.st_uid : geteuid(), attributes.st_gid) == 0 || errno == EPERM)
    return {};
  return MakeErrnoStatus(errno, "cannot set the owner of " + target.native());
}

Status SyncLocalDirectory(const std::filesystem::path& path) {
  const Result<UniqueDescriptor> directory = OpenLocalFile(path, O_RDONLY | O_DIRECTORY);
  FIRN_RETURN_IF_ERROR(directory);
  if (fsync(directory->Get()) != 0) return MakeErrnoStatus(errno, "cannot sync " + path.native());
  return {};
}

Status CreateLocalDirectory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return {};
  const std::filesystem::path parent = GetParent(path);
  if (parent != path && !std::filesystem::exists(parent, error)) FIRN_RETURN_IF_ERROR(CreateLocalDirectory(parent));
  std::filesystem::create_directory(path, error);
  if (error) return MakeErrnoStatus(error.value(), "cannot create the directory " + path.native());
  return SyncLocalDirectory(parent);
}

}  // namespace firn
