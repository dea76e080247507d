#include "runtime/local_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

namespace firn {
namespace {

std::filesystem::path GetParent(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

// `set_permissions` gets the new file's descriptor, and returns false with `errno` set if it fails.
template <typename PermissionSetter>
Status ReplaceFile(const std::filesystem::path& path, std::string_view content, PermissionSetter set_permissions) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const UniqueDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.IsOpen()) return MakeErrnoStatus(errno, "cannot create " + path.native());
  Status status = WriteFully(file.Get(), 0, content, path.native());
  if (status.ok() &&
      (!set_permissions(file.Get()) || fsync(file.Get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0))
    status = MakeErrnoStatus(errno, "cannot write " + path.native());
  if (status.ok()) return SyncLocalDirectory(GetParent(path));
  unlink(temporary_path.c_str());
  return status;
}

bool CopyPermissions(const std::filesystem::path& source, int descriptor) {
  constexpr const char* kAclName = "system.posix_acl_access";
  struct stat attributes = {};
  if (stat(source.c_str(), &attributes) != 0) return false;
  if (fchown(descriptor, geteuid() == 0 ? attributes.st_uid : geteuid(), attributes.st_gid) != 0 && errno != EPERM)
    return false;
  std::string acl(XATTR_SIZE_MAX, 0);
  const ssize_t acl_size = getxattr(source.c_str(), kAclName, acl.data(), acl.size());
  // The new file may have inherited an ACL from its directory.
  const int result =
      acl_size < 0 ? fremovexattr(descriptor, kAclName) : fsetxattr(descriptor, kAclName, acl.data(), acl_size, 0);
  return (result == 0 || errno == ENODATA || errno == ENOTSUP) &&
         fchmod(descriptor, attributes.st_mode & ALLPERMS) == 0;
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
  return ReplaceFile(path, content, [mode](int descriptor) { return fchmod(descriptor, mode) == 0; });
}

Result<std::filesystem::path> ResolveRewritableFile(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path target = std::filesystem::canonical(path, error);
  if (error) return MakeErrnoStatus(error.value(), "cannot resolve " + path.native());
  struct statx attributes = {};
  if (access(target.c_str(), W_OK) != 0 || access(GetParent(target).c_str(), W_OK) != 0 ||
      statx(AT_FDCWD, target.c_str(), 0, 0, &attributes) != 0) {
    return MakeErrnoStatus(errno, "cannot replace " + target.native());
  }
  if ((attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)
    return MakeErrnoStatus(EBUSY, "cannot replace the mount point " + target.native());
  return target;
}

Status RewriteLocalFile(const std::filesystem::path& path, std::string_view content) {
  const Result<std::filesystem::path> target = ResolveRewritableFile(path);
  FIRN_RETURN_IF_ERROR(target);
  return ReplaceFile(*target, content, [&target](int descriptor) { return CopyPermissions(*target, descriptor); });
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
