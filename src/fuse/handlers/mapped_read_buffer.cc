#include "fuse/handlers/mapped_read_buffer.h"

#include <sys/syscall.h>

#include <algorithm>

#include <absl/strings/numbers.h>

#include "fuse/callers/shared_mappings.h"
#include "fuse/callers/thread_memory.h"
#include "fuse/callers/thread_status.h"
#include "fuse/kernel/mapping_registry.h"
#include "fuse/kernel/own_call.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr size_t kMaxStoreLength = 65536;
constexpr int kMaxStoreAttempts = 100;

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

// The memory that receives `length` bytes from `offset` of `source`, in segments of up to kMaxStoreLength bytes. Empty
// if it is unknown.
std::vector<iovec> FindDestination(pid_t thread, const SystemCall& call, Fid source, uint64_t offset, size_t length) {
  const std::optional<uint64_t> call_offset = FindReadOffset(thread, call, source);
  if (!call_offset || offset < *call_offset) return {};
  const bool is_vector = call.number != SYS_read && call.number != SYS_pread64;
  return ThreadBuffer(thread, call.arguments[1], call.arguments[2], is_vector)
      .GetSegments(offset - *call_offset, length, kMaxStoreLength);
}

// process_vm_writev pins pages too. Bytes that can be read back are in a dirty page of the file, or written back.
bool StoreSegment(pid_t thread, const iovec& segment, char* bytes) {
  const iovec local = {bytes, segment.iov_len};
  const ThreadBuffer buffer(thread, std::bit_cast<uintptr_t>(segment.iov_base), segment.iov_len, /*is_vector=*/false);
  for (int attempt = 0; attempt < kMaxStoreAttempts; ++attempt) {
    if (std::cmp_not_equal(process_vm_writev(thread, &local, 1, &segment, 1, 0), segment.iov_len)) break;
    if (buffer.HasBytes(0, {bytes, segment.iov_len})) return true;
  }
  errno = EFAULT;
  return false;
}

}  // namespace

Task<bool> StoreInMappedBuffer(pid_t thread, Fid source, uint64_t offset, std::string_view data,
                               std::vector<Fid> mapped_fids) {
  if (data.empty() || (mapped_fids.empty() && !MappingRegistry::HasOtherMount())) co_return true;
  const auto is_on_firn = [mapped_fids](dev_t device, Fid fid) {
    return std::ranges::find(mapped_fids, fid) != mapped_fids.end() || MappingRegistry::IsOtherMount(device);
  };
  // This comes first because ReadSystemCall waits for a running thread, such as the submitter of an AIO request.
  const auto has_mapping = [=] { return HasWritableMapping(thread, is_on_firn); };
  if (!co_await RunBlocking(has_mapping)) co_return true;
  const SystemCall call = co_await ReadSystemCall(thread);
  const auto find_segments = [=, length = data.size()] {
    std::vector<iovec> segments = FindDestination(thread, call, source, offset, length);
    if (!segments.empty() && !OverlapsWritableMapping(thread, segments, is_on_firn)) segments.clear();
    return segments;
  };
  const std::vector<iovec> segments = co_await RunBlocking(find_segments);
  if (segments.empty()) co_return true;
  auto store = [thread, segments, bytes = std::string(data)]() mutable {
    size_t position = 0;
    for (const iovec& segment : segments) {
      if (!StoreSegment(thread, segment, &bytes[position])) return false;
      position += segment.iov_len;
    }
    return true;
  };
  // A store after the reply would corrupt the caller's memory, so only the timeouts of the page fills bound this wait.
  const OwnCall store_call;
  static auto* const pool = new WorkerPool("firn-store", 256);  // A page fill may wait for a ResizeCall.
  co_return co_await store_call.Run(std::move(store), *pool) == 0;
}

}  // namespace firn
