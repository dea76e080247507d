#include <algorithm>
#include <map>
#include <ranges>

#include <spdlog/spdlog.h>

#include "archive/volume_format.h"
#include "common/transient_errors.h"
#include "mover/archive_source.h"

namespace firn::mover {
namespace {

constexpr Duration kFlushInterval = 500ms;
constexpr Duration kMaxUnneededReadBackTime = 2s;
constexpr size_t kMaxUnflushedCopies = 1024;
constexpr Duration kMaxDriveRetryDelay = 50ms;

using FlushResult = Result<std::vector<VolumeWriter::FlushedCopy>>;

// Appends the same files to one drive of each of the assignment's nodes.
class ArchiveJob {
 public:
  ArchiveJob(JobContext context, JobControl& control)
      : context_(context), control_(control), source_(context, control) {}

  Task<Status> Run() {
    const Status status = co_await CopyFiles();
    // A node that is silent or busy does not count as a failure of the files, which are queued again.
    const ErrorCode code = status.code();
    const bool is_transient =
        IsRetryable(code) || code == pb::BUSY || code == pb::SESSION_EXPIRED || code == pb::OVERLOADED;
    if (!status.ok() && !is_transient) source_.FailClaims(code == pb::NO_SPACE ? pb::NO_SPACE : pb::IO_ERROR);
    co_return status;
  }

 private:
  struct UnflushedCopy {
    std::shared_ptr<ClaimedFile> file;
    pb::ArchiveObject object;
  };

  Task<Status> CopyFiles() {
    // No file can be released before its flush, so a batch should not wait for several mounts.
    const uint64_t flush_size =
        std::min(GetTransferSize(context_.config, kFlushInterval), context_.config.archive_volume_size);
    uint64_t unflushed_bytes = 0;
    while (std::optional<ArchiveSource::Piece> piece = co_await source_.ReadNext()) {
      const pb::CopyDescriptor& descriptor = piece->file->GetDescriptor();
      current_file_ = piece->file;
      if (writers_.empty()) FIRN_CO_RETURN_IF_ERROR(co_await OpenWriters());
      const ObjectId id = ObjectId::FromProto(descriptor.id());
      if (!unflushed_copies_.contains(id)) {
        if (!ReserveSpace(*piece->file)) continue;
        // If this file is preempted, its batch must hold no complete copy, for which the drive would read it all back.
        if (!unflushed_copies_.empty() &&
            descriptor.size() > GetTransferSize(context_.config, kMaxUnneededReadBackTime)) {
          FIRN_CO_RETURN_IF_ERROR(co_await FlushCopies());
          unflushed_bytes = 0;
        }
      }
      unflushed_copies_.try_emplace(id, UnflushedCopy{piece->file});
      unflushed_bytes += piece->data.size();
      piece->file->GetClaim().RecordSentCopy();
      for (size_t index = 1; index < writers_.size(); ++index) {
        FIRN_CO_RETURN_IF_ERROR(co_await writers_[index]->Append(descriptor, piece->data));
      }
      FIRN_CO_RETURN_IF_ERROR(co_await writers_.front()->Append(descriptor, std::move(piece->data)));
      if (piece->is_last && (unflushed_bytes >= flush_size || unflushed_copies_.size() >= kMaxUnflushedCopies)) {
        FIRN_CO_RETURN_IF_ERROR(co_await FlushCopies());
        unflushed_bytes = 0;
      }
    }
    co_return NeedsFinalFlush(unflushed_bytes) ? co_await FlushCopies() : Status();
  }

  // A flush reads back all `unflushed_bytes`, even if no claim needs them. Without it, the volumes take no further
  // copy.
  bool NeedsFinalFlush(uint64_t unflushed_bytes) const {
    if (unflushed_copies_.empty()) return false;
    return unflushed_bytes <= GetTransferSize(context_.config, kMaxUnneededReadBackTime) ||
           std::ranges::any_of(unflushed_copies_ | std::views::values,
                               [](const UnflushedCopy& copy) { return !copy.file->GetClaim().HasEnded(); });
  }

  // A write that the archive refuses fails its whole batch, so a file that does not fit is ended before it is sent. The
  // job then claims no more, because the next assignment knows the current space and may get other nodes.
  bool ReserveSpace(const ClaimedFile& file) {
    const uint64_t size = GetCopySize(file.GetDescriptor());
    const uint64_t available_bytes =
        std::ranges::min(writers_ | std::views::transform(&VolumeWriter::GetAvailableBytes));
    if (reserved_bytes_ + size <= available_bytes) {
      reserved_bytes_ += size;
      return true;
    }
    file.GetClaim().Fail(size > available_bytes ? pb::NO_SPACE : pb::CANCELED);
    source_.StopClaiming();
    return false;
  }

  // Waits only for the first drive. If another is busy, gives up those that it holds and waits for that one next.
  Task<Status> OpenWriters() {
    std::vector<NodeId> nodes(control_.assignment.nodes().begin(), control_.assignment.nodes().end());
    const TimePoint deadline = GetNow() + kDriveWaitTimeout;
    while (writers_.size() < nodes.size()) {
      const size_t index = writers_.size();
      Result<std::unique_ptr<VolumeWriter>> writer =
          co_await (index == 0 ? context_.archive.OpenWriter(nodes[index], deadline)
                               : context_.archive.OpenMirrorWriter(nodes[index], *writers_.front()));
      if (writer.ok()) {
        writers_.push_back(std::move(*writer));
        continue;
      }
      writers_.clear();
      if (writer.code() != pb::BUSY || GetNow() >= deadline) co_return writer.status();
      std::swap(nodes.front(), nodes[index]);
      co_await Sleep(GetRandomDuration(0ms, kMaxDriveRetryDelay));
    }
    co_return Status();
  }

  Task<Status> FlushCopies() {
    std::vector<Task<FlushResult>> flushes;
    flushes.reserve(writers_.size());
    for (const auto& writer : writers_) flushes.push_back(writer->Flush());
    const std::vector<FlushResult> results = co_await WhenAll(std::move(flushes));
    for (const FlushResult& result : results) {
      FIRN_CO_RETURN_IF_ERROR(result);
      for (const VolumeWriter::FlushedCopy& copy : *result) RecordCopy(copy);
    }
    for (auto& [id, copy] : std::exchange(unflushed_copies_, {})) CompleteArchive(copy);
    co_return Status();
  }

  void RecordCopy(const VolumeWriter::FlushedCopy& flushed) {
    const auto iterator = unflushed_copies_.find(flushed.id);
    if (iterator == unflushed_copies_.end() || iterator->second.file->GetClaim().HasEnded()) return;
    pb::ArchiveObject& object = iterator->second.object;
    if (flushed.status.ok() && (object.locations().empty() || object.checksum() == flushed.checksum)) {
      object.set_checksum(flushed.checksum);
      *object.add_locations() = flushed.location;
    } else if (flushed.status.code() != pb::STALE) {
      spdlog::warn("a copy of fid {:#x} failed its verification: {}", flushed.id.fid, flushed.status.ToString());
    }
  }

  void CompleteArchive(UnflushedCopy& copy) const {
    if (static_cast<size_t>(copy.object.locations_size()) != writers_.size()) {
      copy.file->GetClaim().Fail(pb::CORRUPTED);
      return;
    }
    // One order for all objects, so that those on the same volumes form one demand.
    std::ranges::sort(*copy.object.mutable_locations(), {}, &pb::ArchiveLocation::node);
    const pb::CopyDescriptor& descriptor = copy.file->GetDescriptor();
    copy.object.set_size(descriptor.size());
    if (descriptor.has_sparse()) *copy.object.mutable_sparse() = descriptor.sparse();
    pb::Completion completion;
    *completion.mutable_archived() = std::move(copy.object);
    copy.file->GetClaim().Complete(std::move(completion));
  }

  JobContext context_;
  const JobControl& control_;
  ArchiveSource source_;
  std::vector<std::unique_ptr<VolumeWriter>> writers_;
  std::map<ObjectId, UnflushedCopy> unflushed_copies_;
  std::shared_ptr<ClaimedFile> current_file_;  // Keeps its claim until Run has recorded an error.
  uint64_t reserved_bytes_ = 0;                // Since the writers were opened.
};

}  // namespace

Task<Status> RunArchiveJob(JobContext context, JobControl& control) {
  ArchiveJob job(context, control);
  co_return co_await job.Run();
}

}  // namespace firn::mover
