#include "fuse/kernel/page_pipe.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include <fmt/format.h>

#include "common/limits.h"
#include "fuse/kernel/fuse_api.h"

namespace firn {
namespace {

constexpr int kPipeSize = kMiB;  // The default limit for a process without CAP_SYS_RESOURCE.
constexpr int kCachestatNumber = 451;

struct Pipe {
  UniqueDescriptor read_end;
  UniqueDescriptor write_end;
};

std::optional<Pipe> OpenPipe() {
  std::array<int, 2> ends = {};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return std::nullopt;
  Pipe result = {UniqueDescriptor(ends[0]), UniqueDescriptor(ends[1])};
  return fcntl(ends[0], F_SETPIPE_SZ, kPipeSize) >= kPipeSize ? std::optional(std::move(result)) : std::nullopt;
}

}  // namespace

std::optional<bool> IsPageCached(int file, uint64_t offset) {
  const std::array<uint64_t, 2> range = {offset, GetPageSize()};
  std::array<uint64_t, 5> page_counts = {};
  if (syscall(kCachestatNumber, file, range.data(), page_counts.data(), 0) != 0) return std::nullopt;
  return page_counts.front() > 0;
}

std::shared_ptr<PagePipe> PagePipe::Create() {
  std::optional<Pipe> ends = OpenPipe();
  return ends ? std::make_shared<PagePipe>(std::move(ends->read_end), kPipeSize / GetPageSize()) : nullptr;
}

// A splice takes no page lock, so it also reaches a page that an invalidation is writing back.
std::optional<size_t> PagePipe::AppendPage(int file, uint64_t offset, size_t length) {
  if (!IsPageCached(file, offset).value_or(false)) return std::nullopt;
  const std::string path = fmt::format("/proc/self/fd/{}", read_end_.Get());
  const UniqueDescriptor write_end(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  auto file_offset = static_cast<loff_t>(offset);
  const ssize_t count = splice(file, &file_offset, write_end.Get(), nullptr, length, SPLICE_F_NONBLOCK);
  const size_t position = std::exchange(byte_count_, byte_count_ + std::max<ssize_t>(count, 0));
  return std::cmp_equal(count, length) ? std::optional(position) : std::nullopt;
}

std::string PagePipe::ReadContent() const {
  const std::optional<Pipe> copy = OpenPipe();
  const ssize_t count = copy ? tee(read_end_.Get(), copy->write_end.Get(), kPipeSize, SPLICE_F_NONBLOCK) : 0;
  if (count <= 0) return {};
  std::string content(count, '\0');
  return read(copy->read_end.Get(), content.data(), content.size()) == count ? content : std::string();
}

}  // namespace firn
