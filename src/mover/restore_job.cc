#include <algorithm>
#include <deque>

#include "mover/job.h"
#include "mover/unreadable_copies.h"
#include "mover/volume_sweep.h"

namespace firn::mover {
namespace {

// The drive's queue holds one to two windows. That covers a round of claims, and bounds a blocked reader's wait.
constexpr Duration kWindowDuration = 200ms;
// In full seeks. A detour takes two at most, and two thirds of one on average for a single reader.
constexpr int kDetourIntervalFactor = 8;
constexpr size_t kMaxQueuedCopies = 1024;
constexpr Duration kCancellationCheckInterval = 250ms;

// Sweeps one volume with one drive. Run claims and keeps the drive's queue full, while ReadCopies empties it.
class RestoreJob {
 public:
  RestoreJob(JobContext context, JobControl& control)
      : context_(context),
        control_(control),
        window_size_(GetTransferSize(context.config, kWindowDuration)),
        sweep_(context.claims, GetShardCount(context.router.GetMap()), control.assignment.restore_volume(),
               window_size_, kDetourIntervalFactor * context.config.archive_full_seek_time),
        unreadable_copies_(context.archive, control.assignment.nodes(0)) {}

  Task<Status> Run() {
    const Status status = co_await SweepVolume();
    tasks_.CancelAll();
    reader_.reset();
    co_await unreadable_copies_.WaitUntilResolved();
    co_return status;
  }

 private:
  struct QueuedCopy {
    std::shared_ptr<TemporaryFile> file;
    uint64_t unread_bytes = 0;
    bool is_skipped = false;
  };

  Task<Status> SweepVolume() {
    // Even a job that is preempted at once takes its volume's blocked readers.
    std::vector<std::unique_ptr<ActiveClaim>> first_claims = co_await sweep_.ClaimNext();
    if (first_claims.empty() && sweep_.IsFinished()) co_return Status();
    FIRN_CO_RETURN_IF_ERROR(co_await OpenReader());
    EnqueueClaims(std::move(first_claims));
    while (read_status_.ok()) {
      if (control_.IsDraining()) EnqueueClaims(sweep_.TakeReaderClaims());
      const bool has_live_claims = SkipEndedClaims();
      const bool can_claim = !control_.IsDraining() && (!is_mounted_ || !sweep_.IsFinished());
      if (!can_claim && !has_live_claims) break;
      if (can_claim && is_mounted_ && queued_bytes_ < window_size_ && queue_.size() < kMaxQueuedCopies) {
        EnqueueClaims(co_await sweep_.ClaimNext());
      } else {
        co_await control_.changed.Wait(GetNow() + kCancellationCheckInterval);
      }
    }
    co_return read_status_;
  }

  void EnqueueClaims(std::vector<std::unique_ptr<ActiveClaim>> claims) {
    if (claims.empty()) return;
    if (!reader_) {
      for (auto& claim : claims) RejectCopy(std::make_shared<TemporaryFile>(std::move(claim)));
      return;
    }
    std::vector<CopyToRead> copies;
    for (std::unique_ptr<ActiveClaim>& claim : claims) {
      const pb::ArchiveObject& object = claim->message().restore().object();
      copies.push_back(
          {ObjectId::FromProto(object.id()), sweep_.FindLocation(*claim)->offset(), object.size(), object.checksum()});
      queued_bytes_ += object.size();
      queue_.push_back({std::make_shared<TemporaryFile>(std::move(claim)), copies.back().size});
    }
    reader_->Enqueue(std::move(copies));
    copies_enqueued_.NotifyAll();
  }

  Task<Status> OpenReader() {
    Result<std::unique_ptr<VolumeReader>> reader = co_await context_.archive.OpenReader(
        control_.assignment.nodes(0), control_.assignment.restore_volume(), GetNow() + kDriveWaitTimeout);
    if (reader.code() == pb::NOT_FOUND) {
      HandleMount();
      co_return Status();
    }
    FIRN_CO_RETURN_IF_ERROR(reader);
    reader_ = std::move(*reader);
    tasks_.Spawn(ReadCopies());
    co_return Status();
  }

  // Bulk claims wait for the mount, so that the sweep includes the requests that arrive during it.
  void HandleMount() {
    is_mounted_ = true;
    sweep_.StartBulkClaims();
    control_.changed.NotifyAll();
  }

  // Stops the reading of claims that have ended or are preempted. Returns whether any other remains.
  bool SkipEndedClaims() {
    bool has_live_claims = false;
    for (QueuedCopy& copy : queue_) {
      ActiveClaim& claim = *copy.file->claim;
      if (control_.IsDraining()) claim.Preempt();
      has_live_claims |= !claim.HasEnded();
      if (!claim.HasEnded() || std::exchange(copy.is_skipped, true)) continue;
      reader_->Skip(ObjectId::FromProto(claim.message().restore().object().id()));
    }
    return has_live_claims;
  }

  Task<> ReadCopies() {
    read_status_ = co_await reader_->WaitUntilMounted();
    HandleMount();
    while (read_status_.ok()) {
      while (queue_.empty()) co_await copies_enqueued_.Wait();
      co_await context_.temporary_files.WaitForCapacity();
      Result<std::vector<CopyPiece>> pieces = co_await reader_->ReadNext();
      read_status_ = pieces.status();
      if (pieces.ok()) {
        for (CopyPiece& piece : *pieces) HandlePiece(std::move(piece));
      }
      control_.changed.NotifyAll();
    }
  }

  void HandlePiece(CopyPiece piece) {
    FIRN_CHECK(!queue_.empty());
    const std::shared_ptr<TemporaryFile> file = queue_.front().file;
    FIRN_CHECK(piece.id == ObjectId::FromProto(file->claim->message().restore().object().id()));
    uint64_t& unread_bytes = queue_.front().unread_bytes;
    const uint64_t read_bytes = piece.is_last ? unread_bytes : std::min<uint64_t>(unread_bytes, piece.data.size());
    unread_bytes -= read_bytes;
    queued_bytes_ -= read_bytes;
    if (piece.is_last) queue_.pop_front();

    if (piece.status.ok()) {
      context_.temporary_files.AddPiece(file, std::move(piece));
    } else if (piece.status.code() == pb::CANCELED) {
      file->claim->Fail(pb::CANCELED);
    } else if (!file->claim->HasEnded()) {
      RejectCopy(file);
    }
  }

  void RejectCopy(const std::shared_ptr<TemporaryFile>& file) {
    unreadable_copies_.Add(file, *sweep_.FindLocation(*file->claim));
  }

  JobContext context_;
  JobControl& control_;
  const uint64_t window_size_;
  VolumeSweep sweep_;
  UnreadableCopies unreadable_copies_;
  std::unique_ptr<VolumeReader> reader_;  // Stays null if the node has lost or erased the volume.
  bool is_mounted_ = false;
  std::deque<QueuedCopy> queue_;  // Mirrors the reader's queue.
  uint64_t queued_bytes_ = 0;
  Status read_status_;
  Notifier copies_enqueued_;
  TaskScope tasks_;
};

}  // namespace

Task<Status> RunRestoreJob(JobContext context, JobControl& control) {
  RestoreJob job(context, control);
  co_return co_await job.Run();
}

}  // namespace firn::mover
