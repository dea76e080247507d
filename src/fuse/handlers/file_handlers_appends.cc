// The part of FileHandlers that joins the requests of one appending system call.
#include "fuse/handlers/file_handlers.h"

namespace firn {
namespace {

constexpr Duration kCallCheckInterval = 50ms;

// Each segment of a writev(2) takes at least one of the pages of a direct request. A cached one ends at any byte at
// which the buffer is not in memory.
bool MayBeSplitEarly(bool is_direct, size_t length) {
  return !is_direct || length >= kMaxFuseWriteSize / GetPageSize();
}

}  // namespace

// The kernel splits a larger write(2) into requests of the maximum number of pages, and marks none as the last. It can
// split a cached one after any page.
bool FileHandlers::MayBeSplit(bool is_direct, uint64_t offset, size_t length) {
  return length >= GetMinFullRequestSize() || (!is_direct && length > 0 && (offset + length) % GetPageSize() == 0);
}

bool FileHandlers::ContinuesAppend(FileHandle file, const PageCache::Write& write) const {
  const std::optional<IncompleteAppend>& append = files_.at(file).append;
  return append && append->thread == write.thread && append->next_offset == write.offset;
}

Task<std::optional<WriteCall>> FileHandlers::FindAppendingCall(FileHandle file, PageCache::Write write,
                                                               std::string_view data) {
  std::optional<WriteCall> call = co_await ReadWriteCall(write.thread, write.has_direct_flag);
  if (call || !MayBeSplit(write.is_direct, write.offset, data.size())) co_return call;
  const std::optional<SubmittedWrite> submission = co_await FindSubmittedWrite({.thread = write.thread,
                                                                                .fid = files_.at(file).fid,
                                                                                .offset = write.offset,
                                                                                .data = data,
                                                                                .has_append_mode = true,
                                                                                .may_be_split = true});
  if (submission && submission->is_append) call = WriteCall{.length = submission->length};
  co_return call;
}

Task<Status> FileHandlers::Append(FileHandle file, PageCache::Write write, std::string_view data,
                                  WriteOptions options) {
  bool is_continuation = ContinuesAppend(file, write);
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
    options.is_incomplete = may_be_split && !options.is_synchronous;
  }
  FIRN_CO_RETURN_IF_ERROR(co_await client_.Append(file, data, options));
  if (!options.is_incomplete) co_return Status();
  files_.at(file).append = {.id = ++last_append_id_,
                            .thread = write.thread,
                            .next_offset = write.offset + data.size(),
                            .call = call,
                            .remaining_length = options.remaining_length};
  if (call) append_watchers_.Spawn(EndAppendAfterCall(file, *files_.at(file).append));
  co_return Status();
}

// A call can end before its length, with EFAULT, at RLIMIT_FSIZE or by a signal that kills. No request shows that.
Task<> FileHandlers::EndAppendAfterCall(FileHandle file, IncompleteAppend append) {
  const auto is_latest_request = [&] {
    const auto state = files_.find(file);
    return state != files_.end() && state->second.append && state->second.append->id == append.id;
  };
  // The worker of a submission shows no call, so a timeout has to do.
  const std::optional<SystemCall> call = append.call->call;
  const TimePoint deadline = GetNow() + kRequestTimeout;
  bool has_ended = false;
  while (!has_ended) {
    co_await Sleep(kCallCheckInterval);
    if (!is_latest_request()) co_return;
    has_ended = call ? co_await HasLeftSystemCall(append.thread, *call) : GetNow() >= deadline;
  }
  if (is_latest_request()) EndAppend(file);
}

void FileHandlers::EndAppend(FileHandle file) {
  files_.at(file).append.reset();
  client_.EndAppend(file);
}

}  // namespace firn
