#include "fuse/handlers/write_call_tracker.h"

#include "fuse/callers/submissions.h"

namespace firn {
namespace {

// Between the probes for the end of a call. If the length is unknown, reads and flushes wait for that probe.
constexpr Duration kCallCheckInterval = 50ms;
constexpr Duration kUnknownCallCheckInterval = 5ms;
// For the next request of a call. Another mount's stat waits meanwhile, and may hold a lock that the probe needs.
constexpr Duration kUnreservedCallTimeout = 1s;

}  // namespace

// The kernel splits a larger write(2) into requests of the maximum number of pages, and marks none as the last. It can
// split a cached one after any page.
bool WriteCallTracker::MayBeSplit(bool is_direct, uint64_t offset, size_t length) {
  return length >= GetMinFullRequestSize() || (!is_direct && length > 0 && (offset + length) % GetPageSize() == 0);
}

// Each segment of a writev(2) takes at least one of the pages of a direct request. A cached one ends at any byte at
// which the buffer is not in memory.
bool WriteCallTracker::MayBeSplitEarly(bool is_direct, size_t length) {
  return !is_direct || length >= kMaxFuseWriteSize / GetPageSize();
}

bool WriteCallTracker::ContinuesCall(FileHandle file, const PageWrite& write) const {
  const std::optional<IncompleteAppend>& append = files_.at(file).append;
  return append && append->thread == write.thread && append->next_offset == write.offset;
}

bool WriteCallTracker::ContinuesAppend(FileHandle file, const PageWrite& write) const {
  return ContinuesCall(file, write) && files_.at(file).append->is_append;
}

Task<std::optional<WriteCall>> WriteCallTracker::FindAppendingCall(FileHandle file, PageWrite write,
                                                                   std::string_view data) {
  std::optional<WriteCall> call = co_await ReadWriteCall(write.thread, write.has_direct_flag);
  if (call || !write.is_append || !MayBeSplit(write.is_direct, write.offset, data.size())) co_return call;
  const std::optional<SubmittedWrite> submission = co_await FindSubmittedWrite({.thread = write.thread,
                                                                                .fid = files_.at(file).fid,
                                                                                .offset = write.offset,
                                                                                .data = data,
                                                                                .has_append_mode = true,
                                                                                .may_be_split = true});
  if (submission && submission->is_append) call = WriteCall{.length = submission->length};
  co_return call;
}

Task<Status> WriteCallTracker::WriteCallPart(FileHandle file, PageWrite write, std::string_view data,
                                             WriteOptions options) {
  bool is_continuation = ContinuesCall(file, write) && files_.at(file).append->is_append == write.is_append;
  const std::optional<IncompleteAppend> previous = std::exchange(files_.at(file).append, std::nullopt);
  const bool may_be_split = MayBeSplit(write.is_direct, write.offset, data.size());
  const bool may_be_split_early = MayBeSplitEarly(write.is_direct, data.size());

  std::string copy;
  std::optional<WriteCall> call;
  if (const uint64_t length = std::exchange(files_.at(file).submitted_length, 0); length > 0) {
    call = WriteCall{.length = length};
    is_continuation = false;
  } else if (is_continuation && previous->call && previous->call->call) {
    data = copy = data;
    call = co_await ReadWriteCall(write.thread, write.has_direct_flag);
    is_continuation = !call || call->call == previous->call->call;
  } else if (!is_continuation && (may_be_split || may_be_split_early)) {
    data = copy = data;
    call = co_await FindAppendingCall(file, write, data);
  } else if (is_continuation && !previous->call) {
    data = copy = data;
  }
  // Without the length of the call, that of its rest stays unknown.
  if (is_continuation) call = previous->call;
  if (!is_continuation) client_.EndAppend(file);

  if (call) {
    const uint64_t length = is_continuation ? previous->remaining_length : call->length;
    // After any other request the call has ended, if need be early because of EFAULT.
    if (length > data.size() && (may_be_split || (may_be_split_early && (call->is_vector || !write.is_direct))))
      options.remaining_length = length - data.size();
    options.is_incomplete = options.remaining_length > 0;
  } else {
    options.is_incomplete = may_be_split || (may_be_split_early && write.is_append);
  }
  const Fid fid = files_.at(file).fid;
  const uint64_t remaining_length = options.remaining_length;
  if (remaining_length > 0 && !write.is_append && data.size() < GetMinFullRequestSize())
    StartBufferPrefault(write.thread, *call, call->length - remaining_length);
  if (!write.is_append) options.remaining_length = 0;
  Status status = co_await (write.is_append ? client_.Append(file, data, options)
                                            : WriteAtOffset(file, write.offset, data, options));
  // Another mount's change has followed the previous request. If this one is of the same call, that is now short.
  if (status.code() == pb::STALE && write.is_append && is_continuation && !call &&
      co_await page_cache_.writes.IsNewWriteCall(fid, write.offset)) {
    client_.EndAppend(file);
    status = co_await client_.Append(file, data, options);
  } else if (status.code() == pb::STALE && !write.is_append && is_continuation && !call) {
    client_.EndAppend(file);
    options.may_continue_call = options.is_synchronous = true;
    status = co_await WriteAtOffset(file, write.offset, data, options);
  }
  if (!status.ok() || !options.is_incomplete) co_return status;
  files_.at(file).append = {.request_time = GetNow(),
                            .is_append = write.is_append,
                            .thread = write.thread,
                            .next_offset = write.offset + data.size(),
                            .call = call,
                            .remaining_length = remaining_length};
  if (appending_files_.insert_or_assign(fid, file).second) tasks_.Spawn(WatchAppends(fid));
  co_return Status();
}

// FollowTruncation keeps the kernel's size from exceeding the file's, unless this mount has stalled.
Task<Status> WriteCallTracker::WriteAtOffset(FileHandle file, uint64_t offset, std::string_view data,
                                             WriteOptions options) {
  const Fid fid = files_.at(file).fid;
  if (!options.must_not_leave_gap) co_return co_await client_.Write(file, offset, data, options);
  Status status(pb::STALE, "the write may have RWF_APPEND, and another mount has shortened the file");
  if (offset <= client_.GetExpectedSize(file)) {
    status = co_await client_.Write(file, offset, data, options);
  } else if ((co_await page_cache_.probes.SampleSize(fid)).value_or(offset) != offset) {
    // Neither this request nor the first of its call is at the kernel's size.
    options.must_not_leave_gap = false;
    status = co_await client_.Write(file, offset, data, options);
  }
  if (status.code() == pb::STALE) page_cache_.resizer.StartResize(fid);
  co_return status;
}

// No request is marked as the last. A call can also end before its length: with EFAULT, at RLIMIT_FSIZE or by a signal.
Task<> WriteCallTracker::WatchAppends(Fid fid) {
  const auto find_append = [&]() -> const IncompleteAppend* {
    const auto state = files_.find(appending_files_.at(fid));
    return state != files_.end() && state->second.append ? &*state->second.append : nullptr;
  };
  while (const IncompleteAppend* append = find_append()) {
    if (!append->call) {
      // Other mounts wait for a reservation.
      if (!client_.MayHaveOtherWriter(fid)) co_await Sleep(kUnknownCallCheckInterval);
    } else if (GetNow() < append->request_time + kCallCheckInterval) {
      co_await Sleep(kCallCheckInterval);
      continue;
    }
    if (co_await page_cache_.probes.AcquireLock(fid)) continue;
    // The mount point is covered, so a timeout has to do.
    co_await Sleep(kCallCheckInterval);
    append = find_append();
    if (append != nullptr && GetNow() >= append->request_time + (append->call ? kRequestTimeout : kCallCheckInterval))
      EndAppend(appending_files_.at(fid));
  }
  appending_files_.erase(fid);
}

void WriteCallTracker::EndAppend(FileHandle file) {
  files_.at(file).append.reset();
  client_.EndAppend(file);
}

// The other mount's change must not land inside a write. The next part of that, if any, takes a reservation.
Task<bool> WriteCallTracker::PrepareRecall(Fid fid, TimePoint deadline) {
  if (unreserved_calls_.contains(fid)) tasks_.Spawn(ProbeUnreservedCall(fid));
  TimePoint request_time = GetNow();
  while (unreserved_calls_.contains(fid) && GetNow() < std::min(deadline, request_time + kUnreservedCallTimeout)) {
    if (unreserved_calls_.at(fid).is_request_running) request_time = GetNow();
    co_await unreserved_call_ended_.Wait(GetNow() + kCallCheckInterval);
  }
  co_return co_await mapped_pages_.PrepareRecall(fid, deadline);
}

// If the probe gets the lock, HandleInodeLock ends the call.
Task<> WriteCallTracker::ProbeUnreservedCall(Fid fid) {
  if (co_await page_cache_.probes.AcquireLock(fid)) co_return;
  co_await Sleep(kCallCheckInterval);  // The mount point is covered, so a timeout has to do.
  EndUnreservedCall(fid);
}

void WriteCallTracker::EndUnreservedCall(Fid fid) {
  if (unreserved_calls_.erase(fid) > 0) unreserved_call_ended_.NotifyAll();
}

void WriteCallTracker::RecordReply(Fid fid) {
  if (const auto call = unreserved_calls_.find(fid); call != unreserved_calls_.end())
    call->second.is_request_running = false;
}

void WriteCallTracker::RecordClose(Fid fid, FileHandle file) {
  if (unreserved_calls_.contains(fid) && unreserved_calls_.at(fid).file == file) EndUnreservedCall(fid);
}

void WriteCallTracker::EndCalls(Fid fid) {
  EndUnreservedCall(fid);
  const auto appending = appending_files_.find(fid);
  if (appending != appending_files_.end() && files_.contains(appending->second)) EndAppend(appending->second);
}

}  // namespace firn
