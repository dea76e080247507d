#include "fuse/kernel/reply_writer.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <span>

#include "common/check.h"
#include "fuse/kernel/reply_timeouts.h"
#include "runtime/kernel.h"
#include "runtime/output_thread.h"

namespace firn {
namespace {

constexpr size_t kMaxOffloadedSize = 512;

ssize_t WriteMessage(int descriptor, iovec* parts, int part_count, void* /*user_data*/) {
  const auto& header = *static_cast<const fuse_out_header*>(parts->iov_base);
  OutputThread* output = OutputThread::GetCurrent();
  const bool is_notification = header.unique == 0;
  const std::optional<TimedReply::Description> timed =
      !is_notification && header.len > sizeof header ? TimedReply::GetCurrent() : std::nullopt;
  if (output == nullptr || is_notification || header.len > kMaxOffloadedSize || !output->ShouldOffload()) {
    OutputThread::Drain();
    const auto write_parts = [&] { return GetKernel().WriteMessage(descriptor, std::span(parts, part_count)); };
    if (!timed) return write_parts();
    return WriteTimedReply(*timed, {static_cast<char*>(parts[1].iov_base), parts[1].iov_len}, write_parts);
  }
  std::string message;
  message.reserve(header.len);
  for (const iovec& part : std::span(parts, part_count))
    message.append(static_cast<const char*>(part.iov_base), part.iov_len);
  output->Submit([descriptor, timed, message = std::move(message)]() mutable {
    const auto write_message = [&] {
      return GetKernel().WriteMessage(descriptor, std::array{iovec{message.data(), message.size()}});
    };
    std::ignore =
        timed ? WriteTimedReply(*timed, std::span(message).subspan(sizeof header), write_message) : write_message();
  });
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
