#pragma once

#include <memory>
#include <string>

#include "archive/catalog.h"

// The index that the back end holds beside each volume; see docs/reference/formats.md.
namespace firn {

class VolumeIndexWriter {
 public:
  explicit VolumeIndexWriter(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Task<Status> AddCopies(const std::vector<CatalogEntry>& copies);
  Task<Status> Finish(const pb::StoredVolume& volume);

 private:
  Task<Status> AppendPage(const pb::VolumeIndexPage& page);

  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
  uint64_t checksum_ = 0;
};

// Passes the copies to `visitor` a page at a time. Fails with CORRUPTED unless `path` is a whole index of `volume`, and
// with NOT_SUPPORTED for an intact page of another version.
Task<Result<pb::StoredVolume>> ReadVolumeIndex(Disk& disk, std::string path, VolumeId volume,
                                               Function<void(std::vector<CatalogEntry>)> visitor);

}  // namespace firn
