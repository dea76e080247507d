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

  // `lease` must have been granted for appending. A volume that has reached `volume_size` takes no further copy.
  AppendSession(VolumeStore& store, std::shared_ptr<DriveLease> lease, uint64_t volume_size);
  AppendSession(const AppendSession&) = delete;
  ~AppendSession();

  uint64_t GetAppendOffset() const { return volumes_.back()->size; }

  // Calls may overlap, repeat pieces, and bring a copy's pieces in any order.
  Task<Status> Append(Pieces pieces);

  // Syncs and reads back the batch, and catalogues the copies that match. An intact copy of the same object is kept,
  // unless its volume is queued for a repack, and a bad one is replaced. Call it after the batch's appends have
  // returned.
  Task<Result<pb::CopyResults>> Flush();

 private:
  Status PlanWrite(pb::AppendCopiesRequest::Piece& piece, std::vector<DriveHandle::Block>& blocks);
  pb::CopyRecord& AssignPosition(const ObjectId& id, uint64_t header_size, uint64_t size);
  Task<Status> VerifyBatch(std::vector<Status>& statuses);
  pb::CopyResult DecideCopy(const CatalogEntry& copy, const Status& read_back_status,
                            std::vector<CatalogEntry>& accepted_copies);
  bool IsAppendable(const OpenVolume& volume) const;
  Status RecordFailure(const Status& status);

  VolumeStore& store_;
  std::shared_ptr<DriveLease> lease_;
  DriveHandle& drive_;
  const uint64_t volume_size_;
  std::vector<std::shared_ptr<OpenVolume>> volumes_;  // Of the current batch. The last one is in the drive.
  std::vector<CatalogEntry> copies_;                  // In the order of their positions.
  std::map<ObjectId, size_t> copy_indexes_;
  Status failure_;
};

}  // namespace firn
