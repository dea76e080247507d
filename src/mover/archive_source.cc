#include "mover/archive_source.h"

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

namespace firn::mover {
namespace {

constexpr Duration kClaimDuration = 500ms;
constexpr uint64_t kMaxPendingBytes = 32 * kMiB;
constexpr size_t kMaxPendingPieces = 2 * kMaxClaimsPerCall;

void FailClaim(ActiveClaim& claim, const Status& status) {
  if (status.code() == pb::FILE_TOO_LARGE) spdlog::warn("cannot archive a file: {}", status.message());
  claim.Fail(status.code() == pb::TIMED_OUT ? pb::UNAVAILABLE : status.code());
}

}  // namespace

ArchiveSource::ArchiveSource(JobContext context, const JobControl& control) : context_(context), control_(control) {
  tasks_.Spawn(ClaimFiles());
}

Task<std::optional<ArchiveSource::Piece>> ArchiveSource::ReadNext() {
  while (true) {
    while (pieces_.empty() && !is_exhausted_) co_await pieces_changed_.Wait();
    if (pieces_.empty()) co_return std::nullopt;
    std::string data = co_await pieces_.front().data.Take();
    PendingPiece piece = std::move(pieces_.front());
    pieces_.pop_front();
    pending_bytes_ -= piece.size;
    pieces_changed_.NotifyAll();
    if (!ShouldSkip(piece.file->GetClaim())) co_return Piece{std::move(piece.file), std::move(data), piece.is_last};
  }
}

void ArchiveSource::FailClaims(ErrorCode error) {
  for (const std::weak_ptr<ActiveClaim>& entry : claims_) {
    if (const std::shared_ptr<ActiveClaim> claim = entry.lock()) claim->Fail(error);
  }
}

Task<> ArchiveSource::ClaimFiles() {
  pb::ClaimArchivesRequest request;
  request.set_uid(control_.assignment.uid());
  request.set_max_count(kMaxClaimsPerCall);
  request.set_max_bytes(GetTransferSize(context_.config, kClaimDuration));
  while (!control_.IsDraining()) {
    // Claiming far ahead of the drives would leave nothing for another drive to share.
    while (pending_bytes_ > request.max_bytes()) co_await pieces_changed_.Wait();
    if (!is_claiming_) break;
    ClaimBatch batch = co_await context_.claims.ClaimArchives(control_.assignment.archive_shard(), request).Take();
    if (batch.claims.empty()) break;
    std::vector<std::shared_ptr<ActiveClaim>> claims(std::make_move_iterator(batch.claims.begin()),
                                                     std::make_move_iterator(batch.claims.end()));
    std::erase_if(claims_, std::mem_fn(&std::weak_ptr<ActiveClaim>::expired));
    claims_.insert(claims_.end(), claims.begin(), claims.end());
    for (std::shared_ptr<ActiveClaim>& claim : claims) co_await StartReads(std::move(claim));
  }
  is_exhausted_ = true;
  pieces_changed_.NotifyAll();
}

Task<> ArchiveSource::StartReads(std::shared_ptr<ActiveClaim> claim) {
  const Result<std::shared_ptr<ClaimedFile>> file = co_await ClaimedFile::Open(context_, claim);
  if (!file.ok()) co_return FailClaim(*claim, file.status());
  const uint64_t object_size = (*file)->GetDescriptor().size();
  uint64_t offset = 0;
  do {
    while (pending_bytes_ >= kMaxPendingBytes || pieces_.size() >= kMaxPendingPieces) co_await pieces_changed_.Wait();
    if (ShouldSkip(*claim)) break;
    const uint64_t size = std::min(kMaxChunkSize, object_size - offset);
    pieces_.push_back({*file, size, offset + size == object_size});
    pending_bytes_ += size;
    tasks_.Spawn(ReadPiece(pieces_.back(), offset));
    pieces_changed_.NotifyAll();
    offset += size;
  } while (offset < object_size);
}

Task<> ArchiveSource::ReadPiece(PendingPiece piece, uint64_t offset) {
  Result<std::string> data = co_await piece.file->Read(offset, piece.size);
  if (!data.ok()) FailClaim(piece.file->GetClaim(), data.status());
  piece.data.Set(data.ok() ? std::move(*data) : std::string());
}

bool ArchiveSource::ShouldSkip(ActiveClaim& claim) const {
  if (control_.IsDraining()) claim.Preempt();
  return claim.HasEnded();
}

}  // namespace firn::mover
