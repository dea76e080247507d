#include "file_io.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include <fmt/core.h>

namespace firn::campaign {
namespace {

std::string MakeBlock(const File& file, uint64_t offset) {
  return MakeContent(file.content_seed, offset, std::min(kMiB, file.size - offset));
}

int WriteContent(int descriptor, const File& file) {
  for (uint64_t offset = 0; offset < file.size; offset += kMiB) {
    const std::string block = MakeBlock(file, offset);
    for (std::string_view remainder = block; !remainder.empty();) {
      const ssize_t byte_count = write(descriptor, remainder.data(), remainder.size());
      if (byte_count < 0) return errno;
      remainder.remove_prefix(byte_count);
    }
  }
  return 0;
}

}  // namespace

// A short read before the end of the file counts as a difference, because applications take it for the end.
std::optional<std::string> CompareBlocks(int descriptor, const File& file) {
  for (uint64_t offset = 0; offset < file.size; offset += kMiB) {
    const std::string expected = MakeBlock(file, offset);
    std::string actual(expected.size(), '\0');
    const ssize_t byte_count = read(descriptor, actual.data(), actual.size());
    if (byte_count < 0) return fmt::format("read at offset {}: {}", offset, strerrorname_np(errno));
    actual.resize(byte_count);
    if (actual != expected) return fmt::format("wrong bytes in a read of {} bytes at offset {}", byte_count, offset);
  }
  return std::nullopt;
}

int CreateFile(Mount mount, const std::string& path, const File& file) {
  const int descriptor = openat(mount.descriptor, path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
  if (descriptor < 0) return errno;
  const int write_error = WriteContent(descriptor, file);
  const int close_error = close(descriptor) == 0 ? 0 : errno;
  return write_error != 0 ? write_error : close_error;
}

std::optional<std::string> CompareAttributes(const struct stat& attributes, const File& file) {
  if (!S_ISREG(attributes.st_mode)) return fmt::format("mode is {:o}, expected a regular file", attributes.st_mode);
  if (attributes.st_nlink != 1) return fmt::format("link count is {}, expected 1", attributes.st_nlink);
  if (file.inode_number != 0 && attributes.st_ino != file.inode_number) {
    return fmt::format("inode number is {}, expected {}", attributes.st_ino, file.inode_number);
  }
  const uint64_t size = attributes.st_size;
  if (size > file.size || (size < file.size && !file.may_be_incomplete)) {
    return fmt::format("size is {}, expected {}", size, file.size);
  }
  return std::nullopt;
}

std::optional<std::string> CompareContent(Mount mount, const std::string& path, const File& file) {
  const int descriptor = openat(mount.descriptor, path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return fmt::format("open: {}", strerrorname_np(errno));
  std::optional<std::string> difference = CompareBlocks(descriptor, file);
  close(descriptor);
  return difference;
}

Result<std::multiset<std::string>> ListDirectory(Mount mount, const std::string& path) {
  dirent** entries = nullptr;
  const int entry_count = scandirat(mount.descriptor, path.c_str(), &entries, nullptr, nullptr);
  if (entry_count < 0) return MakeErrnoStatus(errno, "readdir " + path);
  std::multiset<std::string> names;
  for (int index = 0; index < entry_count; ++index) {
    names.emplace(entries[index]->d_name);
    free(entries[index]);
  }
  free(static_cast<void*>(entries));
  names.erase(".");
  names.erase("..");
  return names;
}

}  // namespace firn::campaign
