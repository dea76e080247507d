#pragma once

#include <map>
#include <memory>

#include "archive/simulated/volume_files.h"
#include "archive/spool/recall_queue.h"
#include "archive/spool/volume_ledger.h"
#include "cluster/service.h"

namespace firn {

// The device of a node that has a back end. Drives read and write files on the node's disk, without any delay, and
// only limit the number of transfers. VolumeUploader stores the sealed volumes, and a recall brings one back.
class SpooledDevice final : public VolumeDevice {
 public:
  // Fails with INVALID_ARGUMENT if the back end's settings are new and do not work. With settings that have worked
  // before, it does not call the back end, so that a node can start during an outage.
  static Task<Result<std::unique_ptr<SpooledDevice>>> Open(const Environment& environment, Catalog& catalog,
                                                           VolumeDirectoryOwner owner,
                                                           std::unique_ptr<VolumeBackend> backend);
  SpooledDevice(const Environment& environment, Catalog& catalog, VolumeDirectoryOwner owner,
                std::unique_ptr<VolumeBackend> backend);

  TransferDirectory& GetTransfers() { return transfers_; }
  RemoteStore& GetRemoteStore() { return remote_; }
  LocalVolumes& GetLocalVolumes() { return local_; }
  VolumePresence& GetPresence() { return presence_; }
  VolumeLedger& GetLedger() { return ledger_; }
  SiteArchive& GetSiteArchive() { return site_; }
  std::string GetPath(VolumeId volume) const { return names_.GetPath(volume); }

  size_t GetDriveCount() const override { return files_->GetDriveCount(); }
  VolumeId GetMountedVolume(size_t drive_index) const override { return files_->GetMountedVolume(drive_index); }
  std::unique_ptr<DriveHandle> OpenDrive(size_t drive_index, VolumeId volume, Use use) override;
  void FillStatus(pb::ArchiveNodeStatus& status) const override;

  Task<Result<std::vector<VolumeId>>> ListVolumes() override;
  Task<Result<uint64_t>> GetSize(VolumeId volume) override;
  Task<Status> RefreshSizes() override;
  Task<Status> CheckWritable() override;
  Task<Result<DiskSpace>> GetSpace() override { return local_.GetSpace(Use::kRegular); }
  Task<Result<DiskSpace>> GetRepackingSpace() override { return local_.GetSpace(Use::kRepacking); }
  Task<Status> Recover(VolumeId volume) override { return files_->Recover(volume); }
  Task<Result<std::string>> ReadBack(VolumeId volume, uint64_t offset, uint64_t length) override {
    return files_->ReadBack(volume, offset, length);
  }
  Task<Status> Truncate(VolumeId volume, uint64_t size) override;
  Task<std::map<VolumeId, Status>> Remove(std::vector<VolumeId> volumes) override;
  void Seal(VolumeId volume) override { files_->Seal(volume); }

  Task<std::map<VolumeId, Status>> ConfirmVolumes(std::set<VolumeId> volumes,
                                                  std::optional<TimePoint> min_query_time) override {
    return presence_.ConfirmVolumes(std::move(volumes), min_query_time);
  }
  pb::RecallState GetRecallState(VolumeId volume) override;
  void StartRecall(VolumeId volume, bool is_background) override;
  bool DiscardCachedFile(VolumeId volume) override;
  std::optional<uint64_t> FindVerifiedChecksum(VolumeId volume) override;
  std::set<VolumeId> ListUnverifiedVolumes() const override { return presence_.GetUnverifiedVolumes(); }
  void RecordVerification(VolumeId volume) override { presence_.RecordVerification(volume); }
  bool MayRemove(VolumeId volume) override;
  bool IsUnrecovered(VolumeId volume) const override;
  std::vector<VolumeId> ListUnrecoveredVolumes() const override;
  bool HasVolume(VolumeId volume) const override;
  Task<Result<bool>> ReadIndex(VolumeId volume, IndexVisitor visitor) override;

 private:
  class Drive;

  pb::VolumeRecord GetRecord(VolumeId volume) const { return catalog_.FindVolume(volume).value_or(pb::VolumeRecord()); }
  Task<Status> ListLocalVolumes();
  // Adds those volumes of `listing` to unrecovered_volumes_ for which `is_unrecovered` holds.
  Task<> AddUnrecoveredVolumes(const RemoteStore::Listing& listing, Function<bool(VolumeId)> is_unrecovered);
  // Returns false if the back end does not have the volume that the index at `path` describes, and the disk has a file.
  Task<Result<bool>> ApplyIndex(VolumeId volume, std::string path, const pb::StoredVolume& stored,
                                IndexVisitor& visitor);
  pb::RecallState GetSiteRecallState(VolumeId volume);
  Task<Status> InstallVolume(VolumeId volume, std::string path);
  Task<Status> AdmitBlocks(const std::vector<DriveHandle::Block>& blocks);

  const ClusterConfig drive_config_;
  Disk& disk_;
  Catalog& catalog_;
  TransferDirectory transfers_;
  VolumeFiles names_;  // Only for paths.
  RemoteStore remote_;
  VolumeLedger ledger_{remote_, transfers_, catalog_};
  SiteArchive site_{remote_.GetBackend(), transfers_, catalog_};
  std::unique_ptr<VolumeDevice> files_;
  LocalVolumes local_;
  VolumePresence presence_{remote_, local_, catalog_};
  RecallQueue recalls_;
  ConcurrencyLimit removals_;
  bool is_disk_listed_ = false;
  bool is_backend_listed_ = false;
  // Those that the back end has, that the catalog does not call stored, and that VolumeRecovery has not read yet.
  std::map<VolumeId, bool /*has an index*/> unrecovered_volumes_;
  std::set<VolumeId> removed_volumes_;  // Since the start of the last listing, which may still have them.
  // For a repacked volume: the spooled volumes below this sequence number may have its copies.
  std::map<VolumeId, uint64_t> removal_barriers_;
};

}  // namespace firn
