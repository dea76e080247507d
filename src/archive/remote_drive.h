#pragma once

#include <algorithm>
#include <memory>

#include <absl/cleanup/cleanup.h>

#include "archive/archive_client.h"
#include "archive/archive_methods.h"
#include "io/task_scope.h"

namespace firn {

// The holder's side of a drive lease. It renews the lease, notices its loss, and releases it when destroyed.
class RemoteDrive {
 public:
  // Requests in flight. They cover the round trip and the holder's pauses, so that the drive keeps streaming.
  static constexpr size_t kWindowSize = 6;

  // Sets the lease and the wait in `request`. Errors are those of ArchiveClient::OpenReader.
  static Task<Result<std::unique_ptr<RemoteDrive>>> Acquire(Network& network, const ClusterConfig& config, NodeId node,
                                                            pb::AcquireDriveRequest request, TimePoint wait_deadline);
  RemoteDrive(Network& network, const ClusterConfig& config, NodeId node);
  RemoteDrive(const RemoteDrive&) = delete;
  ~RemoteDrive();

  // Sets the lease in `request` and repeats it while responses are lost or BUSY. Any other error loses the drive.
  // `byte_count` is the content that the drive transfers for it, and `seek_time` the sum of its seeks.
  template <typename Request, typename Response>
  Task<Result<Response>> Call(Method<Request, Response> method, Request request, uint64_t byte_count,
                              Duration seek_time = 0s) {
    request.set_lease(lease_);
    bytes_in_flight_ += byte_count;
    seek_time_in_flight_ += seek_time;
    const absl::Cleanup subtract = [this, byte_count, seek_time] {
      bytes_in_flight_ -= byte_count;
      seek_time_in_flight_ -= seek_time;
    };
    int timeout_factor = 1;
    while (failure_.ok()) {
      const Duration timeout =
          timeout_factor * (method.id == methods::kFlushCopies.id ? kControlTimeout : GetTransferTimeout());
      Result<Response> response = co_await CallNode(network_, {node_}, method, request, timeout, kMaxTransferDuration);
      if (response.ok()) {
        last_contact_ = GetNow();
        co_return response;
      }
      if (response.code() == pb::TIMED_OUT) {
        timeout_factor = std::min(2 * timeout_factor, kMaxTimeoutFactor);
        co_await Sleep(kRetryDelay);
      } else if (response.code() != pb::BUSY) {
        Fail(response.status());
      }
    }
    co_return failure_;
  }

  void ReportBadCopy(const ObjectId& id);

  Duration EstimateSeekTime(uint64_t from_offset, uint64_t to_offset) const;

  uint64_t GetAppendOffset() const { return append_offset_; }
  uint64_t GetAvailableBytes() const { return available_bytes_; }

  // Small pieces are batched up to this many bytes: less on a slow drive, so that the first does not wait for the last.
  uint64_t GetBatchBytes() const { return batch_bytes_; }

  // An error once the drive is lost.
  const Status& GetFailure() const { return failure_; }
  void Fail(Status status);
  // Notified when the drive is lost. Users notify it for their own events, to wait for either.
  Notifier& GetNotifier() { return changed_; }

 private:
  static constexpr Duration kControlTimeout = 2 * kLongPollDuration;
  static constexpr Duration kRetryDelay = 20ms;
  static constexpr int kMaxTimeoutFactor = 1024;

  Duration GetTransferTimeout() const;
  Task<> RenewLease();
  Task<> SendRenewal();

  Network& network_;
  const ClusterConfig& config_;
  const NodeId node_;
  const uint64_t lease_ = GetRandom();
  const uint64_t batch_bytes_;
  uint64_t append_offset_ = 0;
  uint64_t available_bytes_ = 0;
  uint64_t bytes_in_flight_ = 0;
  Duration seek_time_in_flight_ = 0s;
  TimePoint last_contact_;
  Status failure_;
  Notifier changed_;
  TaskScope tasks_;
};

std::unique_ptr<VolumeReader> CreateVolumeReader(std::unique_ptr<RemoteDrive> drive);
std::unique_ptr<VolumeWriter> CreateVolumeWriter(std::unique_ptr<RemoteDrive> drive);

}  // namespace firn
