#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "archive/drive_pool.h"
#include "archive/volume_store.h"

namespace firn {

// The writes of one drive lease, in batches that each end with a flush. After an error every call fails.
class AppendSession {
 public:
  using Pieces = google::protobuf::RepeatedPtrField<pb::AppendCopiesRequest::Piece>;

  // `lease` must have been granted for appending.
  AppendSession(VolumeStore& store, DrivePool& drives, std::shared_ptr<DriveLease> lease);
  AppendSession(const AppendSession&) = delete;
  ~AppendSession();

  // Calls may overlap, repeat pieces, and bring a copy's pieces in any order.
  Task<Status> Append(Pieces pieces);

  // Syncs and reads back the batch, and catalogues the copies that match. An intact copy of the same object is kept,
  // and a bad one is replaced. Call it after the batch's appends have returned.
  Task<Result<pb::CopyResults>> Flush();

 private:
  struct FileWrite {
    std::shared_ptr<OpenVolume> volume;
    uint64_t offset = 0;
    std::string bytes;
  };

  Status PlanWrite(pb::AppendCopiesRequest::Piece& piece, std::vector<FileWrite>& writes);
  pb::CopyRecord& AssignPosition(const ObjectId& id, uint64_t header_size, uint64_t size);
  void SwitchVolume(VolumeId preferred_volume);
  void ScheduleReadBack();
  Task<Status> WriteToFile(FileWrite write);
  Task<Status> VerifyBatch(std::vector<Status>& statuses);
  pb::CopyResult DecideCopy(const CatalogEntry& copy, const Status& read_back_status,
                            std::vector<CatalogEntry>& accepted_copies);
  bool IsAppendable(const OpenVolume& volume) const;
  Status RecordFailure(const Status& status);

  VolumeStore& store_;
  DrivePool& drives_;
  std::shared_ptr<DriveLease> lease_;
  std::vector<std::shared_ptr<OpenVolume>> volumes_;  // Of the current batch. The last one is in the drive.
  std::vector<CatalogEntry> copies_;                  // In the order of their positions.
  std::map<ObjectId, size_t> copy_indexes_;
  Status failure_;
};

}  // namespace firn
