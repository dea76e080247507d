#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "archive/imported_volume.h"
#include "common/checksum.h"

namespace firn::load {

struct NamespaceOptions {
  std::string root = "lab";
  uint64_t file_count = 0;  // Includes the large directory.
  uint64_t large_directory_file_count = 0;
  uint64_t small_file_count = 1'500'000;  // The first files have at most 8 KiB, so that they can all be restored.
  uint64_t mean_file_size = 20'000'000;   // Of the other files.
};

struct ManifestOptions {
  std::vector<std::string> archive_nodes;  // One or two names. Each node has a copy of every file.
  uint64_t begin_index = 0;
  uint64_t end_index = UINT64_MAX;
};

struct SyntheticFile {
  uint64_t directory_index = 0;
  std::string name;
  uint64_t size = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  int64_t mtime = 0;  // Nanoseconds since the Unix epoch.
};

// A tree of climate model output in which every property of a file follows from its index, so that any process can
// write any part of the manifest or check any answer. Consecutive indexes share a directory; the files of the large
// directory come last.
class SyntheticNamespace {
 public:
  static constexpr uint64_t kFilesPerDirectory = 500;
  static constexpr uint32_t kFileMode = 0644;

  explicit SyntheticNamespace(NamespaceOptions options);

  const NamespaceOptions& options() const { return options_; }
  // Any index has a path, also beyond the last file.
  std::string GetDirectoryPath(uint64_t directory_index) const;
  SyntheticFile GetFile(uint64_t file_index) const;
  SyntheticCopy GetFirstCopy(uint64_t file_index) const;

  // Writes the manifest of part `part_index` of `part_count` to standard output. Returns false if the output fails.
  bool WriteManifest(uint64_t part_index, uint64_t part_count, const ManifestOptions& manifest) const;

 private:
  static constexpr uint64_t kLargeDirectoryIndex = ~uint64_t{0};

  size_t GetSizeClass(uint64_t file_index) const;
  uint64_t GetFileSize(uint64_t file_index) const;
  std::vector<FileChecksum> ComputeClassChecksums(uint64_t end_index) const;

  NamespaceOptions options_;
  // A file's size is the length of its class, plus 1 to SyntheticCopy::kSyntheticBlockSize.
  std::vector<uint64_t> class_lengths_;
};

}  // namespace firn::load
