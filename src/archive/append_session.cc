#include "archive/append_session.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/limits.h"

namespace firn {
namespace {

constexpr uint64_t kMaxMergedPieceSize = 256 * kKiB;  // A larger piece is written without being copied.

Status ValidatePiece(const pb::AppendCopiesRequest::Piece& piece) {
  const uint64_t size = piece.copy().size();
  if (piece.copy().ByteSizeLong() > kMaxDescriptorSize) {
    return {pb::INVALID_ARGUMENT, fmt::format("a descriptor of {} bytes exceeds the limit of {}",
                                              piece.copy().ByteSizeLong(), kMaxDescriptorSize)};
  }
  if (size > kMaxFileSize || piece.offset() > size || piece.data().size() > size - piece.offset()) {
    return {pb::INVALID_ARGUMENT, fmt::format("offset {} and length {} do not fit an object of {} bytes",
                                              piece.offset(), piece.data().size(), size)};
  }
  return {};
}

}  // namespace

AppendSession::AppendSession(VolumeStore& store, std::shared_ptr<DriveLease> lease, uint64_t volume_size)
    : store_(store), lease_(std::move(lease)), drive_(*lease_->drive), volume_size_(volume_size) {
  volumes_.push_back(store_.AcquireVolume(drive_.GetVolume()));
  drive_.Mount(volumes_.back()->id);
}

// Unflushed copies may have left gaps, beyond which a scan of the volume could not continue.
AppendSession::~AppendSession() {
  for (const std::shared_ptr<OpenVolume>& volume : volumes_) {
    store_.ReleaseVolume(volume, failure_.ok() && copies_.empty() && IsAppendable(*volume));
  }
}

Task<Status> AppendSession::Append(Pieces pieces) {
  FIRN_CO_RETURN_IF_ERROR(failure_);
  FIRN_CO_RETURN_IF_ERROR(DrivePool::CheckLease(*lease_));
  std::vector<DriveHandle::Block> blocks;
  for (pb::AppendCopiesRequest::Piece& piece : pieces) FIRN_CO_RETURN_IF_ERROR(RecordFailure(PlanWrite(piece, blocks)));
  co_return RecordFailure(co_await drive_.Write(std::move(blocks)));
}

Status AppendSession::PlanWrite(pb::AppendCopiesRequest::Piece& piece, std::vector<DriveHandle::Block>& blocks) {
  FIRN_RETURN_IF_ERROR(ValidatePiece(piece));
  const ObjectId id = ObjectId::FromProto(piece.copy().id());
  if (copies_.size() >= kMaxBatchSize && !copy_indexes_.contains(id)) {
    return {pb::INVALID_ARGUMENT, fmt::format("a batch may have at most {} copies", kMaxBatchSize)};
  }
  std::string header = EncodeCopyHeader(piece.copy());
  pb::CopyRecord& record = AssignPosition(id, header.size(), piece.copy().size());
  if (record.header_size() != header.size() || record.size() != piece.copy().size()) {
    return {pb::INVALID_ARGUMENT, fmt::format("the descriptor of FID {:#x} differs between its pieces", id.fid)};
  }
  const auto add_block = [&](uint64_t offset, std::string bytes) {
    DriveHandle::Block* last = blocks.empty() ? nullptr : &blocks.back();
    if (last != nullptr && last->volume == record.volume() && last->offset + last->bytes.size() == offset &&
        bytes.size() <= kMaxMergedPieceSize && last->bytes.size() < 4 * kMaxMergedPieceSize) {
      last->bytes.append(bytes);
    } else {
      blocks.push_back({record.volume(), offset, std::move(bytes)});
    }
  };
  const bool is_last = piece.offset() + piece.data().size() == record.size();
  if (piece.offset() == 0) add_block(record.offset(), std::move(header));
  add_block(GetContentOffset(record) + piece.offset(), std::move(*piece.mutable_data()));
  if (is_last) {
    record.set_checksum(piece.checksum());
    record.set_is_bad(false);
    add_block(GetContentOffset(record) + record.size(), EncodeCopyTrailer(piece.checksum()));
  }
  return {};
}

// A new copy counts as bad until its last piece arrives.
pb::CopyRecord& AppendSession::AssignPosition(const ObjectId& id, uint64_t header_size, uint64_t size) {
  const auto [entry, is_new] = copy_indexes_.try_emplace(id, copies_.size());
  if (!is_new) return copies_[entry->second].record;
  if (!IsAppendable(*volumes_.back())) volumes_.push_back(store_.AcquireVolume(0));
  OpenVolume& volume = *volumes_.back();
  pb::CopyRecord& record = copies_.emplace_back(CatalogEntry{.id = id}).record;
  record.set_volume(volume.id);
  record.set_offset(volume.size);
  record.set_header_size(header_size);
  record.set_size(size);
  record.set_is_bad(true);
  volume.size = GetEndOffset(record);
  return record;
}

Task<Result<pb::CopyResults>> AppendSession::Flush() {
  FIRN_CO_RETURN_IF_ERROR(failure_);
  FIRN_CO_RETURN_IF_ERROR(DrivePool::CheckLease(*lease_));
  std::vector<Status> statuses;
  FIRN_CO_RETURN_IF_ERROR(RecordFailure(co_await VerifyBatch(statuses)));
  FIRN_CO_RETURN_IF_ERROR(co_await drive_.WaitUntilIdle());

  pb::CopyResults response;
  std::vector<CatalogEntry> accepted_copies;
  for (size_t index = 0; index < copies_.size(); ++index) {
    *response.add_results() = DecideCopy(copies_[index], statuses[index], accepted_copies);
  }
  store_.GetCatalog().PutCopies(accepted_copies);
  FIRN_CO_RETURN_IF_ERROR(RecordFailure(co_await store_.GetCatalog().Sync()));
  const auto is_damaged = [](const std::shared_ptr<OpenVolume>& volume) { return volume->is_damaged; };
  if (!accepted_copies.empty() && std::ranges::none_of(volumes_, is_damaged)) store_.GetWriteHealth().RecordSuccess();
  copies_.clear();
  copy_indexes_.clear();
  for (size_t index = 0; index + 1 < volumes_.size(); ++index) store_.ReleaseVolume(volumes_[index], false);
  volumes_.erase(volumes_.begin(), volumes_.end() - 1);
  co_return response;
}

// Appends one status to `statuses` for each copy of the batch.
Task<Status> AppendSession::VerifyBatch(std::vector<Status>& statuses) {
  for (const std::shared_ptr<OpenVolume>& volume : volumes_) {
    if (statuses.size() == copies_.size() || copies_[statuses.size()].record.volume() != volume->id) continue;
    FIRN_CO_RETURN_IF_ERROR(co_await drive_.Sync(volume->id, copies_[statuses.size()].record.offset()));
    // Asking the device notices a volume that has been removed or replaced.
    const Result<uint64_t> size = co_await store_.GetDevice().GetSize(volume->id);
    FIRN_CO_RETURN_IF_ERROR(size);
    VolumeScanner scanner = store_.CreateScanner(volume->id, *size);
    while (statuses.size() < copies_.size() && copies_[statuses.size()].record.volume() == volume->id) {
      const CatalogEntry& copy = copies_[statuses.size()];
      if (copy.record.is_bad()) {
        statuses.emplace_back(pb::CORRUPTED, "the copy is incomplete");
        continue;
      }
      statuses.push_back(co_await scanner.VerifyCopy(copy.id, copy.record));
      if (statuses.back().ok()) continue;
      if (statuses.back().code() == pb::UNAVAILABLE) co_return statuses.back();
      spdlog::error("the read-back of FID {:#x} failed: {}", copy.id.fid, statuses.back().ToString());
      volume->is_damaged = true;
      store_.GetWriteHealth().RecordFailure(statuses.back());
    }
  }
  co_return Status();
}

pb::CopyResult AppendSession::DecideCopy(const CatalogEntry& copy, const Status& read_back_status,
                                         std::vector<CatalogEntry>& accepted_copies) {
  const Catalog& catalog = store_.GetCatalog();
  pb::CopyResult result;
  *result.mutable_id() = copy.id.ToProto();
  const std::optional<pb::CopyRecord> existing = catalog.FindCopy(copy.id);
  if (catalog.IsPurged(copy.id)) {
    result.set_code(pb::STALE);
  } else if (!read_back_status.ok()) {
    result.set_code(pb::CORRUPTED);
  } else if (existing && !existing->is_bad() && !HaveSameContent(*existing, copy.record)) {
    result.set_code(pb::ALREADY_EXISTS);
  } else if (!existing || existing->is_bad() || store_.IsQueuedForRepack(existing->volume())) {
    accepted_copies.push_back(copy);
    *result.mutable_location() = store_.GetLocation(copy.record);
  } else {
    *result.mutable_location() = store_.GetLocation(*existing);
  }
  return result;
}

bool AppendSession::IsAppendable(const OpenVolume& volume) const {
  return !volume.is_damaged && volume.size < volume_size_ && !store_.IsQueuedForRepack(volume.id);
}

Status AppendSession::RecordFailure(const Status& status) {
  if (!failure_.ok() || status.ok()) return failure_;
  failure_ = status;
  if (status.code() != pb::INVALID_ARGUMENT) store_.GetWriteHealth().RecordFailure(status);
  return failure_;
}

}  // namespace firn
