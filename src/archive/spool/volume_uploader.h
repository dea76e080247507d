#pragma once

#include <map>

#include "archive/spool/spooled_device.h"
#include "archive/volume_store.h"

namespace firn {

// Stores each closed volume of the spool in the back end: the volume, its verification, the index, its verification,
// the catalog's record, in this order. Only then may the local file go.
class VolumeUploader {
 public:
  VolumeUploader(VolumeStore& store, SpooledDevice& device);

  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  struct Failure {
    Status error;
    Duration delay{};
    TimePoint retry_time;
  };

  Task<> RunUploads();
  bool IsReady(VolumeId volume, const LocalVolumes::Volume& state) const;
  Task<> RunUpload(VolumeId volume);
  Task<Status> StoreVolume(VolumeId volume, std::string index_path);
  // These two run at once. The first sets the size and checksum of `stored`, and passes them to the second.
  Task<Status> IndexVolume(VolumeId volume, pb::StoredVolume& stored, std::string index_path,
                           Future<Result<FileDigest>> digest_output);
  Task<Status> UploadVolume(VolumeId volume, Future<Result<FileDigest>> digest_input);
  Task<> RestoreLostIndexes();
  Task<Status> StoreIndex(VolumeId volume, std::string path);
  Task<Status> WriteIndex(VolumeId volume, const pb::StoredVolume& stored, std::string path, bool reads_volume);
  Task<Status> RecordHeaders(VolumeScanner& scanner, uint64_t volume_size, std::vector<CatalogEntry>& copies);
  Task<Status> VerifyObject(std::string name, FileDigest digest);

  VolumeStore& store_;
  Catalog& catalog_;
  SpooledDevice& device_;
  LocalVolumes& local_;
  std::map<VolumeId, Failure> failures_;
  uint64_t completed_count_ = 0;
  TaskScope uploads_;
  TaskScope tasks_;
};

}  // namespace firn
