#pragma once

#include "archive/imported_volume.h"
#include "storage/numbered_files.h"

namespace firn {

// The files of an archive node's own volumes and of its imported ones.
class VolumeFiles final : public NumberedFiles {
 public:
  explicit VolumeFiles(Disk& disk) : NumberedFiles(disk, "volumes") {}

  std::string GetPath(uint64_t volume) const override {
    return IsImportedVolume(volume) ? fmt::format("imported/{}", GetVolumeNumber(volume))
                                    : NumberedFiles::GetPath(volume);
  }

 private:
  Disk::OpenMode GetOpenMode(uint64_t volume) const override {
    return IsImportedVolume(volume) ? Disk::OpenMode::kReadOnly : Disk::OpenMode::kExisting;
  }
};

}  // namespace firn
