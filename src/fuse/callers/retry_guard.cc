#include "fuse/callers/retry_guard.h"

#include <sys/syscall.h>

#include <algorithm>

#include "fuse/callers/file_position_guard.h"
#include "fuse/callers/io_uring_probe.h"
#include "fuse/callers/submissions.h"
#include "fuse/callers/thread_memory.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kSearchTimeout = 1s;

// The offset of the call that `transfer` continues, if that is `min_offset` or more.
std::optional<uint64_t> FindCallOffset(const RetryGuard::Transfer& transfer, Fid fid, uint64_t min_offset) {
  for (const Submission& entry : ReadSubmissions(transfer.thread, {.number = SYS_io_uring_enter}, fid)) {
    const uint64_t offset = entry.offset == Submission::kFilePosition ? min_offset : entry.offset;
    if (entry.is_write || offset < min_offset || offset >= transfer.offset) continue;
    const uint64_t length = ThreadBuffer(transfer.thread, entry.address, entry.count, entry.is_vector).GetLength();
    if (offset + length >= transfer.offset + transfer.length) return offset;
  }
  return std::nullopt;
}

}  // namespace

bool RetryGuard::TakeRetry(const Transfer& transfer) {
  const auto retry = std::ranges::find_if(expected_retries_, [&](const Retry& expected) {
    return expected.offset == transfer.offset && expected.min_length <= transfer.length &&
           transfer.length <= expected.max_length;
  });
  if (retry == expected_retries_.end()) return false;
  expected_retries_.erase(retry);
  return true;
}

Task<> RetryGuard::RecordResult(Transfer transfer, uint64_t byte_count) {
  if (!MayPositionBeStuck()) co_return;
  const auto previous = full_ranges_.extract(transfer.thread);
  const uint64_t begin =
      previous && previous.mapped().end == transfer.offset ? previous.mapped().begin : transfer.offset;
  const uint64_t end = transfer.offset + byte_count;
  if (byte_count == transfer.length) {
    if (full_ranges_.size() == kMaxRecordCount) full_ranges_.erase(full_ranges_.begin());
    if (byte_count >= min_full_length_) full_ranges_[transfer.thread] = {begin, end};
    co_return;
  }
  if (begin == end || (co_await ReadSystemCall(transfer.thread)).number != SYS_io_uring_enter) co_return;
  if (!(co_await RunBlocking([] { return GetIoUringDefects(); })).repeats_read_offset) co_return;
  const uint64_t rest = transfer.length - byte_count;
  Retry retry = {.offset = transfer.offset,
                 .min_length = std::min(rest, min_full_length_),
                 .max_length = transfer.length < min_full_length_ ? rest : UINT64_MAX};
  if (begin < transfer.offset) {
    const auto find_offset = [transfer, fid = fid_, begin] { return FindCallOffset(transfer, fid, begin); };
    const auto offset = (co_await RunBlockingUntil(GetNow() + kSearchTimeout, find_offset)).value_or(std::nullopt);
    retry.offset = offset.value_or(transfer.offset);
  }
  if (end == retry.offset) co_return;
  if (expected_retries_.size() == kMaxRecordCount) expected_retries_.pop_front();
  expected_retries_.push_back(retry);
}

}  // namespace firn
