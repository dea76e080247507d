#include "fuse/handlers/append_detector.h"

#include <fcntl.h>
#include <sys/uio.h>

namespace firn {
namespace {

// A brief writer, such as `echo >file`, gets this long to close the file before another mount can open it for writing.
constexpr Duration kUntraceableRecallDelay = 500ms;

}  // namespace

// A request shows neither RWF_APPEND nor RWF_NOAPPEND. See journal/append-flag.md.
std::optional<WriteKind> AppendDetector::ClassifyWrite(FileHandle file, const PageWrite& write) {
  const OpenFile& state = files_.at(file);
  const bool is_at_kernel_size = page_cache_.writes.MayBeKernelSize(state.fid, write.offset);
  if (write.is_append) {
    const bool is_at_end = is_at_kernel_size && client_.IsSoleWriterAtEnd(file, write.offset);
    return is_at_end ? std::optional(WriteKind::kAppend) : std::nullopt;
  }
  if (state.uses_append_flag || write_calls_.ContinuesAppend(file, write)) return std::nullopt;
  // Such a write waits for its commit anyway, so its kind need not depend on the bounds of the kernel's size.
  if (!state.cache.has_untraceable_writer && client_.MayHaveOtherWriter(state.fid)) return std::nullopt;
  if (!is_at_kernel_size)
    return page_cache_.writes.MayBeLostSize(state.fid, write.offset) ? std::nullopt
                                                                     : std::optional(WriteKind::kPositioned);
  // The parts of a flagged append must share a commit. A cached write normally ends early only after a partial page.
  const bool is_first_part =
      write.length >= GetMinFullRequestSize() ||
      (write.offset % GetPageSize() != 0 && WriteCallTracker::MayBeSplit(write.is_direct, write.offset, write.length));
  if (is_first_part && !state.cache.has_untraceable_writer) return std::nullopt;
  return client_.IsSoleWriterAtEnd(file, write.offset) ? std::optional(WriteKind::kUninspected) : std::nullopt;
}

Task<WriteKind> AppendDetector::InspectWrite(FileHandle file, PageWrite write, std::string_view data) {
  const Fid fid = files_.at(file).fid;
  const bool is_at_kernel_size = page_cache_.writes.MayBeKernelSize(fid, write.offset);
  const bool may_be_at_lost_size = page_cache_.writes.MayBeLostSize(fid, write.offset);
  const std::optional<uint64_t> flags = co_await GetWriteFlags(write.thread, write.has_direct_flag);
  if (flags && write.is_append) co_return IsAppend(*flags, true) ? WriteKind::kAppend : WriteKind::kPositioned;
  if (!flags) {
    if (write_calls_.ContinuesAppend(file, write) && files_.at(file).append->call) co_return WriteKind::kAppend;
    const WriteRequest request = {
        .thread = write.thread,
        .fid = fid,
        .offset = write.offset,
        .data = data,
        .has_append_mode = write.is_append,
        .may_be_split = WriteCallTracker::MayBeSplit(write.is_direct, write.offset, write.length)};
    if (write.is_append) co_return co_await InspectAppend(file, request, is_at_kernel_size || may_be_at_lost_size);
    if (!is_at_kernel_size) {
      if (!may_be_at_lost_size) co_return WriteKind::kPositioned;
      co_await page_cache_.writes.CheckForLostSize(fid);
      co_await PrepareWriteBelowEnd(file);
    }
    const std::optional<SubmittedWrite> submission = co_await FindSubmittedWrite(request);
    if (!submission) co_return WriteKind::kUnidentified;
    files_.at(file).submitted_length = submission->length;
    co_return submission->is_append ? WriteKind::kAppend : WriteKind::kPositioned;
  }
  if ((*flags & RWF_APPEND) == 0) co_return WriteKind::kPositioned;
  files_.at(file).uses_append_flag = true;
  const auto [split_offset, split_expiry] = files_.at(file).uninspected_split;
  if (write.offset != split_offset || GetNow() >= split_expiry) co_return WriteKind::kAppend;
  const std::optional<WriteCall> call = co_await ReadWriteCall(write.thread, write.has_direct_flag);
  co_return call && call->length == write.length ? WriteKind::kAppend : WriteKind::kContinuation;
}

// An append replaces no data, so only a submission with RWF_NOAPPEND makes this write kPositioned.
Task<WriteKind> AppendDetector::InspectAppend(FileHandle file, WriteRequest request, bool may_be_at_kernel_size) {
  const std::optional<SubmittedWrite> submission = co_await FindSubmittedWrite(request);
  if (submission && !submission->is_append) {
    if (!submission->has_matching_append || !may_be_at_kernel_size) co_return WriteKind::kPositioned;
  } else if (submission || may_be_at_kernel_size ||
             co_await page_cache_.probes.SampleSize(request.fid) == request.offset) {
    co_return WriteKind::kAppend;
  }
  co_await PrepareWriteBelowEnd(file);
  co_return WriteKind::kUnidentified;
}

// The shard can protect only committed data.
Task<> AppendDetector::PrepareWriteBelowEnd(FileHandle file) {
  std::ignore = co_await client_.FlushUnderLock(file, FlushMode::kClose, kRequestTimeout);
  files_.at(file).append_check_time = {};
}

// The commit would fail too, but would discard later writes with it. The repeat of this write gets the right offset.
Task<Status> AppendDetector::CheckUnidentifiedWrite(FileHandle file, uint64_t offset, size_t length) {
  if (GetNow() < files_.at(file).append_check_time) co_return Status();
  const auto attributes = co_await FindOtherSize(file, offset);
  if (!attributes.ok() || !*attributes || (*attributes)->size() < offset) co_return Status();
  const auto data_offset = co_await client_.FindRange(file, offset, RangeKind::kData);
  FIRN_CO_RETURN_IF_ERROR(data_offset);
  if (data_offset->value_or(UINT64_MAX) >= offset + length) co_return Status();
  files_.at(file).append_check_time = {};
  co_await page_cache_.updater.RaiseSizeBeforeFailedWrite(**attributes);
  co_return Status(pb::STALE, "the write may have RWF_APPEND, and another mount has extended the file");
}

// An outage must not slow down every write.
void AppendDetector::ScheduleAppendCheck(FileHandle file, bool has_failed) {
  files_.at(file).append_check_time = GetNow() + (has_failed ? kRequestTimeout : kAppendCheckInterval);
}

Task<Result<std::optional<pb::Attributes>>> AppendDetector::FindOtherSize(FileHandle file, uint64_t kernel_size) {
  Caller caller;
  caller.timeout = kAppendCheckInterval;
  Result<InodeInfo> inode = co_await client_.GetAttributes(caller, files_.at(file).fid);
  ScheduleAppendCheck(file, /*has_failed=*/!inode.ok());
  FIRN_CO_RETURN_IF_ERROR(inode);
  co_return inode->attributes.size() == kernel_size ? std::nullopt : std::optional(std::move(inode->attributes));
}

// The data lands at the end in any case, but the kernel derives the new file position from its own size.
Task<bool> AppendDetector::RestartStaleAppend(const Request& request, FileHandle file, uint64_t offset) {
  const auto attributes = co_await FindOtherSize(file, offset);
  std::optional<Future<int>> resize = std::exchange(files_.at(file).append_resize, std::nullopt);
  if (!attributes.ok() || !*attributes) co_return false;
  if ((*attributes)->size() < offset) {
    // A ResizeCall needs the lock that this write holds, so the write is restarted until one has ended.
    if (resize && resize->IsReady()) co_return false;
    if (!resize) resize = page_cache_.resizer.StartResize(files_.at(file).fid);
    if (!co_await faults_.Restart(request.GetThread(), /*allows_faults=*/false)) co_return false;
    files_.at(file).append_resize = resize;
    files_.at(file).append_check_time = {};
    co_return true;
  }
  co_return co_await page_cache_.updater.RaiseSize(**attributes) &&
      co_await faults_.Restart(request.GetThread(), /*allows_faults=*/false);
}

void AppendDetector::RecordOpener(Request& request, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY || (flags & O_APPEND) != 0 || request.IsTraceable()) return;
  request.SetRecallDelay(kUntraceableRecallDelay);
  client_.SetTruncationCallback([this](Fid fid) {
    if (followed_truncations_.insert_or_assign(fid, true).second) tasks_.Spawn(FollowTruncation(fid));
  });
}

// A call that is already running may be past the lock.
Task<> AppendDetector::FollowTruncation(Fid fid) {
  while (followed_truncations_.at(fid)) {
    if (page_cache_.files.IsOpen(fid) && co_await page_cache_.resizer.StartResize(fid).Take() == 0) continue;
    if (std::exchange(followed_truncations_.at(fid), false)) co_await client_.WaitForTruncation(fid);
  }
  followed_truncations_.erase(fid);
}

Task<> AppendDetector::HandleInodeLock(Fid fid, bool is_probe) {
  write_calls_.EndCalls(fid);
  const auto truncation = followed_truncations_.find(fid);
  if (!is_probe && truncation != followed_truncations_.end() && std::exchange(truncation->second, false))
    co_await client_.WaitForTruncation(fid);
}

}  // namespace firn
