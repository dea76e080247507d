#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/function.h"
#include "io/disk.h"

namespace firn {

struct FileDigest {
  uint64_t size = 0;
  uint64_t checksum = 0;  // XXH3-64.

  bool operator==(const FileDigest&) const = default;
};

// Reads the file in pieces of a few MiB, which `visitor` sees in order.
Task<Result<FileDigest>> ComputeFileDigest(
    Disk& disk, std::string path, Function<void(std::string_view)> visitor = [](std::string_view) {});

// Copies the bytes from `offset` on to the same offsets of `target_path`, and syncs that file.
Task<Status> CopyFileTail(Disk& disk, std::string source_path, std::string target_path, uint64_t offset);

// Is told the path of each attempt of a download, before the back end is called.
using DownloadObserver = Function<void(const std::string& path)>;

// The temporary files of uploads and downloads.
class TransferDirectory {
 public:
  TransferDirectory(Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  Disk& GetDisk() const { return disk_; }

  // Creates the directory, and removes what an earlier process has left.
  Task<Status> Reset();
  // A path that no earlier process has used, so that a command that has outlived it writes to another file.
  std::string MakePath() const;
  // Returns the path of a new file.
  Task<Result<std::string>> CreateFile(std::string content);
  // Ignores errors. The next Reset tries again.
  Task<> RemoveFile(std::string path);

  // For a task that may be cancelled. Once the last copy of the result is destroyed, RunCleanup removes `path`
  // and the files beside it whose names contain its name, which are the temporary files of a site's `get`.
  std::shared_ptr<void> GuardFile(std::string path);
  // Never returns.
  Task<> RunCleanup();

 private:
  Disk& disk_;
  const std::string path_;
  std::vector<std::string> unguarded_paths_;
};

}  // namespace firn
