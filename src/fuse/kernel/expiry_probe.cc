#include "fuse/kernel/expiry_probe.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/kernel/node_handle.h"
#include "fuse/kernel/raw_replies.h"
#include "runtime/kernel.h"

namespace firn {
namespace {

// No FID is this small, and LockProber has the smaller ones.
constexpr Fid kDirectory = 5;
constexpr Fid kSubdirectory = 6;

constexpr int kRefusal = ECANCELED;
constexpr Duration kExpiryTimeout = 10s;

}  // namespace

Task<int> ExpiryProbe::ReadStatus(std::filesystem::path path, unsigned fields) {
  return call_.Run([path = std::move(path), fields] {
    struct statx status = {};
    return GetKernel().ReadStatus(AT_FDCWD, path, AT_NO_AUTOMOUNT, fields, status) == 0;
  });
}

Task<bool> ExpiryProbe::KeepsOnlyPermissions() {
  const std::filesystem::path directory = mount_point_ / MakeReservedName(kDirectory);
  const std::string name = MakeReservedName(kSubdirectory);
  if (co_await ReadStatus(directory / name, STATX_BASIC_STATS) != 0) co_return false;
  if (co_await notifier_.ExpireEntry(kDirectory, name, GetNow() + kExpiryTimeout) != 0) co_return false;
  for (const unsigned field : {STATX_MTIME, STATX_CTIME, STATX_NLINK, STATX_SIZE, STATX_BLOCKS}) {
    if (co_await ReadStatus(directory, field) != kRefusal) co_return false;
  }
  co_return co_await ReadStatus(directory, STATX_MODE | STATX_UID | STATX_GID) == 0;
}

bool ExpiryProbe::ServeRequest(const fuse_in_header& request) {
  const bool is_own_call = call_.IsThread(static_cast<pid_t>(request.pid));
  const bool is_own_inode = request.nodeid == kDirectory || request.nodeid == kSubdirectory;
  if ((!is_own_call && !is_own_inode) || request.opcode == FUSE_FORGET) return false;
  if (is_own_call && request.opcode == FUSE_LOOKUP) {
    ReplyWithPrivateInode(session_, request, is_own_inode ? kSubdirectory : kDirectory, S_IFDIR);
  } else if (is_own_inode) {
    ReplyToRawRequest(session_, request, kRefusal);
  } else {
    ReplyToCheckOfRoot(session_, request);
  }
  return true;
}

}  // namespace firn
