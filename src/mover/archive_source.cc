#include "mover/archive_source.h"

#include <algorithm>

namespace firn::mover {
namespace {

constexpr Duration kClaimDuration = 500ms;
constexpr uint64_t kMaxPendingBytes = 32 * kMiB;
constexpr size_t kMaxPendingPieces = 2 * kMaxClaimsPerCall;
constexpr Duration kReadTimeout = 20s;

void AppendOverlappingExtents(const pb::Layout& layout, uint64_t begin, uint64_t end,
                              std::vector<pb::Extent>& extents) {
  for (const pb::Extent& extent : layout.extents()) {
    if (extent.offset() < end && extent.offset() + extent.length() > begin) extents.push_back(extent);
  }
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
    if (!ShouldSkip(*piece.claim)) co_return Piece{std::move(piece.claim), std::move(data), piece.is_last};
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
    ClaimBatch batch = co_await context_.claims.ClaimArchives(control_.assignment.archive_shard(), request).Take();
    if (batch.claims.empty()) break;
    for (std::unique_ptr<ActiveClaim>& claim : batch.claims) co_await StartReads(std::move(claim));
  }
  is_exhausted_ = true;
  pieces_changed_.NotifyAll();
}

Task<> ArchiveSource::StartReads(std::shared_ptr<ActiveClaim> claim) {
  const uint64_t file_size = claim->message().archive().attributes().size();
  uint64_t offset = 0;
  do {
    while (pending_bytes_ >= kMaxPendingBytes || pieces_.size() >= kMaxPendingPieces) co_await pieces_changed_.Wait();
    if (ShouldSkip(*claim)) break;
    const uint64_t size = std::min(kMaxChunkSize, file_size - offset);
    pieces_.push_back({claim, size, offset + size == file_size});
    pending_bytes_ += size;
    tasks_.Spawn(ReadPiece(pieces_.back(), offset));
    pieces_changed_.NotifyAll();
    offset += size;
  } while (offset < file_size);
}

Task<> ArchiveSource::ReadPiece(PendingPiece piece, uint64_t offset) {
  Result<std::string> data = co_await ReadRange(piece.claim->message(), offset, piece.size, false);
  // A compaction may have replaced the chunks. It keeps the content, so the attempt goes on.
  if (data.code() == pb::NOT_FOUND) data = co_await ReadRange(piece.claim->message(), offset, piece.size, true);
  if (!data.ok()) piece.claim->Fail(data.code() == pb::TIMED_OUT ? pb::UNAVAILABLE : data.code());
  piece.data.Set(data.ok() ? std::move(*data) : std::string());
}

Task<Result<std::string>> ArchiveSource::ReadRange(const pb::Claim& claim, uint64_t offset, uint64_t size,
                                                   bool is_layout_stale) {
  if (size == 0) co_return std::string();
  const TimePoint deadline = GetNow() + kReadTimeout;
  const uint64_t end = offset + size;
  std::vector<pb::Extent> extents;
  pb::GetClaimedLayoutRequest request;
  *request.mutable_attempt() = claim.attempt();
  request.set_offset(offset);
  if (!is_layout_stale && claim.archive().layout().end() >= end) {
    AppendOverlappingExtents(claim.archive().layout(), offset, end, extents);
    request.set_offset(end);
  }
  while (request.offset() < end) {
    const Result<pb::Layout> layout =
        co_await context_.router.Call(GetShard(claim.attempt().fid()), methods::kGetClaimedLayout, request, deadline);
    FIRN_CO_RETURN_IF_ERROR(layout);
    // After a compaction between two calls, the first extent can overlap the earlier ones.
    if (!extents.empty() && !layout->extents().empty() && layout->extents(0).offset() < request.offset()) {
      co_return Status(pb::UNAVAILABLE, "the layout changed between two of its ranges");
    }
    AppendOverlappingExtents(*layout, offset, end, extents);
    request.set_offset(layout->end());
  }
  co_return co_await context_.chunks.ReadExtents(std::move(extents), offset, size, deadline);
}

bool ArchiveSource::ShouldSkip(ActiveClaim& claim) const {
  if (control_.IsDraining()) claim.Preempt();
  return claim.HasEnded();
}

}  // namespace firn::mover
