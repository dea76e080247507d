#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "common/result.h"

namespace firn {

// Blocking access to small local files, for startup and tools. Protocol code uses io/disk.h instead.

Result<std::string> ReadLocalFile(const std::filesystem::path& path);

// Replaces `path` atomically and durably. Until it is complete, only its owner can read it.
Status ReplaceLocalFile(const std::filesystem::path& path, std::string_view content, mode_t mode = 0644);
// The same for an existing file, or the target of a symbolic link. It keeps its mode and ACL, and its owner if the
// caller may set that.
Status RewriteLocalFile(const std::filesystem::path& path, std::string_view content);
// Returns the file that RewriteLocalFile would replace, or why it cannot.
Result<std::filesystem::path> ResolveRewritableFile(const std::filesystem::path& path);

// Creates `path` and its missing parents durably.
Status CreateLocalDirectory(const std::filesystem::path& path);
Status SyncLocalDirectory(const std::filesystem::path& path);

// Writes all of `data` at `offset`. `path` is for the error message.
Status WriteFully(int descriptor, uint64_t offset, std::string_view data, std::string_view path);

// Owns a file descriptor.
class UniqueDescriptor {
 public:
  explicit UniqueDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  UniqueDescriptor(UniqueDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  UniqueDescriptor& operator=(UniqueDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~UniqueDescriptor();

  int Get() const { return descriptor_; }
  bool IsOpen() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

// open(2) with O_CLOEXEC.
Result<UniqueDescriptor> OpenLocalFile(const std::filesystem::path& path, int flags, mode_t mode = 0600);

}  // namespace firn
