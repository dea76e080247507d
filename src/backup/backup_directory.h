#pragma once

#include <filesystem>
#include <vector>

#include "proto/backup.pb.h"
#include "runtime/local_file.h"

namespace firn::backup {

// A directory of numbered backups that share their pages. All calls block, and any thread may call the const ones.
// See docs/reference/formats.md.
class BackupDirectory {
 public:
  enum class Mode { kRead, kWrite /* Creates the directory, and excludes all other users of it. */ };

  static Result<BackupDirectory> Open(const std::filesystem::path& path, Mode mode);

  const std::filesystem::path& GetPath() const { return path_; }
  // Whether the directory has nothing at all, not even the pages of an interrupted backup.
  bool IsEmpty() const { return is_empty_; }
  // Of the complete backups, ascending.
  const std::vector<uint64_t>& GetNumbers() const { return numbers_; }

  // Both fail with CORRUPTED if the file is absent or damaged. The page is returned compressed.
  Result<pb::BackupManifest> ReadManifest(uint64_t number) const;
  Result<std::string> ReadPage(std::string_view hash) const;

  // The page is durable after the next AddManifest.
  Status WritePage(std::string_view hash, std::string_view compressed) const;
  // Completes a backup atomically, and returns its number. Fails if one of its pages has been removed meanwhile.
  Result<uint64_t> AddManifest(const pb::BackupManifest& manifest);
  // Keeps the latest `kept_count` backups, and the pages that they name.
  Status RemoveOldBackups(size_t kept_count);
  // Those that no manifest names.
  Status RemoveUnusedPages();

 private:
  Status Lock(Mode mode);
  Status ListBackups();
  std::filesystem::path GetManifestPath(uint64_t number) const;
  std::filesystem::path GetPagePath(std::string_view hash) const;

  std::filesystem::path path_;
  UniqueDescriptor descriptor_;
  UniqueDescriptor lock_file_;
  bool is_empty_ = true;
  bool ignores_syncfs_ = false;  // The kernel does not pass syncfs(2) to a FUSE file system.
  std::vector<uint64_t> numbers_;
};

}  // namespace firn::backup
