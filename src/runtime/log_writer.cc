#include "runtime/log_writer.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "common/limits.h"

namespace firn {
namespace {

constexpr uint64_t kBlockSize = 4 * kKiB;  // A multiple of the logical block sizes of disks.
constexpr uint64_t kBufferSize = 256 * kKiB;

thread_local LogWriter* current_log_writer = nullptr;

}  // namespace

struct alignas(kBlockSize) LogWriter::Buffer : std::array<char, kBufferSize> {};

LogWriter::LogWriter()
    : completion_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      watch_(completion_event_.Get(),
             [this] {
               eventfd_t count = 0;
               if (eventfd_read(completion_event_.Get(), &count) == 0) completed_.NotifyAll();
             }),
      buffer_(std::make_unique_for_overwrite<Buffer>()) {
  FIRN_CHECK(std::exchange(current_log_writer, this) == nullptr, "this thread already has a LogWriter");
  syscall(SYS_io_setup, 1, &context_);  // After a failure context_ stays 0.
}

LogWriter::~LogWriter() {
  current_log_writer = nullptr;
  if (context_ != 0) syscall(SYS_io_destroy, context_);  // Waits for a write in progress.
}

LogWriter* LogWriter::GetCurrent() { return current_log_writer; }

Task<std::optional<Status>> LogWriter::Append(std::shared_ptr<const void> file, const std::string& path,
                                              uint64_t offset, std::string_view data) {
  if (file != file_.lock()) {
    file_ = file;
    OpenFile(path);
  }
  const uint64_t head_size = offset % kBlockSize;
  const uint64_t start_offset = offset - head_size;
  const uint64_t used_size = head_size + data.size();
  const uint64_t size = (used_size + kBlockSize - 1) / kBlockSize * kBlockSize;
  const bool has_head = std::exchange(end_offset_, 0) == offset || head_size == 0;
  if (context_ == 0 || size > kBufferSize || start_offset + size > file_size_) co_return std::nullopt;
  char* const buffer = buffer_->data();
  if (!has_head &&
      std::cmp_not_equal(pread(direct_.Get(), buffer, kBlockSize, static_cast<off_t>(start_offset)), kBlockSize))
    co_return std::nullopt;
  std::fill(std::ranges::copy(data, buffer + head_size).out, buffer + size, 0);
  if (!SubmitWrite(start_offset, size)) co_return std::nullopt;

  const int64_t result = co_await WaitForResult();
  if (result == -EINVAL) {  // The file system needs another alignment.
    file_size_ = 0;
    co_return std::nullopt;
  }
  if (std::cmp_not_equal(result, size))
    co_return MakeErrnoStatus(result < 0 ? static_cast<int>(-result) : EIO, "cannot write and sync " + path);
  std::memmove(buffer, buffer + used_size - used_size % kBlockSize, used_size % kBlockSize);
  end_offset_ = offset + data.size();
  co_return Status();
}

void LogWriter::OpenFile(const std::string& path) {
  direct_ = UniqueDescriptor(open(path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  file_size_ = std::max<off_t>(lseek(direct_.Get(), 0, SEEK_END), 0);
  end_offset_ = 0;
  posix_fadvise(direct_.Get(), 0, 0, POSIX_FADV_DONTNEED);  // Each write would otherwise invalidate cached pages.
}

bool LogWriter::SubmitWrite(uint64_t offset, uint64_t size) {
  iocb request{.aio_rw_flags = RWF_DSYNC,
               .aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(direct_.Get()),
               .aio_buf = reinterpret_cast<uintptr_t>(buffer_->data()),
               .aio_nbytes = size,
               .aio_offset = static_cast<int64_t>(offset),
               .aio_flags = IOCB_FLAG_RESFD,
               .aio_resfd = static_cast<uint32_t>(completion_event_.Get())};
  iocb* requests = &request;
  return syscall(SYS_io_submit, context_, 1L, &requests) == 1;
}

Task<int64_t> LogWriter::WaitForResult() {
  io_event event{};
  timespec no_wait{};
  do {
    co_await completed_.Wait();
  } while (syscall(SYS_io_getevents, context_, 0L, 1L, &event, &no_wait) != 1);
  co_return event.res;
}

}  // namespace firn
