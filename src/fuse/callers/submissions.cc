#include "fuse/callers/submissions.h"

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>

#include <array>
#include <map>
#include <set>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "fuse/callers/thread_memory.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr size_t kMaxEntryCount = 65536;  // The kernel's limit, with entries of twice the size.
constexpr size_t kComparedByteCount = 256;
constexpr Duration kSearchTimeout = 1s;

// Empty unless `mapping`, a line of /proc/PID/maps, is the array of a submission queue.
std::vector<io_uring_sqe> ReadQueueEntries(pid_t thread, const std::string& mapping) {
  if (!mapping.ends_with("anon_inode:[io_uring]")) return {};
  const std::vector<std::string> fields = absl::StrSplit(mapping, ' ');
  const std::pair<std::string, std::string> addresses = absl::StrSplit(fields[0], '-');
  uintptr_t begin = 0;
  uintptr_t end = 0;
  const bool is_array = fields[2] == fmt::format("{:x}", IORING_OFF_SQES) &&
                        absl::SimpleHexAtoi(addresses.first, &begin) && absl::SimpleHexAtoi(addresses.second, &end);
  if (!is_array) return {};
  return ReadArray<io_uring_sqe>(thread, begin, std::min((end - begin) / sizeof(io_uring_sqe), kMaxEntryCount));
}

std::vector<Submission> ReadRingSubmissions(pid_t thread) {
  constexpr int kReadvFixed = 60;  // These two are from Linux 6.15.
  constexpr int kWritevFixed = 61;
  constexpr std::array<int, 4> kReads = {IORING_OP_READ, IORING_OP_READV, IORING_OP_READ_FIXED, kReadvFixed};
  constexpr std::array<int, 4> kWrites = {IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED, kWritevFixed};
  constexpr std::array<int, 4> kVectors = {IORING_OP_READV, IORING_OP_WRITEV, kReadvFixed, kWritevFixed};
  std::vector<Submission> submissions;
  const std::vector<std::string> mappings = absl::StrSplit(ReadProcFile(thread, "maps"), '\n');
  for (const std::string& mapping : mappings) {
    for (const io_uring_sqe& entry : ReadQueueEntries(thread, mapping)) {
      const bool is_write = std::ranges::find(kWrites, entry.opcode) != kWrites.end();
      if (!is_write && std::ranges::find(kReads, entry.opcode) == kReads.end()) continue;
      submissions.push_back(
          {.is_write = is_write,
           .is_vector = std::ranges::find(kVectors, entry.opcode) != kVectors.end(),
           .descriptor = (entry.flags & IOSQE_FIXED_FILE) != 0 ? Submission::kRegisteredFile : entry.fd,
           .offset = entry.off,
           .address = entry.addr,
           .count = entry.len,
           .flags = static_cast<uint32_t>(entry.rw_flags)});
    }
  }
  return submissions;
}

// The reads and writes of the io_submit(2) `call`.
std::vector<Submission> ReadAioSubmissions(pid_t thread, const SystemCall& call) {
  std::vector<Submission> submissions;
  const size_t count = std::min<uint64_t>(call.arguments[1], kMaxEntryCount);
  for (const uintptr_t address : ReadArray<uintptr_t>(thread, call.arguments[2], count)) {
    for (const iocb& block : ReadArray<iocb>(thread, address, 1)) {
      const bool is_write = block.aio_lio_opcode == IOCB_CMD_PWRITE || block.aio_lio_opcode == IOCB_CMD_PWRITEV;
      const bool is_vector = block.aio_lio_opcode == IOCB_CMD_PREADV || block.aio_lio_opcode == IOCB_CMD_PWRITEV;
      if (!is_write && !is_vector && block.aio_lio_opcode != IOCB_CMD_PREAD) continue;
      submissions.push_back({.is_write = is_write,
                             .is_vector = is_vector,
                             .descriptor = static_cast<int>(block.aio_fildes),
                             .offset = static_cast<uint64_t>(block.aio_offset),
                             .address = block.aio_buf,
                             .count = block.aio_nbytes,
                             .flags = static_cast<uint32_t>(block.aio_rw_flags)});
    }
  }
  return submissions;
}

// False for a registered file.
bool IsAtFilePosition(pid_t thread, const Submission& submission, uint64_t offset) {
  const std::string status = ReadProcFile(thread, fmt::format("fdinfo/{}", submission.descriptor));
  return status.starts_with(fmt::format("pos:\t{}\n", offset));
}

// `prefix` is the start of the request's data, and `length` its size.
std::optional<SubmittedWrite> MatchSubmissions(const WriteRequest& request, const SystemCall& call,
                                               const std::string& prefix, uint64_t length) {
  std::set<uint64_t> append_lengths;
  bool has_append = false;
  bool may_be_plain = false;
  bool has_plain_match = false;
  for (const Submission& write : ReadSubmissions(request.thread, call, request.fid)) {
    if (!write.is_write) continue;
    const ThreadBuffer buffer(request.thread, write.address, write.count, write.is_vector);
    if (IsAppend(write.flags, request.has_append_mode)) {
      has_append = true;
      const bool has_length = request.may_be_split ? buffer.GetLength() >= length : buffer.GetLength() == length;
      if (has_length && buffer.HasBytes(0, prefix)) append_lengths.insert(buffer.GetLength());
    } else if (write.offset == Submission::kFilePosition) {
      may_be_plain = true;
      has_plain_match |= IsAtFilePosition(request.thread, write, request.offset) && buffer.HasBytes(0, prefix) &&
                         (request.may_be_split ? buffer.GetLength() >= length : buffer.GetLength() == length);
    } else if (write.offset <= request.offset && request.offset + length <= write.offset + buffer.GetLength()) {
      may_be_plain = true;
      has_plain_match |= buffer.HasBytes(request.offset - write.offset, prefix);
    }
  }
  if (has_plain_match && (request.has_append_mode || !has_append))
    return SubmittedWrite{.has_matching_append = !append_lengths.empty()};
  if (may_be_plain || append_lengths.size() != 1) return std::nullopt;
  return SubmittedWrite{.is_append = true, .length = *append_lengths.begin()};
}

}  // namespace

std::vector<Submission> ReadSubmissions(pid_t thread, const SystemCall& call, Fid fid) {
  std::vector<Submission> submissions =
      call.number == SYS_io_submit ? ReadAioSubmissions(thread, call) : ReadRingSubmissions(thread);
  std::map<int, bool> is_of_file = {{Submission::kRegisteredFile, true}};
  std::erase_if(submissions, [&](const Submission& submission) {
    const auto [entry, is_new] = is_of_file.try_emplace(submission.descriptor);
    if (is_new) entry->second = HasInodeNumber(ReadProcFile(thread, fmt::format("fdinfo/{}", entry->first)), fid);
    return !entry->second;
  });
  return submissions;
}

Task<std::optional<SubmittedWrite>> FindSubmittedWrite(WriteRequest request) {
  const uint64_t length = request.data.size();
  const std::string prefix(std::exchange(request.data, {}).substr(0, kComparedByteCount));
  const SystemCall call = co_await ReadSystemCall(request.thread);
  const auto match = [=] { return MatchSubmissions(request, call, prefix, length); };
  co_return (co_await RunBlockingUntil(GetNow() + kSearchTimeout, match)).value_or(std::nullopt);
}

}  // namespace firn
