// The part of FileHandlers that joins the requests of one appending system call.
#include "fuse/handlers/file_handlers.h"

namespace firn {
namespace {

constexpr Duration kCallCheckInterval = 50ms;

// Each segment of a writev(2) takes at least one of the pages of a direct request.
bool MayBeSplitVector(bool is_direct, size_t length) {
  return is_direct && length >= kMaxFuseWriteSize / GetPageSize();
}

}  // namespace

// The kernel splits a larger write(2) into requests of the maximum number of pages, and marks none as the last. It can
// split a cached one after any page.
bool FileHandlers::MayBeSplit(bool is_direct, uint64_t offset, size_t length) {
  return length + GetPageSize() > kMaxFuseWriteSize ||
         (!is_direct && length > 0 && (offset + length) % GetPageSize() == 0);
}

Task<Status> FileHandlers::Append(FileHandle file, PageCache::Write write, std::string_view data,
                                  WriteOptions options) {
  const std::optional<IncompleteAppend> previous = std::exchange(files_.at(file).append, std::nullopt);
  const bool may_be_split = MayBeSplit(write.is_direct, write.offset, data.size());
  const bool may_be_split_vector = MayBeSplitVector(write.is_direct, data.size());
  bool is_continuation = previous && previous->thread == write.thread && previous->next_offset == write.offset;

  std::string copy;
  std::optional<WriteCall> call;
  // Without the length of the call, that of its rest stays unknown.
  if (is_continuation ? previous->call.has_value() : may_be_split || may_be_split_vector) {
    data = copy = data;
    call = co_await ReadWriteCall(write.thread);
  }
  if (is_continuation && call && call->call != previous->call->call) is_continuation = false;
  if (is_continuation) call = previous->call;
  if (!is_continuation) client_.EndAppend(file);

  if (call) {
    const uint64_t length = is_continuation ? previous->remaining_length : call->length;
    // After any other request the call has ended, if need be early because of EFAULT.
    if (length > data.size() && (may_be_split || (call->is_vector && may_be_split_vector)))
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
  bool has_ended = false;
  while (!has_ended) {
    co_await Sleep(kCallCheckInterval);
    if (!is_latest_request()) co_return;
    has_ended = co_await HasLeftSystemCall(append.thread, append.call->call);
  }
  if (is_latest_request()) EndAppend(file);
}

void FileHandlers::EndAppend(FileHandle file) {
  files_.at(file).append.reset();
  client_.EndAppend(file);
}

}  // namespace firn
