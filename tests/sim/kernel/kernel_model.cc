// The part of KernelModel that takes the mount's messages, after fs/fuse/dev.c.
#include "sim/kernel/kernel_model.h"

#include <spdlog/spdlog.h>

namespace firn::sim {
namespace {

// The kernel's headers may be older than these.
constexpr uint32_t kHasExpireOnly = 1 << (35 - 32);
struct EntryNotification {
  uint64_t parent;
  uint32_t name_length;
  uint32_t only_expires;
};

}  // namespace

Task<int> KernelModel::Initialize() {
  const fuse_init_in request = {.major = FUSE_KERNEL_VERSION,
                                .minor = FUSE_KERNEL_MINOR_VERSION,
                                .max_readahead = 32 * kPageSize,
                                .flags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_DONT_MASK | FUSE_AUTO_INVAL_DATA |
                                         FUSE_PARALLEL_DIROPS | FUSE_POSIX_ACL | FUSE_MAX_PAGES | FUSE_INIT_EXT,
                                .flags2 = kHasExpireOnly};
  co_return (co_await connection_.CallInBackground(/*thread=*/0, FUSE_INIT, 0, EncodeParts(request))).error_number;
}

Task<int> KernelModel::WriteMessage(KernelThread& thread, std::string message) {
  const auto header = DecodePart<fuse_out_header>(message);
  if (header.unique != 0) {
    connection_.ReceiveReply(message);
    co_return 0;
  }
  const std::string body = message.substr(sizeof header);
  switch (header.error) {
    case FUSE_NOTIFY_INVAL_ENTRY: {
      const auto entry = DecodePart<EntryNotification>(body);
      co_return co_await InvalidateEntry(thread, entry.parent, body.substr(sizeof entry, entry.name_length),
                                         entry.only_expires != 0);
    }
    case FUSE_NOTIFY_INVAL_INODE:
      co_return co_await InvalidateInode(thread, DecodePart<fuse_notify_inval_inode_out>(body));
    case FUSE_NOTIFY_STORE:
      co_return co_await RaiseSize(thread, DecodePart<fuse_notify_store_out>(body));
    default:
      co_return EINVAL;
  }
}

// fuse_reverse_inval_entry.
Task<int> KernelModel::InvalidateEntry(KernelThread& thread, uint64_t parent_id, std::string name, bool only_expires) {
  const InodePointer parent = inodes_.FindInode(parent_id);
  if (!parent) co_return ENOENT;
  const SimLock::Guard guard = co_await thread.AcquireLock(parent->lock);
  spdlog::debug("{} {} in {:#x}", only_expires ? "expiring" : "unhashing", name, parent_id);
  if (!parent->IsDirectory()) co_return ENOTDIR;
  const DentryPointer directory = parent->alias.lock();
  if (!directory || !directory->children.contains(name)) co_return ENOENT;
  const DentryPointer dentry = directory->children.at(name);
  RecordNameChange(*parent);
  dentry->expiry = {};
  if (!only_expires) DentryCache::Unhash(*dentry);
  co_return 0;
}

// fuse_reverse_inval_inode.
Task<int> KernelModel::InvalidateInode(KernelThread& thread, fuse_notify_inval_inode_out notification) {
  const InodePointer inode = inodes_.FindInode(notification.ino);
  spdlog::debug("invalidating {:#x} from offset {}{}", notification.ino, notification.off, inode ? "" : ": absent");
  if (!inode) co_return ENOENT;
  inodes_.RaiseVersion(*inode);
  inode->invalid_fields = kAllFields;
  inode->ForgetAcl();
  if (notification.off < 0) co_return 0;
  const uint64_t last_index =
      notification.len <= 0 ? UINT64_MAX : (notification.off + notification.len - 1) / kPageSize;
  co_await inodes_.DropPages(thread, *inode, notification.off / kPageSize, last_index);
  co_return 0;
}

// fuse_notify_store, which raises the size before its copy fails.
Task<int> KernelModel::RaiseSize(KernelThread& thread, fuse_notify_store_out notification) {
  const InodePointer inode = inodes_.FindInode(notification.nodeid);
  if (!inode) co_return ENOENT;
  if (const uint64_t end = notification.offset + notification.size; end > inode->attributes.size) {
    spdlog::debug("raising the size of {:#x} to {}", notification.nodeid, end);
    inodes_.RaiseVersion(*inode);
    inode->attributes.size = end;
    inode->RecordModification();
  }
  // An existing page does not change, and the model cannot make the mount's event loop wait for another thread's CPU.
  const uint64_t index = notification.offset / kPageSize;
  if (thread.draw_delay || !inode->pages.contains(index) || inode->pages.at(index)->has_request)
    co_await LockPageAt(thread, *inode, index);
  co_return EFAULT;
}

}  // namespace firn::sim
