#include <algorithm>
#include <deque>
#include <optional>
#include <set>

#include "archive/remote_drive.h"
#include "common/checksum.h"

namespace firn {
namespace {

constexpr size_t kMaxPiecesPerRequest = 256;

class RemoteVolumeReader final : public VolumeReader {
 public:
  explicit RemoteVolumeReader(std::unique_ptr<RemoteDrive> drive) : drive_(std::move(drive)) {}

  Task<Status> WaitUntilMounted() override {
    co_return (co_await drive_->Call(methods::kReadCopies, pb::ReadCopiesRequest(), 0)).status();
  }

  void Enqueue(std::vector<CopyToRead> copies) override {
    for (const CopyToRead& copy : copies) {
      skipped_ids_.erase(copy.id);
      queue_.push_back({.copy = copy, .sequence = ++last_sequence_});
    }
    FillWindow();
  }

  void Skip(const ObjectId& id) override { skipped_ids_.insert(id); }

  Task<Result<std::vector<CopyPiece>>> ReadNext() override {
    std::vector<CopyPiece> pieces;
    while (pieces.empty() && !batches_.empty()) {
      while (drive_->GetFailure().ok() && !batches_.front().response) co_await drive_->GetNotifier().Wait();
      FIRN_CO_RETURN_IF_ERROR(drive_->GetFailure());
      Batch batch = std::move(batches_.front());
      batches_.pop_front();
      auto range = batch.response->mutable_ranges()->begin();
      for (const Part& part : batch.parts) {
        std::optional<CopyPiece> piece = MakePiece(part, part.is_skipped ? nullptr : &*range++);
        if (piece) pieces.push_back(*std::move(piece));
      }
      FillWindow();
    }
    FIRN_CO_RETURN_IF_ERROR(drive_->GetFailure());
    co_return pieces;
  }

 private:
  // A piece of an enqueued copy. In `queue_`, the first piece that has not been requested.
  struct Part {
    CopyToRead copy;
    uint64_t sequence = 0;  // Of the copy in the queue, which may hold an id more than once.
    uint64_t offset = 0;
    bool is_skipped = false;

    uint64_t GetLength() const { return std::min(kMaxChunkSize, copy.size - offset); }
    bool IsLast() const { return is_skipped || offset + GetLength() == copy.size; }
  };
  struct Batch {
    std::vector<Part> parts;
    std::optional<pb::ReadCopiesResponse> response;
  };

  void FillWindow() {
    while (!queue_.empty() && batches_.size() < RemoteDrive::kWindowSize) {
      Batch& batch = batches_.emplace_back();
      pb::ReadCopiesRequest request;
      for (uint64_t bytes = 0; !queue_.empty() && batch.parts.size() < kMaxPiecesPerRequest;) {
        if (!batch.parts.empty() && bytes + queue_.front().GetLength() > drive_->GetBatchBytes()) break;
        const Part& part = batch.parts.emplace_back(TakeNextPart());
        if (part.is_skipped) continue;
        pb::ReadCopiesRequest::Range& range = *request.add_ranges();
        *range.mutable_id() = part.copy.id.ToProto();
        range.set_copy_offset(part.copy.offset);
        range.set_copy_size(part.copy.size);
        range.set_checksum(part.copy.checksum);
        range.set_offset(part.offset);
        range.set_length(part.GetLength());
        bytes += part.GetLength();
      }
      tasks_.Spawn(RequestBatch(batch, std::move(request)));
    }
  }

  Part TakeNextPart() {
    Part part = queue_.front();
    part.is_skipped = skipped_ids_.erase(part.copy.id) > 0 || part.sequence == failed_sequence_;
    queue_.front().offset += part.GetLength();
    if (part.IsLast()) queue_.pop_front();
    return part;
  }

  Task<> RequestBatch(Batch& batch, pb::ReadCopiesRequest request) {
    const int range_count = request.ranges_size();
    uint64_t byte_count = 0;
    Duration seek_time = 0s;
    for (const pb::ReadCopiesRequest::Range& range : request.ranges()) {
      const uint64_t offset = range.copy_offset() + range.offset();
      byte_count += range.length();
      seek_time += drive_->EstimateSeekTime(requested_end_offset_, offset);
      requested_end_offset_ = offset + range.length();
    }
    Result<pb::ReadCopiesResponse> response =
        co_await drive_->Call(methods::kReadCopies, std::move(request), byte_count, seek_time);
    if (!response.ok()) co_return;
    if (response->ranges_size() != range_count) {
      drive_->Fail(Status(pb::IO_ERROR, fmt::format("got {} ranges for {}", response->ranges_size(), range_count)));
    }
    batch.response = *std::move(response);
    drive_->GetNotifier().NotifyAll();
  }

  // `range` is null for a skipped part. Returns nothing for the rest of a copy that has already failed.
  std::optional<CopyPiece> MakePiece(const Part& part, pb::ReadCopiesResponse::Range* range) {
    if (part.sequence == failed_sequence_) return std::nullopt;
    CopyPiece piece{.id = part.copy.id, .offset = part.offset, .is_last = part.IsLast()};
    if (range == nullptr) {
      piece.status = Status(pb::CANCELED);
    } else if (range->code() != pb::OK) {
      piece.status = Status(range->code(), fmt::format("cannot read the archive copy of FID {:#x}", piece.id.fid));
    } else {
      piece.data = std::move(*range->mutable_data());
      if (range->has_copy()) piece.descriptor = std::move(*range->mutable_copy());
      piece.status = VerifyPiece(part, *range, piece);
    }
    if (!piece.status.ok()) {
      failed_sequence_ = part.sequence;
      piece.is_last = true;
      piece.data.clear();
    }
    return piece;
  }

  // Sets the checksum of a last piece.
  Status VerifyPiece(const Part& part, const pb::ReadCopiesResponse::Range& range, CopyPiece& piece) {
    const bool is_whole = part.offset == 0 && part.IsLast();
    if (!is_whole) {
      if (part.offset == 0) checksum_.emplace();
      checksum_->Update(piece.data);
    }
    if (!part.IsLast()) return {};
    piece.checksum = is_whole ? ComputeHash(piece.data) : checksum_->GetDigest();
    const bool uses_site_digest = part.copy.checksum == kUnknownChecksum && range.has_verified_checksum();
    const uint64_t expected_checksum = uses_site_digest ? range.verified_checksum() : part.copy.checksum;
    if (piece.checksum == expected_checksum || expected_checksum == kUnknownChecksum) return {};
    drive_->ReportBadCopy(part.copy.id);
    return {pb::CORRUPTED, fmt::format("the archive copy of FID {:#x} does not match its checksum {:#x}",
                                       part.copy.id.fid, expected_checksum)};
  }

  std::unique_ptr<RemoteDrive> drive_;
  std::deque<Part> queue_;
  std::deque<Batch> batches_;
  std::set<ObjectId> skipped_ids_;
  uint64_t requested_end_offset_ = 0;  // In the volume, of the last requested range.
  uint64_t last_sequence_ = 0;
  uint64_t failed_sequence_ = 0;
  std::optional<FileChecksum> checksum_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<VolumeReader> CreateVolumeReader(std::unique_ptr<RemoteDrive> drive) {
  return std::make_unique<RemoteVolumeReader>(std::move(drive));
}

}  // namespace firn
