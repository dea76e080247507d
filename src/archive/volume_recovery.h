#pragma once

#include <map>
#include <optional>
#include <set>

#include "archive/catalog.h"
#include "archive/volume_device.h"

namespace firn {

// Accounts for the bytes of a node's own volumes that its catalog does not know; see docs/reference/formats.md.
class VolumeRecovery {
 public:
  VolumeRecovery(Catalog& catalog, VolumeDevice& device) : catalog_(catalog), device_(device) {}

  // For the start of the node. Reads only the tails of the volumes that were open, and volumes that the catalog lacks.
  // Fails with UNAVAILABLE if the medium does not answer, and RepeatFailedScans then tries again.
  Task<Status> ScanVolumes();
  // An error until ScanVolumes has succeeded. The catalog may lack any copy until then.
  const Status& GetListingError() const { return listing_error_; }
  // This start of the node has created `volume`, so it needs no scan.
  void AddNewVolume(VolumeId volume) {
    if (!listing_error_.ok()) new_volumes_.insert(volume);
  }

  // An error if `volume` could not be read. It then stays open, so that it is kept until a scan succeeds.
  Status GetScanError(VolumeId volume) const;
  bool HasScanErrors() const { return !GetFirstScanError().ok(); }
  // An error while the catalog may lack the copies of any volume.
  Status GetFirstScanError() const;
  // Also scans the volumes that the device has found since the start. May find further unidentified ranges.
  Task<> RepeatFailedScans();

  bool HasUnidentifiedRanges() const { return !damaged_volumes_.empty(); }
  bool HasUnidentifiedRanges(VolumeId volume) const { return damaged_volumes_.contains(volume); }

  // Completes `record`, which has the location, size and checksum that a shard gives for a copy, as that of a bad
  // copy. Returns false unless it lies in an unidentified range.
  bool IdentifyCopy(pb::CopyRecord& record) const;

  // Call it once every object of every shard has been offered to IdentifyCopy. The rest of the ranges is then dead.
  Task<> ReleaseUnidentifiedRanges();

 private:
  Task<> ScanOrDefer(VolumeId volume);
  Task<Status> ScanVolume(VolumeId volume);
  void RecoverIndexedCopies(std::vector<CatalogEntry> copies, WallTime upload_time);
  void RecoverCopy(const CatalogEntry& copy, bool follows_damage);
  // For a volume that a copy has left before. Without a repack reason, a stored one would be removed before the upload
  // of the volume that has taken the copy.
  void ResumeRepack(VolumeId volume);

  Catalog& catalog_;
  VolumeDevice& device_;
  Status listing_error_{pb::UNAVAILABLE, "the node has not listed its volumes yet"};
  std::set<VolumeId> new_volumes_;
  std::map<VolumeId, Status> scan_errors_;
  std::set<VolumeId> damaged_volumes_;  // Those with unidentified ranges.
  // During the scan: copies that follow a damaged header, and so may be a part of that copy's content.
  std::set<ObjectId> doubtful_ids_;
};

}  // namespace firn
