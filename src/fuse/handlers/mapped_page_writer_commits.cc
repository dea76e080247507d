// The part of MappedPageWriter that decides which bytes of a writeback the file gets, and commits them.
#include <algorithm>
#include <map>

#include <spdlog/spdlog.h>

#include "common/transient_errors.h"
#include "fuse/handlers/mapped_page_writer.h"
#include "fuse/handlers/set_from_task.h"

namespace firn {
namespace {

// Each range becomes an extent, so a writeback with more is merged with the file's content if possible.
constexpr size_t kMaxSeparateRangeCount = 64;
constexpr int kMaxMergeAttemptCount = 4;
constexpr int kMaxComparisonCount = 3;
// For a sole writer, whose pages are rarely outdated, and after a commit that has shown that the shard answers.
constexpr Duration kMinComparisonTimeout = 1s;

// The parts of `ranges` outside `removed_ranges`. All are ascending.
std::vector<ByteInterval> SubtractRanges(std::span<const ByteInterval> ranges,
                                         std::span<const ByteInterval> removed_ranges) {
  std::vector<ByteInterval> remaining;
  for (auto [begin, end] : ranges) {
    for (; !removed_ranges.empty() && removed_ranges.front().begin < end; removed_ranges = removed_ranges.subspan(1)) {
      const ByteInterval& removed = removed_ranges.front();
      if (begin < removed.begin) remaining.push_back({begin, removed.begin});
      begin = std::max(begin, removed.end);
      if (removed.end > end) break;
    }
    if (begin < end) remaining.push_back({begin, end});
  }
  return remaining;
}

}  // namespace

bool MappedPageWriter::LacksSnapshot(const File& file, uint64_t offset, uint64_t length) {
  if (file.has_all_snapshots) return false;
  for (uint64_t begin = 0; begin < length; begin += GetPageSize()) {
    if (!file.snapshots.contains(offset + begin)) return true;
  }
  return false;
}

std::optional<uint64_t> MappedPageWriter::FindOldestVersion(const File& file, const Writeback& writeback) {
  std::optional<uint64_t> version;
  for (auto entry = file.snapshots.lower_bound(writeback.offset);
       entry != file.snapshots.end() && entry->first < writeback.offset + writeback.data.size(); ++entry) {
    version = std::min(version.value_or(UINT64_MAX), entry->second.data_version);
  }
  return version;
}

// A mapping outlives its descriptor, so no FLUSH need follow. Writebacks that arrive during a commit share the next.
Task<Status> MappedPageWriter::CommitPages(File& state, Writeback writeback, TimePoint read_deadline) {
  const RunningWrites::Observer own_writes(state.running_writes,
                                           {writeback.offset, writeback.offset + writeback.data.size()});
  writeback.own_writes = &own_writes;
  writeback.changes = FindChanges(state, writeback.offset, writeback.data);
  WriteOptions options = {.is_writeback = true,
                          .has_unchanged_bytes = LacksSnapshot(state, writeback.offset, writeback.data.size())};
  const std::optional<uint64_t> fill_version = FindOldestVersion(state, writeback);
  const TimePoint deadline = std::min(read_deadline, GetNow() + kRequestTimeout);
  const bool is_sole_writer = !client_.MayHaveOtherWriter(writeback.fid);
  const Status refresh = co_await RefreshVersion(
      state, writeback, is_sole_writer ? std::min(deadline, GetNow() + kMinComparisonTimeout) : deadline);
  const Status comparison = co_await RemoveReplacedBytes(state, writeback, deadline);
  // The kernel does not repeat a writeback. So the shard checks the stores, and the comparison follows their commit.
  const bool is_unverified = fill_version && !(refresh.ok() && comparison.ok());
  if (is_unverified && !options.has_unchanged_bytes)
    options.read_data_version = comparison.ok() ? client_.GetKnownDataVersion(writeback.fid) : *fill_version;
  if (writeback.unlisted_version && !options.has_unchanged_bytes)
    options.read_data_version = writeback.unlisted_version;
  const uint64_t error_count = client_.GetErrorCount(writeback.file);
  FIRN_CO_RETURN_IF_ERROR(co_await WriteChanges(state, writeback, options, read_deadline));
  if (state.is_committing) co_await state.committed.Wait();
  state.is_committing = true;
  const Status status = co_await client_.FlushWritebacks(writeback.file, error_count);
  if (std::exchange(state.is_committing, false)) state.committed.NotifyAll();
  FIRN_CO_RETURN_IF_ERROR(status);
  for (const auto [begin, end] : writeback.changes)
    UpdateSnapshots(state, writeback.offset + begin, std::string_view(writeback.data).substr(begin, end - begin));
  if (is_unverified) {
    const TimePoint last_deadline =
        std::clamp(read_deadline, GetNow() + kMinComparisonTimeout, GetNow() + kRequestTimeout);
    FIRN_CO_RETURN_IF_ERROR(co_await RefreshVersion(state, writeback, last_deadline));
    FIRN_CO_RETURN_IF_ERROR(co_await RemoveReplacedBytes(state, writeback, last_deadline));
  }
  if (!writeback.may_lose_store) co_return Status();
  co_return Status(pb::STALE, "another mount has changed bytes of a dirty page, and a later store to them may be lost");
}

Task<Status> MappedPageWriter::RefreshVersion(const File& state, Writeback& writeback, TimePoint deadline) {
  const Fid fid = writeback.fid;
  const uint64_t offset = writeback.offset;
  const std::optional<uint64_t> fill_version = FindOldestVersion(state, writeback);
  if (fill_version && !client_.MayHaveOtherWriter(fid) && GetNow() < deadline)
    co_await client_.WaitForWriteMode(writeback.file);
  if (client_.MayHaveOtherWriter(fid) || (fill_version && client_.HasWriteModeExpired(fid))) {
    Caller caller;
    caller.timeout = std::max(deadline - GetNow(), Duration::zero());
    const Result<InodeInfo> inode = co_await client_.GetAttributes(caller, fid);
    FIRN_CO_RETURN_IF_ERROR(inode);
    // Another mount's truncation has removed the pages beyond the size.
    writeback.data.resize(std::clamp(inode->attributes.size(), offset, offset + writeback.data.size()) - offset);
    writeback.changes = SubtractRanges(writeback.changes, {{{writeback.data.size(), UINT64_MAX}}});
  }
  co_return Status();
}

// The leader removes the bytes of the changes that the client has not seen when it buffers the writeback.
Task<Status> MappedPageWriter::RemoveReplacedBytes(File& state, Writeback& writeback, TimePoint deadline) {
  for (int count = 0; count < kMaxComparisonCount && writeback.compared_version != state.changed_version; ++count) {
    writeback.compared_version = state.changed_version;
    const std::optional<uint64_t> fill_version = FindOldestVersion(state, writeback);
    if (!fill_version || fill_version >= state.changed_version) break;
    const Status status = co_await CompareWithChanges(state, writeback, *fill_version, deadline);
    if (!status.ok()) writeback.compared_version = 0;
    FIRN_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Task<Status> MappedPageWriter::CompareWithChanges(File& state, Writeback& writeback, uint64_t data_version,
                                                  TimePoint deadline) {
  const uint64_t offset = writeback.offset;
  const std::string_view data = writeback.data;
  // An eviction or a fill can replace a snapshot during the requests.
  std::map<uint64_t, Snapshot> snapshots(state.snapshots.lower_bound(offset),
                                         state.snapshots.lower_bound(offset + data.size()));
  std::vector<Range> ignored_ranges(state.invalid_ranges.begin(), state.invalid_ranges.end());
  pb::ChangeQuery query;
  query.set_data_version(data_version);
  query.mutable_range()->set_offset(offset);
  query.mutable_range()->set_length(data.size());
  query.set_age_us((GetNow() - writeback.arrival_time) / 1us);
  const Result<pb::RecentChanges> changes = co_await client_.FetchRecentChanges(writeback.fid, query, deadline);
  FIRN_CO_RETURN_IF_ERROR(changes);
  spdlog::debug("changes of FID {:#x} after version {}: {}", writeback.fid, data_version, changes->ShortDebugString());
  const uint64_t start_version = changes->start_data_version();
  if (data_version != 0 && !client_.HasOnlyOwnChanges(writeback.file, data_version, start_version)) {
    // The last of those versions may be that of a commit whose response is on its way.
    std::ignore = co_await client_.FlushWritebacks(writeback.file, client_.GetErrorCount(writeback.file));
    if (!client_.HasOnlyOwnChanges(writeback.file, data_version, start_version))
      writeback.unlisted_version = data_version;
  }
  std::vector<DirtyPage> pages;
  for (const auto& [page_offset, snapshot] : snapshots) {
    const DirtyPage page = {.offset = page_offset,
                            .data = data.substr(page_offset - offset, GetPageSize()),
                            .snapshot = snapshot.content,
                            .data_version = snapshot.data_version,
                            .is_bypassed = snapshot.is_bypassed};
    if (page.data_version < state.changed_version && MayBeOutdated(page, *changes)) pages.push_back(page);
  }
  if (pages.empty()) co_return Status();

  const uint64_t first_offset = pages.front().offset;
  const uint64_t length = pages.back().offset + pages.back().data.size() - first_offset;
  const Future<Result<std::string>> read_result;
  TaskScope read;
  read.Spawn(SetFromTask(client_.Read(writeback.file, first_offset, length, RestoreMode::kSkip), read_result));
  const Result<std::string> content =
      (co_await read_result.TakeUntil(deadline)).value_or(Status(pb::TIMED_OUT, "the read of outdated pages is slow"));
  FIRN_CO_RETURN_IF_ERROR(content);

  std::ranges::copy(writeback.own_writes->GetWrites(), std::back_inserter(ignored_ranges));
  std::vector<Range> replaced_ranges;
  for (const DirtyPage& page : pages) {
    const std::string_view page_content =
        std::string_view(*content).substr(std::min<uint64_t>(page.offset - first_offset, content->size()));
    const PageComparison comparison = ComparePage(page, page_content, *changes, ignored_ranges);
    for (const auto [begin, end] : comparison.replaced_ranges)
      replaced_ranges.push_back({begin - offset, end - offset});
    writeback.may_lose_store |= comparison.may_lose_store;
  }
  writeback.changes = SubtractRanges(writeback.changes, replaced_ranges);
  co_return Status();
}

Task<Status> MappedPageWriter::WriteChanges(File& state, Writeback& writeback, WriteOptions options,
                                            TimePoint read_deadline) {
  // After a timeout the ranges are still buffered, because the kernel does not repeat a writeback.
  Status timeout;
  if (writeback.changes.size() > kMaxSeparateRangeCount && !options.has_unchanged_bytes && !options.read_data_version &&
      GetNow() < read_deadline) {
    Status status = co_await RunMerges(state, writeback);
    if (IsTransient(status.code())) {
      timeout = std::move(status);
    } else if (status.code() != pb::STALE) {
      co_return status;
    } else {
      timeout = co_await RemoveReplacedBytes(state, writeback, std::min(read_deadline, GetNow() + kRequestTimeout));
      options.read_data_version = writeback.unlisted_version;
    }
  }
  const std::string_view data = writeback.data;
  for (const auto [begin, end] : writeback.changes) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await client_.Write(writeback.file, writeback.offset + begin, data.substr(begin, end - begin), options));
  }
  co_return timeout;
}

Task<Status> MappedPageWriter::RunMerges(File& state, Writeback& writeback) {
  // Concurrent merges would invalidate each other's version.
  for (const TimePoint deadline = GetNow() + kFileIoTimeout; state.is_merging;) {
    if (!co_await state.merged.Wait(deadline)) co_return Status(pb::TIMED_OUT, "earlier writebacks are not committed");
  }
  state.is_merging = true;
  Status status = pb::STALE;
  for (int attempt = 0; attempt < kMaxMergeAttemptCount && status.code() == pb::STALE; ++attempt)
    status = co_await MergeChanges(state, writeback);
  state.is_merging = false;
  state.merged.NotifyAll();
  co_return status;
}

Task<Status> MappedPageWriter::MergeChanges(File& state, Writeback& writeback) {
  const RunningWrites::Observer own_writes(state.running_writes, {writeback.offset + writeback.changes.front().begin,
                                                                  writeback.offset + writeback.changes.back().end});
  if (!own_writes.GetWrites().empty()) co_return pb::STALE;
  const Result<InodeInfo> inode = co_await client_.GetAttributes(Caller(), writeback.fid);
  if (!inode.ok()) co_return pb::TIMED_OUT;
  FIRN_CO_RETURN_IF_ERROR(co_await RemoveReplacedBytes(state, writeback, GetNow() + kRequestTimeout));
  if (writeback.changes.empty()) co_return Status();
  if (writeback.unlisted_version) co_return pb::STALE;
  const uint64_t first = writeback.changes.front().begin;
  const uint64_t length = writeback.changes.back().end - first;
  const uint64_t offset = writeback.offset + first;
  Result<std::string> content = co_await client_.Read(writeback.file, offset, length, RestoreMode::kSkip);
  if (IsTransient(content.code())) co_return content.status();
  if (!content.ok() || content->size() != length) co_return pb::STALE;
  // The version covers only other clients' changes. With buffer space, no write of this one can get ahead of the merge.
  if (!own_writes.GetWrites().empty() || !client_.HasBufferSpace(writeback.file)) co_return pb::STALE;
  for (const auto [begin, end] : writeback.changes)
    content->replace(begin - first, end - begin, writeback.data, begin, end - begin);
  co_return co_await client_.Write(
      writeback.file, offset, *content,
      {.is_synchronous = true, .is_writeback = true, .read_data_version = inode->attributes.data_version()});
}

}  // namespace firn
