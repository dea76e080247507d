#include "fuse/kernel/reply_writer.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <span>

#include "common/check.h"
#include "runtime/output_thread.h"

namespace firn {
namespace {

constexpr size_t kMaxOffloadedSize = 512;

ssize_t WriteMessage(int descriptor, iovec* parts, int part_count, void* /*user_data*/) {
  const auto& header = *static_cast<const fuse_out_header*>(parts->iov_base);
  OutputThread* output = OutputThread::GetCurrent();
  const bool is_notification = header.unique == 0;
  if (output == nullptr || is_notification || header.len > kMaxOffloadedSize || !output->ShouldOffload()) {
    OutputThread::Drain();
    return writev(descriptor, parts, part_count);
  }
  std::string message;
  message.reserve(header.len);
  for (const iovec& part : std::span(parts, part_count))
    message.append(static_cast<const char*>(part.iov_base), part.iov_len);
  output->Submit(
      [descriptor, message = std::move(message)] { std::ignore = write(descriptor, message.data(), message.size()); });
  return header.len;
}

ssize_t ReadRequest(int descriptor, void* buffer, size_t size, void* /*user_data*/) {
  return read(descriptor, buffer, size);
}

}  // namespace

void OffloadSmallReplies(fuse_session* session) {
  const fuse_custom_io io{.writev = WriteMessage, .read = ReadRequest};
  FIRN_CHECK(fuse_session_custom_io(session, &io, fuse_session_fd(session)) == 0);
}

}  // namespace firn
