#pragma once

#include <map>
#include <memory>
#include <optional>

#include "archive/append_session.h"
#include "archive/drive_pool.h"
#include "cluster/config.h"
#include "rpc/server.h"

namespace firn {

// Serves the methods that concern drive leases: acquiring, reading, appending and flushing.
class DriveService {
 public:
  DriveService(Network& network, VolumeStore& store, const ClusterConfig& config);

  DrivePool& GetDrives() { return drives_; }
  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  // Makes an AppendSession safe against requests that are repeated or arrive late.
  struct Writer {
    Writer(VolumeStore& store, std::shared_ptr<DriveLease> lease, uint64_t volume_size)
        : session(store, std::move(lease), volume_size) {}

    AppendSession session;
    uint64_t batch = 0;  // Flushes that have started.
    bool is_flushing = false;
    std::optional<Result<pb::CopyResults>> flush_result;
    Notifier flush_ended;
  };

  Task<Result<pb::AcquireDriveResponse>> AcquireDrive(const CallContext& context,
                                                      const pb::AcquireDriveRequest& request);
  Task<Status> CheckDriveRequest(const pb::AcquireDriveRequest& request);
  Task<Result<pb::RecallVolumesResponse>> RecallVolumes(const pb::RecallVolumesRequest& request);
  Task<Result<pb::Empty>> RenewDrive(const pb::DriveLeaseRequest& request);
  Task<Result<pb::ReadCopiesResponse>> ReadRanges(const pb::ReadCopiesRequest& request);
  Task<Result<pb::Empty>> AppendPieces(pb::AppendCopiesRequest& request);
  Task<Result<pb::CopyResults>> FlushCopies(const pb::FlushCopiesRequest& request);
  static Task<> RunFlush(std::shared_ptr<Writer> writer);

  // These extend the lease. They fail with SESSION_EXPIRED if it is not granted.
  Result<std::shared_ptr<DriveLease>> UseLease(uint64_t id);
  Result<std::shared_ptr<Writer>> UseWriter(uint64_t id);

  VolumeStore& store_;
  const uint64_t volume_size_;
  const Duration recall_latency_;
  DrivePool drives_;
  std::map<uint64_t, std::shared_ptr<Writer>> writers_;  // By lease.
  uint64_t bytes_read_ = 0;
  uint64_t bytes_written_ = 0;
  TaskScope tasks_;
  RpcServer server_;
};

}  // namespace firn
