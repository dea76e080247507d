#include "archive/remote_drive.h"

#include <algorithm>

namespace firn {
namespace {

constexpr Duration kRenewalInterval = kDriveLeaseDuration / 8;
constexpr uint64_t kMaxBatchBytes = 2 * kMiB;
constexpr uint64_t kBatchesPerSecond = 20;

}  // namespace

Task<Result<std::unique_ptr<RemoteDrive>>> RemoteDrive::Acquire(Network& network, const ClusterConfig& config,
                                                                NodeId node, pb::AcquireDriveRequest request,
                                                                TimePoint wait_deadline) {
  auto drive = std::make_unique<RemoteDrive>(network, config, node);
  request.set_lease(drive->lease_);
  while (true) {
    const Duration wait = std::min(std::max(wait_deadline, GetNow()) - GetNow(), kLongPollDuration);
    request.set_wait_ms(std::chrono::ceil<std::chrono::milliseconds>(wait).count());
    const Result<pb::AcquireDriveResponse> response =
        co_await CallNode(network, {node}, methods::kAcquireDrive, request, wait + kControlTimeout);
    if (response.ok()) {
      drive->append_offset_ = response->append_offset();
      drive->available_bytes_ = response->available_bytes();
      break;
    }
    if (response.code() != pb::BUSY || GetNow() >= wait_deadline) co_return response.status();
  }
  drive->last_contact_ = GetNow();
  drive->tasks_.Spawn(drive->RenewLease());
  co_return drive;
}

RemoteDrive::RemoteDrive(Network& network, const ClusterConfig& config, NodeId node)
    : network_(network),
      config_(config),
      node_(node),
      batch_bytes_(std::min(kMaxBatchBytes, config.archive_bandwidth / kBatchesPerSecond + 1)) {}

RemoteDrive::~RemoteDrive() {
  pb::DriveLeaseRequest request;
  request.set_lease(lease_);
  network_.Send({node_}, methods::kReleaseDrive.id, request);
}

void RemoteDrive::ReportBadCopy(const ObjectId& id) {
  pb::ObjectIds report;
  *report.add_ids() = id.ToProto();
  network_.Send({node_}, methods::kReportBadCopies.id, report);
}

void RemoteDrive::Fail(Status status) {
  if (failure_.ok()) failure_ = std::move(status);
  changed_.NotifyAll();
}

Duration RemoteDrive::EstimateSeekTime(uint64_t from_offset, uint64_t to_offset) const {
  const uint64_t distance = std::max(from_offset, to_offset) - std::min(from_offset, to_offset);
  const double fraction = static_cast<double>(distance) / static_cast<double>(config_.archive_volume_size);
  return std::chrono::ceil<Duration>(config_.archive_full_seek_time * std::min(1.0, fraction));
}

// Enough for a mount, the seeks in flight but at least a full one, and twice the bytes in flight. One pass over an
// imported volume can have many full seeks. A dead node is noticed sooner, by the renewals.
Duration RemoteDrive::GetTransferTimeout() const {
  return 2s + config_.archive_mount_latency + std::max(config_.archive_full_seek_time, seek_time_in_flight_) +
         std::chrono::seconds(2 * bytes_in_flight_ / config_.archive_bandwidth);
}

// On a narrow link a response waits behind the copies, and the next renewal must not wait for it.
Task<> RemoteDrive::RenewLease() {
  while (failure_.ok()) {
    co_await Sleep(kRenewalInterval);
    tasks_.Spawn(SendRenewal());
  }
}

Task<> RemoteDrive::SendRenewal() {
  pb::DriveLeaseRequest request;
  request.set_lease(lease_);
  const Result<pb::Empty> response =
      co_await CallNode(network_, {node_}, methods::kRenewDrive, request, kDriveLeaseDuration, kMaxTransferDuration);
  if (response.ok()) {
    last_contact_ = GetNow();
  } else if (response.code() != pb::TIMED_OUT || GetNow() - last_contact_ >= kDriveLeaseDuration) {
    Fail(Status(response.code(), fmt::format("lost the drive on node {}: {}", node_, response.status().message())));
  }
}

}  // namespace firn
