#include "sim/kernel/inode_cache.h"

#include <spdlog/spdlog.h>

#include "common/xattrs.h"

namespace firn::sim {

TimePoint ToExpiry(uint64_t seconds, uint32_t nanoseconds) {
  return GetNow() + std::chrono::seconds(seconds) + Duration(nanoseconds);
}

fuse_attr_out ToAttributeReply(const fuse_entry_out& entry) {
  return {.attr_valid = entry.attr_valid, .attr_valid_nsec = entry.attr_valid_nsec, .attr = entry.attr};
}

InodePointer InodeCache::FindInode(uint64_t node_id) const {
  const auto inode = inodes_.find(node_id);
  return inode == inodes_.end() ? nullptr : inode->second.lock();
}

InodePointer InodeCache::CreateInode(uint64_t node_id, const fuse_attr& attributes) {
  const auto evict = [this](const Inode* inode) {
    inodes_.erase(inode->node_id);
    if (inode->attributes.nlink > 0) ++versions_.eviction_count;
    connection_.SendForget(inode->node_id, inode->lookup_count);
    delete inode;
  };
  InodePointer inode(new Inode{.node_id = node_id, .attributes = attributes}, evict);
  inodes_[node_id] = inode;
  return inode;
}

Task<InodePointer> InodeCache::ApplyEntry(KernelThread& thread, fuse_entry_out entry, Versions versions) {
  InodePointer inode = FindInode(entry.nodeid);
  const bool is_new = !inode;
  if (is_new) inode = CreateInode(entry.nodeid, entry.attr);
  FIRN_CHECK(((inode->attributes.mode ^ entry.attr.mode) & S_IFMT) == 0, "node {:#x} changes its type", entry.nodeid);
  ++inode->lookup_count;
  co_await ApplyAttributes(thread, *inode, ToAttributeReply(entry), versions.attributes);
  // An invalidation may have gone to an earlier inode of this node.
  if (is_new && versions.attributes != 0 && versions.eviction_count != versions_.eviction_count)
    inode->invalid_fields = kAllFields;
  co_return inode;
}

void InodeCache::StoreAttributes(Inode& inode, const fuse_attr_out& reply) {
  spdlog::debug("node {:#x} gets mode {:o} and size {} for {} ms", inode.node_id, reply.attr.mode, reply.attr.size,
                reply.attr_valid * 1000 + reply.attr_valid_nsec / 1'000'000);
  RaiseVersion(inode);
  inode.attributes = reply.attr;
  inode.expiry = ToExpiry(reply.attr_valid, reply.attr_valid_nsec);
  inode.invalid_fields = 0;
}

Task<> InodeCache::ApplyAttributes(KernelThread& thread, Inode& inode, fuse_attr_out reply, uint64_t version) {
  if ((version != 0 && inode.version > version) || inode.is_size_unstable) co_return;
  const fuse_attr previous = inode.attributes;
  StoreAttributes(inode, reply);
  if (!S_ISREG(previous.mode)) co_return;
  const bool is_resized = previous.size != reply.attr.size;
  if (is_resized) co_await TruncatePages(thread, inode, reply.attr.size);
  if (is_resized || previous.mtime != reply.attr.mtime || previous.mtimensec != reply.attr.mtimensec)
    co_await DropPages(thread, inode);
}

Task<int> InodeCache::UpdateAttributes(KernelThread& thread, Inode& inode, unsigned fields, bool is_forced,
                                       std::optional<uint64_t> handle, fuse_attr* result) {
  if (result != nullptr) *result = inode.attributes;
  if (!is_forced && (inode.invalid_fields & fields) == 0 && GetNow() < inode.expiry) co_return 0;
  inode.ForgetAcl();
  const uint64_t version = versions_.attributes;
  const fuse_getattr_in request = {.getattr_flags = handle ? FUSE_GETATTR_FH : 0U, .fh = handle.value_or(0)};
  thread.stack = fields == kPermissionFields && result == nullptr ? "fuse_permission" : "fuse_getattr";
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_GETATTR, inode.node_id, EncodeParts(request));
  thread.stack = {};
  if (reply.error_number != 0) co_return reply.error_number;
  const auto body = DecodePart<fuse_attr_out>(reply.body);
  co_await ApplyAttributes(thread, inode, body, version);
  if (result == nullptr) co_return 0;
  *result = body.attr;
  if (inode.is_extending && result->size != inode.attributes.size)
    co_await thread.AcquireLock(inode.lock, /*is_shared=*/true);
  co_return 0;
}

Task<int> InodeCache::ReadAcl(KernelThread& thread, Inode& inode, std::string& acl) {
  acl = inode.acl.value_or("");
  if (inode.acl) co_return 0;
  const uint64_t version = inode.acl_version;
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_GETXATTR, inode.node_id,
                                EncodeParts(fuse_getxattr_in{.size = kPageSize}, std::string(kAccessAclName)));
  if (reply.error_number != 0 && reply.error_number != ENODATA) co_return reply.error_number;
  acl = reply.body;
  if (inode.acl_version == version) inode.acl = acl;
  co_return 0;
}

Task<int> InodeCache::SetAttributes(KernelThread& thread, Inode& inode, fuse_setattr_in change) {
  const SimLock::Guard guard = co_await thread.AcquireLock(inode.lock);
  inode.is_size_unstable = (change.valid & FATTR_SIZE) != 0;
  inode.holds_writebacks = inode.is_size_unstable;
  while (inode.holds_writebacks && inode.sent_writeback_count > 0) {
    thread.state = 'D';
    co_await inode.writebacks_changed.Wait();
  }
  const uint64_t version = versions_.attributes;
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_SETATTR, inode.node_id, EncodeParts(change));
  // The held writebacks run only once this thread has stored the size.
  inode.holds_writebacks = false;
  inode.writebacks_changed.NotifyAll();
  if (reply.error_number == 0) {
    auto body = DecodePart<fuse_attr_out>(reply.body);
    // The kernel applies the reply after an invalidation too, but does not trust it.
    if (inode.version > version) body.attr_valid = body.attr_valid_nsec = 0;
    const uint64_t previous_size = inode.attributes.size;
    StoreAttributes(inode, body);
    if (S_ISREG(body.attr.mode) && previous_size != body.attr.size) {
      co_await TruncatePages(thread, inode, body.attr.size);
      co_await DropPages(thread, inode);
    }
  }
  inode.is_size_unstable = false;
  if (reply.error_number == 0) inode.ForgetAcl();
  co_return reply.error_number;
}

Task<SimLock::Guard> InodeCache::LockPage(KernelThread& thread, Page& page) {
  thread.waits_for_page = true;
  SimLock::Guard guard = co_await thread.AcquireLock(page.lock);
  thread.waits_for_page = false;
  co_return guard;
}

Task<> InodeCache::DropPages(KernelThread& thread, Inode& inode, uint64_t first_index, uint64_t last_index) {
  for (auto entry = inode.pages.lower_bound(first_index); entry != inode.pages.end() && entry->first <= last_index;) {
    const auto [index, page] = *entry;
    const SimLock::Guard guard = co_await LockPage(thread, *page);
    if (std::exchange(page->is_dirty, false)) {  // fuse_launder_folio.
      page->is_under_writeback = true;
      StartWriteback(inode, index, {page});
    }
    co_await WaitForWriteback(thread, *page);
    if (inode.pages.contains(index) && inode.pages.at(index) == page) inode.pages.erase(index);
    entry = inode.pages.upper_bound(index);
  }
}

Task<> InodeCache::TruncatePages(KernelThread& thread, Inode& inode, uint64_t begin, uint64_t end) {
  for (auto entry = inode.pages.lower_bound(begin / kPageSize);
       entry != inode.pages.end() && entry->first * kPageSize < end;) {
    const auto [index, page] = *entry;
    const SimLock::Guard guard = co_await LockPage(thread, *page);
    co_await WaitForWriteback(thread, *page);
    const uint64_t first = std::max(begin, index * kPageSize) - index * kPageSize;
    const uint64_t length = std::min(end - index * kPageSize, kPageSize) - first;
    if (length < kPageSize) {
      page->data.replace(first, length, length, '\0');
    } else if (inode.pages.contains(index) && inode.pages.at(index) == page) {
      page->is_dirty = false;
      inode.pages.erase(index);
    }
    entry = inode.pages.upper_bound(index);
  }
}

}  // namespace firn::sim
