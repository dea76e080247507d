#include "fuse/handlers/mapped_read_buffer.h"

#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "common/limits.h"
#include "fuse/callers/shared_mappings.h"
#include "fuse/callers/submissions.h"
#include "fuse/callers/thread_memory.h"
#include "fuse/callers/thread_status.h"
#include "fuse/kernel/loopback_call.h"
#include "fuse/kernel/mapping_registry.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr size_t kMaxStoreLength = 65536;
constexpr std::string_view kStoreThreadName = "firn-store";
// Of the attempts that end before kRepeatableFillTimeout, as each does for a buffer beyond the end of its file.
constexpr int kMaxImmediateFailureCount = 100;
// An attempt has two fills. A longer delay would miss the moments at which the kernel's size is current.
constexpr Duration kRetryDelay = 2 * kRepeatableFillTimeout;
constexpr Duration kMaxStoreDuration = 25s;

// The file offset at which `call` has begun. Unset unless it is a synchronous read of `source`.
std::optional<uint64_t> FindReadOffset(pid_t thread, const SystemCall& call, Fid source) {
  const bool has_offset = call.number == SYS_pread64 || call.number == SYS_preadv || call.number == SYS_preadv2;
  if (!has_offset && call.number != SYS_read && call.number != SYS_readv) return std::nullopt;
  const std::string descriptor_info = ReadProcFile(thread, "fdinfo/" + std::to_string(call.arguments[0] & UINT32_MAX));
  if (!HasInodeNumber(descriptor_info, source)) return std::nullopt;
  if (has_offset && call.arguments[3] != UINT64_MAX) return call.arguments[3];
  const std::string position_line = descriptor_info.substr(0, descriptor_info.find('\n'));
  uint64_t position = 0;
  if (!absl::SimpleAtoi(position_line.substr(position_line.find('\t') + 1), &position)) return std::nullopt;
  return position;
}

// Whether the direct reads of `call` fill the kernel's own pages. An overlay copies a file up within an open.
bool HasKernelBuffer(const SystemCall& call) {
  constexpr std::array kNumbers = {SYS_sendfile, SYS_splice, SYS_copy_file_range, SYS_execve, SYS_execveat};
  return std::ranges::find(kNumbers, call.number) != kNumbers.end() || call.IsOpen();
}

// The memory that receives `length` bytes from `offset` of `source`, in segments of up to kMaxStoreLength bytes. Empty
// if it is unknown. An entry of io_uring proves nothing, because the program may reuse it while its request runs.
std::vector<iovec> FindDestination(pid_t thread, const SystemCall& call, Fid source, uint64_t offset, size_t length) {
  std::vector<Submission> reads;
  if (call.number == SYS_io_submit) {
    reads = ReadSubmissions(thread, call, source);
  } else if (const std::optional<uint64_t> call_offset = FindReadOffset(thread, call, source)) {
    reads.push_back({.is_vector = call.number != SYS_read && call.number != SYS_pread64,
                     .offset = *call_offset,
                     .address = call.arguments[1],
                     .count = call.arguments[2]});
  }
  std::vector<iovec> destination;
  for (const Submission& read : reads) {
    if (read.is_write || offset < read.offset) continue;
    std::vector<iovec> segments = ThreadBuffer(thread, read.address, read.count, read.is_vector)
                                      .GetSegments(offset - read.offset, length, kMaxStoreLength);
    if (segments.empty()) continue;
    if (!destination.empty()) return {};
    destination = std::move(segments);
  }
  return destination;
}

// process_vm_writev pins pages too. Bytes that can be read back are in a dirty page of the file, or written back.
bool StoreSegment(pid_t thread, const iovec& segment, char* bytes) {
  const iovec local = {bytes, segment.iov_len};
  const ThreadBuffer buffer(thread, std::bit_cast<uintptr_t>(segment.iov_base), segment.iov_len, /*is_vector=*/false);
  using Clock = std::chrono::steady_clock;
  const Clock::time_point deadline = Clock::now() + kMaxStoreDuration;
  for (int failure_count = 0; failure_count < kMaxImmediateFailureCount && Clock::now() < deadline;) {
    const Clock::time_point start_time = Clock::now();
    if (std::cmp_equal(process_vm_writev(thread, &local, 1, &segment, 1, 0), segment.iov_len) &&
        buffer.HasBytes(0, {bytes, segment.iov_len})) {
      return true;
    }
    const Duration attempt_duration = Clock::now() - start_time;
    if (attempt_duration >= kRequestTimeout) break;  // A fill has timed out.
    if (attempt_duration < kRepeatableFillTimeout) {
      ++failure_count;
      continue;
    }
    // A fill has failed so that the holder of the inode's lock gets the page. An immediate retry would lock that page
    // again before the holder has a CPU.
    std::this_thread::sleep_for(kRetryDelay);
  }
  errno = EFAULT;
  return false;
}

}  // namespace

Task<bool> StoreInMappedBuffer(pid_t thread, Fid source, uint64_t offset, std::string_view data,
                               std::vector<Fid> mapped_fids) {
  if (data.empty() || (mapped_fids.empty() && !MappingRegistry::HasOtherMount())) co_return true;
  const auto is_on_firn = [mapped_fids](dev_t device, Fid fid) {
    // Any process can lock a byte of the registry, and a dying mount's entry can outlast its device number.
    if (GetShard(fid) < kFirstShard) return false;
    return std::ranges::find(mapped_fids, fid) != mapped_fids.end() || MappingRegistry::IsOtherMount(device);
  };
  // This comes first because ReadSystemCall waits for a running thread, such as the submitter of an AIO request.
  const auto has_mapping = [=] { return HasWritableMapping(thread, is_on_firn); };
  if (!co_await RunBlocking(has_mapping)) co_return true;
  const SystemCall call = co_await ReadSystemCall(thread);
  if (HasKernelBuffer(call)) co_return true;
  const auto find_segments = [=, length = data.size()] {
    return FindDestination(thread, call, source, offset, length);
  };
  const std::vector<iovec> segments = co_await RunBlocking(find_segments);
  if (segments.empty()) {
    spdlog::warn(
        "an uncached read of FID {:#x} by thread {} gets EFAULT: its buffer is unknown, and may be a shared mapping of "
        "a Firn file",
        source, thread);
    co_return false;
  }
  const auto is_mapped = [=] { return OverlapsWritableMapping(thread, segments, is_on_firn); };
  if (!co_await RunBlocking(is_mapped)) co_return true;
  auto store = [thread, segments, bytes = std::string(data)]() mutable {
    size_t position = 0;
    for (const iovec& segment : segments) {
      if (!StoreSegment(thread, segment, &bytes[position])) return false;
      position += segment.iov_len;
    }
    return true;
  };
  // A store after the reply would corrupt the caller's memory, so only the timeouts of the page fills bound this wait.
  const LoopbackCall store_call;
  // A page fill may wait for a ResizeCall.
  static auto* const pool = new WorkerPool(std::string(kStoreThreadName), 256);
  if (co_await store_call.Run(std::move(store), *pool) == 0) co_return true;
  spdlog::warn("an uncached read of FID {:#x} by thread {} gets EFAULT: the store to its mapped buffer has failed",
               source, thread);
  co_return false;
}

// The thread of a LoopbackCall inherits the name of its worker.
bool IsMappedBufferThread(pid_t thread) { return ReadProcFile(thread, "comm").starts_with(kStoreThreadName); }

}  // namespace firn
