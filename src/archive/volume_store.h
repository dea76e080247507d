#pragma once

#include <map>
#include <memory>
#include <vector>

#include "archive/catalog.h"
#include "archive/volume_device.h"
#include "archive/volume_recovery.h"
#include "archive/write_health.h"
#include "io/task_scope.h"

namespace firn {

// A volume that this start of the node has created, and that may take further copies.
struct OpenVolume {
  VolumeId id = 0;
  uint64_t size = 0;                            // Includes the space assigned to copies that are still being written.
  bool is_damaged = false;                      // A read-back has failed.
  std::optional<TimePoint> first_release_time;  // With a copy.
};

// One archive node's volumes and their catalog. It knows nothing of drives.
class VolumeStore {
 public:
  // With a `seal_delay`, the device has a back end: an open volume is closed that long after its first copy, and the
  // recovery goes on in the background if it takes long.
  static Task<Result<std::unique_ptr<VolumeStore>>> Open(std::unique_ptr<Catalog> catalog,
                                                         std::unique_ptr<VolumeDevice> device, NodeId node,
                                                         std::optional<Duration> seal_delay);
  VolumeStore(std::unique_ptr<VolumeDevice> device, NodeId node, std::unique_ptr<Catalog> catalog);

  NodeId GetNode() const { return node_; }
  bool HasBackend() const { return seal_delay_.has_value(); }
  Catalog& GetCatalog() { return *catalog_; }
  VolumeDevice& GetDevice() { return *device_; }
  const VolumeRecovery& GetRecovery() const { return recovery_; }
  WriteHealth& GetWriteHealth() { return write_health_; }
  pb::ArchiveLocation GetLocation(const pb::CopyRecord& record) const;
  // It reads the medium, so the range must have been synced.
  VolumeScanner CreateScanner(VolumeId volume, uint64_t end_offset);

  // An open volume is either idle, or held by one writer. A held one is never reclaimed.
  const std::map<VolumeId, std::shared_ptr<OpenVolume>>& GetIdleVolumes() const { return idle_volumes_; }
  VolumeId CreateIdleVolume();
  // Acquires `volume` if it is idle, and otherwise a new one.
  std::shared_ptr<OpenVolume> AcquireVolume(VolumeId volume);
  void ReleaseVolume(std::shared_ptr<OpenVolume> volume, bool is_appendable);

  // Raises the repack reason of a known or imported volume, which then takes no further copy. Durable after
  // Catalog::Sync.
  void QueueRepack(VolumeId volume, pb::RepackReason reason);
  bool IsQueuedForRepack(VolumeId volume) const;
  // The failed scan or removal that keeps `volume` on the device even without copies, if any.
  Status GetReclamationError(VolumeId volume) const;

  // Catalogues this node's copy of `object` if it is on an imported volume or in an unidentified range, and is neither
  // known nor purged. Forgets an imported copy if the locations of `object` no longer include this node.
  void AdoptCopy(const pb::ArchiveObject& object);
  // Call it once AdoptCopy has seen every object of every shard.
  Task<> ReleaseUnidentifiedRanges();
  Task<> RepeatFailedScans();

  // `handler` is called when a copy is first found to be bad.
  void SetBadCopyHandler(Function<void(const CatalogEntry&)> handler) { bad_copy_handler_ = std::move(handler); }
  // Records the outcome of a check of `copy`. Does nothing if it has been purged or replaced meanwhile. Only CORRUPTED
  // proves a loss. After another error the copy is unreadable: it is rebuilt, and verified again until then.
  void SetCopyStatus(const CatalogEntry& copy, const Status& status);
  uint64_t GetBadCopyCount() const { return bad_copy_count_; }

  // Whether this node may have an intact copy of `id` although it cannot offer one now.
  bool MayHaveCopy(const ObjectId& id) const;
  // Those that may have an unreadable copy, each with the time of its last error.
  const std::map<VolumeId, TimePoint>& GetUnreadableVolumes() const { return unreadable_volumes_; }
  // Call it after a check of all unreadable copies of `volume` that began at `check_time`.
  void ForgetUnreadableVolume(VolumeId volume, TimePoint check_time) {
    if (unreadable_volumes_.at(volume) < check_time) unreadable_volumes_.erase(volume);
  }

  // Marks those of `copies` as bad, in the argument too, whose volume is missing, too short or cannot be opened.
  // Returns the errors of the volumes about which the medium has said nothing.
  using VolumeErrors = std::map<VolumeId, Status>;
  Task<VolumeErrors> CheckVolumeSizes(std::vector<CatalogEntry>& copies);

  // The contracts are those of ArchiveClient.
  Task<Result<pb::CopyResults>> ConfirmCopies(const pb::ConfirmCopiesRequest& request);
  Task<Status> PurgeObjects(std::vector<ObjectId> ids);
  Task<Result<pb::ListCopiesResponse>> ListCopies(ObjectId after);

 private:
  void ApplyVolumeSize(CatalogEntry& copy, const Result<uint64_t>& size);
  pb::CopyResult DescribeCopy(const pb::ArchiveObject& object, const VolumeErrors& errors) const;
  void CloseVolume(VolumeId volume);
  bool IsDueForSealing(const OpenVolume& volume) const;
  void SealIdleVolumes(bool seals_all);
  Task<> RunSealing();
  void ScheduleReclamation();
  Task<> RunReclamation();
  Task<Status> CloseReleasedVolumes();
  Task<Status> ReclaimVolumes();

  const NodeId node_;
  std::unique_ptr<Catalog> catalog_;
  std::unique_ptr<VolumeDevice> device_;
  VolumeRecovery recovery_{*catalog_, *device_};
  std::map<VolumeId, std::shared_ptr<OpenVolume>> idle_volumes_;
  std::vector<std::shared_ptr<OpenVolume>> closing_volumes_;  // No longer appendable, and not closed yet.
  std::optional<Duration> seal_delay_;
  VolumeId next_volume_ = 0;
  WriteHealth write_health_;
  Function<void(const CatalogEntry&)> bad_copy_handler_;
  uint64_t bad_copy_count_ = 0;
  std::map<VolumeId, TimePoint> unreadable_volumes_;
  std::map<VolumeId, Status> removal_errors_;  // Of the latest reclamation.
  bool needs_reclamation_ = true;
  Notifier reclamation_scheduled_;
  TaskScope tasks_;
};

}  // namespace firn
