#include "archive/drive_service.h"

#include "archive/archive_methods.h"
#include "archive/copy_reader.h"
#include "cluster/placement.h"
#include "common/limits.h"

namespace firn {
namespace {

// A writer that could not store one piece is refused before it costs a mount.
constexpr uint64_t kMinWriterSpace = 64 * kKiB;

pb::DriveStatus::State GetPurpose(const pb::AcquireDriveRequest& request) {
  if (request.volume() == 0) return pb::DriveStatus::APPENDING;
  return request.is_for_repacking() ? pb::DriveStatus::REPACKING : pb::DriveStatus::READING;
}

}  // namespace

DriveService::DriveService(Network& network, VolumeStore& store, const ClusterConfig& config)
    : store_(store),
      volume_size_(config.archive_volume_size),
      recall_latency_(FindNode(config, store.GetNode())->archive.recall_latency),
      drives_(network, store, config.archive_mount_latency, [this](uint64_t lease) { writers_.erase(lease); }),
      server_(network) {
  server_.Register(methods::kAcquireDrive,
                   [this](const CallContext& context, auto& request) { return AcquireDrive(context, request); });
  server_.Register(methods::kRecallVolumes,
                   [this](const CallContext&, auto& request) { return RecallVolumes(request); });
  server_.Register(methods::kRenewDrive, [this](const CallContext&, auto& request) { return RenewDrive(request); });
  server_.RegisterOneWay(methods::kReleaseDrive, [this](const CallContext&, auto& request) {
    if (const std::shared_ptr<DriveLease> lease = drives_.FindLease(request.lease())) drives_.Release(*lease);
  });
  server_.Register(methods::kReadCopies, [this](const CallContext&, auto& request) { return ReadRanges(request); });
  server_.Register(methods::kAppendCopies, [this](const CallContext&, auto& request) { return AppendPieces(request); });
  server_.Register(methods::kFlushCopies, [this](const CallContext&, auto& request) { return FlushCopies(request); });
}

void DriveService::FillStatus(pb::ArchiveNodeStatus& status) const {
  drives_.FillStatus(status);
  store_.GetWriteHealth().FillStatus(status);
  status.set_bytes_read(bytes_read_);
  status.set_bytes_written(bytes_written_);
}

Task<Result<pb::AcquireDriveResponse>> DriveService::AcquireDrive(const CallContext& context,
                                                                  const pb::AcquireDriveRequest& request) {
  if (!drives_.FindLease(request.lease())) FIRN_CO_RETURN_IF_ERROR(co_await CheckDriveRequest(request));
  std::shared_ptr<DriveLease> lease = drives_.FindLease(request.lease());
  if (!lease) {
    lease = drives_.Request(
        {.id = request.lease(),
         .purpose = GetPurpose(request),
         .volume = request.volume(),
         .append_offset = request.has_append_offset() ? std::optional(request.append_offset()) : std::nullopt,
         .holder = context.node});
  }
  lease->expiry = GetNow() + kDriveLeaseDuration;
  const Duration wait = std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kLongPollDuration);
  if (lease->phase == DriveLease::Phase::kWaiting && wait > 0s) co_await lease->phase_changed.Wait(GetNow() + wait);
  if (lease->phase != DriveLease::Phase::kGranted) {
    if (wait == 0s) drives_.Release(*lease);
    co_return Status(pb::BUSY, "no drive is free, or another drive holds the volume");
  }
  lease->expiry = GetNow() + kDriveLeaseDuration;
  pb::AcquireDriveResponse response;
  if (lease->purpose == pb::DriveStatus::APPENDING) {
    std::shared_ptr<Writer>& writer = writers_[lease->id];
    if (!writer) writer = std::make_shared<Writer>(store_, lease, volume_size_);
    response.set_append_offset(writer->session.GetAppendOffset());
    const Result<DiskSpace> space = co_await store_.GetDevice().GetSpace();
    FIRN_CO_RETURN_IF_ERROR(space);
    response.set_available_bytes(space->available_bytes);
  }
  co_return response;
}

Task<Status> DriveService::CheckDriveRequest(const pb::AcquireDriveRequest& request) {
  if (request.volume() == 0) {
    FIRN_CO_RETURN_IF_ERROR(co_await store_.GetDevice().CheckWritable());
    const Result<DiskSpace> space = co_await store_.GetDevice().GetSpace();
    if (!space.ok() || space->available_bytes >= kMinWriterSpace) co_return space.status();
    co_return Status(pb::NO_SPACE, fmt::format("the archive has only {} bytes available", space->available_bytes));
  }
  const std::optional<pb::VolumeRecord> volume = store_.GetCatalog().FindVolume(request.volume());
  if (IsImportedVolume(request.volume()) || (volume && volume->copy_count() > 0) ||
      store_.GetRecovery().HasUnidentifiedRanges(request.volume()))
    co_return request.reads_only_headers() ? Status() : store_.GetDevice().RequireOnline(request.volume());
  co_return Status(pb::NOT_FOUND, fmt::format("this node has no copy in volume {:#x}", request.volume()));
}

// A node whose disk fails does not answer, so that the shards recall the other copies.
Task<Result<pb::RecallVolumesResponse>> DriveService::RecallVolumes(const pb::RecallVolumesRequest& request) {
  VolumeDevice& device = store_.GetDevice();
  pb::ArchiveNodeStatus status;
  device.FillStatus(status);
  if (status.is_stalled() || status.is_volume_directory_unavailable())
    co_return Status(pb::UNAVAILABLE, "the node cannot use its disk");
  for (const pb::ArchiveObject& object : request.objects()) store_.AdoptCopy(object);
  pb::RecallVolumesResponse response;
  response.set_recall_latency_ms(ToMilliseconds(recall_latency_));
  for (const pb::RecallVolumesRequest::Volume& volume : request.volumes()) {
    if (volume.starts_recall()) device.StartRecall(volume.id(), /*is_background=*/false);
    response.add_states(device.GetRecallState(volume.id()));
  }
  co_return response;
}

Task<Result<pb::Empty>> DriveService::RenewDrive(const pb::DriveLeaseRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(UseLease(request.lease()));
  co_return pb::Empty();
}

Task<Result<pb::ReadCopiesResponse>> DriveService::ReadRanges(const pb::ReadCopiesRequest& request) {
  const Result<std::shared_ptr<DriveLease>> lease = UseLease(request.lease());
  FIRN_CO_RETURN_IF_ERROR(lease);
  Result<pb::ReadCopiesResponse> response = co_await ReadCopies(store_, *(*lease)->drive, request);
  FIRN_CO_RETURN_IF_ERROR(response);
  if ((*lease)->purpose == pb::DriveStatus::REPACKING) co_return response;
  for (const pb::ReadCopiesResponse::Range& range : response->ranges()) bytes_read_ += range.data().size();
  co_return response;
}

Task<Result<pb::Empty>> DriveService::AppendPieces(pb::AppendCopiesRequest& request) {
  const Result<std::shared_ptr<Writer>> writer = UseWriter(request.lease());
  FIRN_CO_RETURN_IF_ERROR(writer);
  if (request.batch() != (*writer)->batch || (*writer)->is_flushing) {
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("batch {} is not open", request.batch()));
  }
  for (const pb::AppendCopiesRequest::Piece& piece : request.pieces()) bytes_written_ += piece.data().size();
  FIRN_CO_RETURN_IF_ERROR(co_await (*writer)->session.Append(std::move(*request.mutable_pieces())));
  co_return pb::Empty();
}

Task<Result<pb::CopyResults>> DriveService::FlushCopies(const pb::FlushCopiesRequest& request) {
  const Result<std::shared_ptr<Writer>> found = UseWriter(request.lease());
  FIRN_CO_RETURN_IF_ERROR(found);
  Writer& writer = **found;
  if (request.batch() == writer.batch && !writer.is_flushing) tasks_.Spawn(RunFlush(*found));
  if (writer.is_flushing) co_await writer.flush_ended.Wait(GetNow() + kLongPollDuration);
  if (request.batch() + 1 != writer.batch || writer.batch == 0) {
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("batch {} is not the last one", request.batch()));
  }
  if (writer.is_flushing) co_return Status(pb::BUSY, "the flush is in progress");
  co_return *writer.flush_result;
}

Task<> DriveService::RunFlush(std::shared_ptr<Writer> writer) {
  ++writer->batch;
  writer->is_flushing = true;
  writer->flush_result = co_await writer->session.Flush();
  writer->is_flushing = false;
  writer->flush_ended.NotifyAll();
}

Result<std::shared_ptr<DriveLease>> DriveService::UseLease(uint64_t id) {
  std::shared_ptr<DriveLease> lease = drives_.FindLease(id);
  if (!lease) return Status(pb::SESSION_EXPIRED, fmt::format("drive lease {:#x} has lapsed", id));
  FIRN_RETURN_IF_ERROR(DrivePool::CheckLease(*lease));
  lease->expiry = GetNow() + kDriveLeaseDuration;
  return lease;
}

Result<std::shared_ptr<DriveService::Writer>> DriveService::UseWriter(uint64_t id) {
  FIRN_RETURN_IF_ERROR(UseLease(id));
  const auto writer = writers_.find(id);
  if (writer != writers_.end()) return writer->second;
  return Status(pb::INVALID_ARGUMENT, fmt::format("drive lease {:#x} is not for appending", id));
}

}  // namespace firn
