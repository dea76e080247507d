#include "fuse/callers/file_position_guard.h"

#include <linux/io_uring.h>
#include <sys/uio.h>

#include <array>
#include <bit>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "fuse/callers/thread_status.h"
#include "runtime/kernel_version.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kCheckTimeout = 1s;
constexpr size_t kMaxEntryCount = 65536;  // The kernel's limit, with entries of twice the size.

// Empty unless `mapping`, a line of /proc/PID/maps, is the array of a submission queue. Submitted entries stay in it
// until they are reused.
std::vector<io_uring_sqe> ReadSubmissionEntries(pid_t thread, const std::string& mapping) {
  if (!mapping.ends_with("anon_inode:[io_uring]")) return {};
  const std::vector<std::string> fields = absl::StrSplit(mapping, ' ');
  const std::pair<std::string, std::string> addresses = absl::StrSplit(fields[0], '-');
  uintptr_t begin = 0;
  uintptr_t end = 0;
  const bool is_array = fields[2] == fmt::format("{:x}", IORING_OFF_SQES) &&
                        absl::SimpleHexAtoi(addresses.first, &begin) && absl::SimpleHexAtoi(addresses.second, &end);
  if (!is_array) return {};
  std::vector<io_uring_sqe> entries(std::min((end - begin) / sizeof(io_uring_sqe), kMaxEntryCount));
  const iovec local = {entries.data(), entries.size() * sizeof(io_uring_sqe)};
  const iovec remote = {std::bit_cast<void*>(begin), local.iov_len};
  if (process_vm_readv(thread, &local, 1, &remote, 1, 0) < 0) return {};
  return entries;
}

bool UsesFilePosition(const io_uring_sqe& entry) {
  constexpr std::array kOpcodes = {IORING_OP_READ,  IORING_OP_READV,  IORING_OP_READ_FIXED,
                                   IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED};
  return entry.off == UINT64_MAX && std::ranges::find(kOpcodes, entry.opcode) != kOpcodes.end();
}

bool SearchSubmissionQueues(pid_t thread, Fid fid, uint64_t offset, bool is_asynchronous) {
  absl::flat_hash_set<int> descriptors;
  const std::vector<std::string> mappings = absl::StrSplit(ReadProcFile(thread, "maps"), '\n');
  for (const std::string& mapping : mappings) {
    for (const io_uring_sqe& entry : ReadSubmissionEntries(thread, mapping)) {
      if (!UsesFilePosition(entry)) continue;
      const bool is_registered = (entry.flags & IOSQE_FIXED_FILE) != 0;
      if (is_registered && is_asynchronous) return true;  // /proc does not tell which file that is.
      if (!is_registered) descriptors.insert(entry.fd);
    }
  }
  return std::ranges::any_of(descriptors, [&](int descriptor) {
    const std::string status = ReadProcFile(thread, fmt::format("fdinfo/{}", descriptor));
    return status.starts_with(fmt::format("pos:\t{}\n", offset)) && HasInodeNumber(status, fid);
  });
}

}  // namespace

bool FilePositionGuard::RecordTransfer(uint64_t offset, uint64_t length, bool is_write) {
  const bool is_repeat = begin_offset_ <= offset && offset < end_offset_;
  if (offset != end_offset_) begin_offset_ = offset;
  end_offset_ = offset + length;
  return is_repeat && (is_write || GetNow() >= next_read_check_time_);
}

bool FilePositionGuard::RecordInvisibleTransfer(uint64_t offset, uint64_t length, bool is_full) {
  // Linux 6.1 is the newest kernel that is known to advance the position.
  if (offset == call_offset_ && length > 0 && IsKernelAtLeast("6.2")) return true;
  if (offset != continuation_offset_) call_offset_ = length > 0 ? std::optional(offset) : std::nullopt;
  continuation_offset_ = is_full ? std::optional(offset + length) : std::nullopt;
  return false;
}

// The reads of a program that seeks back all the time are checked once in each interval.
void FilePositionGuard::RecordCheck(bool is_stuck) {
  if (!is_stuck) next_read_check_time_ = GetNow() + kCheckInterval;
}

// The search waits for the lock of the thread's address space, which a page fault on this mount may hold.
Task<bool> HasStuckFilePosition(pid_t thread, Fid fid, uint64_t offset) {
  const bool is_asynchronous = co_await IsInAsynchronousIo(thread);
  const auto search = [=] { return SearchSubmissionQueues(thread, fid, offset, is_asynchronous); };
  co_return (co_await RunBlockingUntil(GetNow() + kCheckTimeout, search)).value_or(false);
}

}  // namespace firn
