#include <map>
#include <optional>

#include "archive/remote_drive.h"
#include "common/checksum.h"

namespace firn {
namespace {

constexpr int kMaxPiecesPerRequest = 512;

class RemoteVolumeWriter final : public VolumeWriter {
 public:
  explicit RemoteVolumeWriter(std::unique_ptr<RemoteDrive> drive) : drive_(std::move(drive)) {}

  uint64_t GetStartOffset() const override { return drive_->GetAppendOffset(); }
  uint64_t GetAvailableBytes() const override { return drive_->GetAvailableBytes(); }

  Task<Status> Append(const pb::CopyDescriptor& descriptor, std::string data) override {
    FIRN_CHECK(data.size() <= kMaxChunkSize, "piece of {} bytes", data.size());
    const ObjectId id = ObjectId::FromProto(descriptor.id());
    if (copies_.empty() || copies_.back().id != id) {
      copies_.push_back({.id = id});
      checksum_.emplace();
      offset_ = 0;
    }
    checksum_->Update(data);
    pb::AppendCopiesRequest::Piece& piece = *request_.add_pieces();
    *piece.mutable_copy() = descriptor;
    piece.set_offset(offset_);
    offset_ += data.size();
    request_bytes_ += data.size();
    piece.set_data(std::move(data));
    if (offset_ == descriptor.size()) {
      copies_.back().checksum = checksum_->GetDigest();
      piece.set_checksum(copies_.back().checksum);
    }
    if (request_bytes_ >= drive_->GetBatchBytes() || request_.pieces_size() >= kMaxPiecesPerRequest) SendPieces();
    co_return co_await WaitForRequests(RemoteDrive::kWindowSize - 1);
  }

  Task<Result<std::vector<FlushedCopy>>> Flush() override {
    if (!request_.pieces().empty()) SendPieces();
    FIRN_CO_RETURN_IF_ERROR(co_await WaitForRequests(0));
    if (copies_.empty()) co_return std::vector<FlushedCopy>();
    ++request_count_;
    tasks_.Spawn(RequestFlush());
    FIRN_CO_RETURN_IF_ERROR(co_await WaitForRequests(0));
    co_return std::exchange(copies_, {});
  }

 private:
  void SendPieces() {
    request_.set_batch(batch_);
    ++request_count_;
    tasks_.Spawn(RequestAppend(std::exchange(request_, {}), std::exchange(request_bytes_, 0)));
  }

  Task<> RequestAppend(pb::AppendCopiesRequest request, uint64_t byte_count) {
    if ((co_await drive_->Call(methods::kAppendCopies, std::move(request), byte_count)).ok()) EndRequest();
  }

  Task<> RequestFlush() {
    pb::FlushCopiesRequest request;
    request.set_batch(batch_++);
    const Result<pb::CopyResults> response = co_await drive_->Call(methods::kFlushCopies, request, 0);
    if (!response.ok()) co_return;
    std::map<ObjectId, const pb::CopyResult*> results;
    for (const pb::CopyResult& result : response->results()) results[ObjectId::FromProto(result.id())] = &result;
    for (FlushedCopy& copy : copies_) {
      const pb::CopyResult* result = results[copy.id];
      if (result != nullptr && result->code() == pb::OK) {
        copy.location = result->location();
      } else {
        copy.status = Status(result == nullptr ? pb::IO_ERROR : result->code(),
                             fmt::format("the archive did not accept the copy of FID {:#x}", copy.id.fid));
      }
    }
    EndRequest();
  }

  void EndRequest() {
    --request_count_;
    drive_->GetNotifier().NotifyAll();
  }

  Task<Status> WaitForRequests(size_t remaining_count) {
    while (drive_->GetFailure().ok() && request_count_ > remaining_count) co_await drive_->GetNotifier().Wait();
    co_return drive_->GetFailure();
  }

  std::unique_ptr<RemoteDrive> drive_;
  uint64_t batch_ = 0;
  std::vector<FlushedCopy> copies_;       // Of this batch.
  std::optional<FileChecksum> checksum_;  // Of the last of them, up to offset_.
  uint64_t offset_ = 0;
  pb::AppendCopiesRequest request_;  // Not sent yet.
  uint64_t request_bytes_ = 0;
  size_t request_count_ = 0;  // In flight.
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<VolumeWriter> CreateVolumeWriter(std::unique_ptr<RemoteDrive> drive) {
  return std::make_unique<RemoteVolumeWriter>(std::move(drive));
}

}  // namespace firn
