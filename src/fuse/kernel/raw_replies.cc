#include "fuse/kernel/raw_replies.h"

#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <tuple>

#include "runtime/kernel.h"

namespace firn {

void ReplyToRawRequest(fuse_session* session, const fuse_in_header& header, int error_number,
                       std::span<const std::byte> body) {
  fuse_out_header reply{
      .len = static_cast<uint32_t>(sizeof reply + body.size()), .error = -error_number, .unique = header.unique};
  const std::array<iovec, 2> parts = {{{&reply, sizeof reply}, {const_cast<std::byte*>(body.data()), body.size()}}};
  // It fails only if the request or the connection has ended.
  std::ignore = GetKernel().WriteMessage(fuse_session_fd(session), parts);
}

void ReplyWithDiscardedAttributes(fuse_session* session, const fuse_in_header& header) {
  fuse_lowlevel_notify_inval_inode(session, header.nodeid, -1, 0);
  const fuse_attr_out body = {.attr = {.mode = S_IFDIR}};
  ReplyToRawRequest(session, header, 0, std::as_bytes(std::span(&body, 1)));
}

}  // namespace firn
