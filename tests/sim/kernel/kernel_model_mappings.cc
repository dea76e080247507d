// The part of KernelModel that serves shared mappings, after mm/filemap.c and fs/fuse/file.c.
#include "sim/kernel/kernel_model.h"

namespace firn::sim {

// fuse_page_mkwrite. A dirty page stays writable, so a store to it needs no fault.
Task<int> KernelModel::Store(KernelThread& thread, const File& file, uint64_t offset, std::string data) {
  Inode& inode = *file.dentry->inode;
  const SystemCallScope scope(thread, /*number=*/-1, {});
  inode.mapped_files.try_emplace(file.handle, file.read_ahead_reference);
  const uint64_t index = offset / kPageSize;
  while (true) {
    co_await thread.Preempt();
    if (const auto entry = inode.pages.find(index); entry != inode.pages.end() && entry->second->is_dirty) {
      entry->second->data.replace(offset % kPageSize, data.size(), data);
      co_return 0;
    }
    std::shared_ptr<Page> page;
    if (index * kPageSize >= inode.attributes.size || co_await ReadValidPage(thread, file, index, page) != 0)
      co_return EFAULT;
    const SimLock::Guard guard = co_await InodeCache::LockPage(thread, *page);
    co_await InodeCache::WaitForWriteback(thread, *page);
    page->is_dirty = page->is_valid && inode.pages.contains(index) && inode.pages.at(index) == page;
  }
}

Task<int> KernelModel::WriteBack(KernelThread& thread, const File& file) {
  const SystemCallScope scope(thread, SYS_sync_file_range, {file.dentry->inode->node_id});
  co_await inodes_.WriteDirtyPages(thread, *file.dentry->inode);
  co_return 0;
}

}  // namespace firn::sim
