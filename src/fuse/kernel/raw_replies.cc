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

void ReplyToCheckOfRoot(fuse_session* session, const fuse_in_header& header) {
  // The kernel does not cache EACCES as the result of reading an ACL, and CAP_DAC_READ_SEARCH overrides it.
  if (header.opcode != FUSE_GETATTR) return ReplyToRawRequest(session, header, EACCES);
  fuse_lowlevel_notify_inval_inode(session, header.nodeid, -1, 0);
  const fuse_attr_out body = {.attr = {.mode = S_IFDIR}};
  ReplyToRawRequest(session, header, 0, std::as_bytes(std::span(&body, 1)));
}

void ReplyWithPrivateInode(fuse_session* session, const fuse_in_header& header, uint64_t node_id, uint32_t type) {
  constexpr uint64_t kCacheSeconds = uint64_t{1} << 30;
  const fuse_entry_out entry = {
      .nodeid = node_id,
      .entry_valid = kCacheSeconds,
      .attr_valid = kCacheSeconds,
      .attr = {.ino = node_id, .mode = type | S_IRWXU, .nlink = 1, .uid = header.uid, .gid = header.gid}};
  ReplyToRawRequest(session, header, 0, std::as_bytes(std::span(&entry, 1)));
}

}  // namespace firn
