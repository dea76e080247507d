// The files of the write-ahead log: recovery, and the supply of pre-written segments. All on the first reactor.
#include <algorithm>
#include <charconv>
#include <utility>

#include <spdlog/spdlog.h>

#include "common/retry_delays.h"
#include "raft/wal.h"

namespace firn::raft {
namespace {

constexpr const char* kDirectory = "wal";
constexpr std::string_view kSuffix = ".segment";

// Enough to keep writing while the stores flush, if the disk fills up.
constexpr size_t kSpareSegmentCount = 3;

// Returns 0 if `name` is not a segment's.
uint64_t ParseFileNumber(std::string_view name) {
  uint64_t number = 0;
  const char* end = std::from_chars(name.begin(), name.end(), number).ptr;
  return std::string_view(end, name.end()) == kSuffix ? number : 0;
}

Task<Result<std::string>> ReadWholeFile(File& file) {
  const Result<uint64_t> size = co_await file.GetSize();
  FIRN_CO_RETURN_IF_ERROR(size);
  co_return co_await file.Read(0, *size);
}

// A sync alone is not enough: after a failed one, Linux keeps the pages readable and never writes them.
Task<Status> RewritePrefix(File& file, uint64_t length) {
  Result<std::string> content = co_await file.Read(0, length);
  FIRN_CO_RETURN_IF_ERROR(content);
  co_return co_await file.WriteAndSync(0, std::move(*content));
}

// The page faults of a whole segment would stop the loop for up to 25 ms, so it serves requests between the slices.
Task<std::string> MakeZeros(size_t size) {
  constexpr size_t kSliceSize = 64 * kKiB;
  std::string zeros;
  zeros.reserve(size);
  while (true) {
    zeros.resize(std::min(size, zeros.size() + kSliceSize));
    if (zeros.size() == size) co_return zeros;
    co_await Sleep(0s);
  }
}

}  // namespace

Task<Result<std::unique_ptr<WriteAheadLog>>> WriteAheadLog::Open(Environment& environment) {
  std::unique_ptr<WriteAheadLog> log(new WriteAheadLog(environment));
  FIRN_CO_RETURN_IF_ERROR(co_await log->Recover());
  if (log->used_segments_.empty() && log->spare_segments_.empty())
    FIRN_CO_RETURN_IF_ERROR(co_await log->CreateSegment());
  log->segment_task_.Spawn(log->MaintainSpareSegments());
  co_return log;
}

Task<Status> WriteAheadLog::Recover() {
  Disk& disk = *environment_.disk;
  FIRN_CO_RETURN_IF_ERROR(co_await disk.CreateDirectory(kDirectory));
  const Result<std::vector<std::string>> names = co_await disk.ListDirectory(kDirectory);
  FIRN_CO_RETURN_IF_ERROR(names);

  std::multimap<uint64_t, std::pair<Segment, std::vector<pb::WalRecord>>> segments_by_sequence;
  for (const std::string& name : *names) {
    if (ParseFileNumber(name) == 0) continue;
    next_file_number_ = std::max(next_file_number_, ParseFileNumber(name) + 1);
    const std::string path = fmt::format("{}/{}", kDirectory, name);
    const Result<std::shared_ptr<File>> file = co_await disk.OpenFile(path, Disk::OpenMode::kExisting);
    FIRN_CO_RETURN_IF_ERROR(file);
    const Result<std::string> content = co_await ReadWholeFile(**file);
    FIRN_CO_RETURN_IF_ERROR(content);
    Result<DecodedSegment> decoded = DecodeSegment(*content);
    if (!decoded.ok()) co_return Status(decoded.code(), fmt::format("{}: {}", path, decoded.status().message()));
    if (decoded->corrupt_bytes > 0) {
      spdlog::warn("{} has {} corrupt bytes; the replicas will fetch what is missing", path, decoded->corrupt_bytes);
    }
    Segment segment{path, *file, decoded->header, decoded->end_offset};
    if (segment.header.sequence != 0) {
      segments_by_sequence.emplace(decoded->header.sequence, std::pair(segment, std::move(decoded->records)));
    } else if (content->size() >= environment_.config.wal_segment_size) {
      // Its erasure may be only in the page cache.
      FIRN_CO_RETURN_IF_ERROR(co_await RewritePrefix(*segment.file, kSegmentHeaderSize));
      spare_segments_.push_back(std::move(segment));
    } else {
      FIRN_CO_RETURN_IF_ERROR(co_await disk.RemoveFile(path));  // Its creation was interrupted.
    }
  }

  for (auto& [sequence, content] : segments_by_sequence) {
    used_segments_.push_back(std::move(content.first));
    for (pb::WalRecord& record : std::exchange(content.second, {})) {
      if (record.is_deletion()) {
        groups_.erase(record.group());
        continue;
      }
      TrackRecord({record.group(), record.is_full_state(), record.is_deletion()}, sequence);
      DurableState& state = groups_[record.group()].recovered_state;
      state.Replay(std::move(record));
    }
  }
  // After a crash of only the process, the last frame and the newest name may be in the page cache and not on disk.
  if (!used_segments_.empty()) {
    FIRN_CO_RETURN_IF_ERROR(co_await RewritePrefix(*used_segments_.back().file, used_segments_.back().end_offset));
  }
  if (!names->empty()) FIRN_CO_RETURN_IF_ERROR(co_await disk.SyncDirectory(kDirectory));
  ReclaimSegments();
  co_return Status();
}

// Writing the zeros now spares each later sync the file system's allocation and journal commit.
Task<Status> WriteAheadLog::CreateSegment() {
  Disk& disk = *environment_.disk;
  // A write that is certain to fail would take the last free blocks from the stores.
  const Result<DiskSpace> space = co_await disk.GetSpace();
  if (space.ok() && space->available_bytes < environment_.config.wal_segment_size) {
    co_return Status(pb::NO_SPACE, "the disk has no space for a write-ahead log segment");
  }
  const std::string path = fmt::format("{}/{:06}{}", kDirectory, next_file_number_++, kSuffix);
  const Result<std::shared_ptr<File>> file = co_await disk.OpenFile(path, Disk::OpenMode::kCreate);
  FIRN_CO_RETURN_IF_ERROR(file);
  Status status = co_await (*file)->WriteAndSync(0, co_await MakeZeros(environment_.config.wal_segment_size));
  if (status.ok()) status = co_await disk.SyncDirectory(kDirectory);
  if (!status.ok()) {
    std::ignore = co_await disk.RemoveFile(path);  // Otherwise the next recovery removes or uses it.
    co_return status;
  }
  const std::lock_guard lock(mutex_);
  spare_segments_.push_back({path, *file});
  co_return Status();
}

// The log outgrows its limit while a store is slow to sync.
std::optional<WriteAheadLog::Segment> WriteAheadLog::TakeSurplusSegment() {
  const std::lock_guard lock(mutex_);
  const size_t file_limit = environment_.config.wal_segment_limit + 2 * kSpareSegmentCount;
  if (is_starting_segment_ || spare_segments_.size() <= kSpareSegmentCount ||
      used_segments_.size() + spare_segments_.size() <= file_limit) {
    return std::nullopt;
  }
  Segment segment = std::move(spare_segments_.front());
  spare_segments_.pop_front();
  is_erasing_segment_ = true;
  return segment;
}

// Recovery also replays the spares, so their records must disappear oldest first. Otherwise a group's records could
// outlive the deletion record that supersedes them.
Task<> WriteAheadLog::RemoveSurplusSegments() {
  while (std::optional<Segment> segment = TakeSurplusSegment()) {
    const Status status = co_await segment->file->WriteAndSync(0, std::string(kSegmentHeaderSize, '\0'));
    if (!status.ok()) AbortProcess(fmt::format("cannot write {}: {}", segment->path, status.ToString()));
    {
      const std::lock_guard lock(mutex_);
      is_erasing_segment_ = false;
    }
    StartWriting();
    segment->file.reset();  // So that the I/O thread, not the reactor, frees the blocks.
    // A file that survives its removal is an empty spare.
    std::ignore = co_await environment_.disk->RemoveFile(segment->path);
  }
}

Task<> WriteAheadLog::MaintainSpareSegments() {
  const auto needs_segment = [this] {
    const std::lock_guard lock(mutex_);
    return spare_segments_.size() < kSpareSegmentCount;
  };
  while (true) {
    co_await RemoveSurplusSegments();
    const Status status = needs_segment() ? co_await CreateSegment() : Status();
    if (!status.ok() && status.code() != pb::NO_SPACE) {
      AbortProcess(fmt::format("cannot create a write-ahead log segment: {}", status.ToString()));
    }
    {
      const std::lock_guard lock(mutex_);
      if (!status.ok() && !is_out_of_space_) spdlog::warn("the disk is full; the write-ahead log stops growing");
      is_out_of_space_ = !status.ok();
      ReclaimSegments();
    }
    StartWriting();
    if (!status.ok()) {
      co_await Sleep(kBackgroundRetryDelay);
    } else if (!needs_segment()) {
      co_await segment_started_.Wait();
    }
  }
}

}  // namespace firn::raft
