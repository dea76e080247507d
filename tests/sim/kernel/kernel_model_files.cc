// The part of KernelModel that serves calls on descriptors, after mm/filemap.c and fs/fuse/file.c.
#include <fcntl.h>
#include <sys/uio.h>

#include "sim/kernel/kernel_model.h"

namespace firn::sim {

// A read-ahead keeps a reference to the file, so the RELEASE follows its reply.
Task<> KernelModel::ReleaseFile(File file) {
  while (file.read_ahead_reference.use_count() > 1) co_await Sleep(100us);
  const fuse_release_in request = {.fh = file.handle, .flags = static_cast<uint32_t>(file.flags)};
  co_await connection_.CallInBackground(/*thread=*/0, FUSE_RELEASE, file.dentry->inode->node_id, EncodeParts(request));
}

Task<int> KernelModel::Close(KernelThread& thread, File& file) {
  const SystemCallScope scope(thread, SYS_close, {});
  co_await inodes_.WriteDirtyPages(thread, *file.dentry->inode);
  file.dentry->inode->mapped_files.erase(file.handle);
  const fuse_flush_in request = {.fh = file.handle, .lock_owner = static_cast<uint64_t>(thread.process)};
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_FLUSH, file.dentry->inode->node_id, EncodeParts(request));
  background_.Spawn(ReleaseFile(std::exchange(file, {})));
  co_return reply.error_number;
}

Task<int> KernelModel::StatFile(KernelThread& thread, const File& file, fuse_attr& status) {
  const SystemCallScope scope(thread, SYS_fstat, {file.dentry->inode->node_id});
  co_await thread.Preempt();
  co_return co_await inodes_.UpdateAttributes(thread, *file.dentry->inode, kAllFields, /*is_forced=*/false, {},
                                              &status);
}

Task<KernelModel::LockedPage> KernelModel::LockPageAt(KernelThread& thread, Inode& inode, uint64_t index) {
  while (true) {
    std::shared_ptr<Page>& slot = inode.pages[index];
    const bool is_new = !slot;
    if (is_new) slot = std::make_shared<Page>();
    LockedPage locked = {slot};
    locked.guard = co_await (is_new ? locked.page->lock.Acquire() : InodeCache::LockPage(thread, *locked.page));
    if (inode.pages.contains(index) && inode.pages.at(index) == locked.page) co_return locked;
  }
}

Task<int> KernelModel::FillPages(KernelThread* sleeper, pid_t thread, File file, uint64_t first_index,
                                 std::vector<LockedPage> pages) {
  Inode& inode = *file.dentry->inode;
  const uint64_t version = inodes_.GetVersions().attributes;
  const fuse_read_in request = {.fh = file.handle,
                                .offset = first_index * kPageSize,
                                .size = static_cast<uint32_t>(pages.size() * kPageSize),
                                .flags = static_cast<uint32_t>(file.flags)};
  for (const LockedPage& locked : pages) locked.page->has_request = true;
  FuseConnection::Reply reply = co_await (
      sleeper != nullptr ? connection_.Call(*sleeper, FUSE_READ, inode.node_id, EncodeParts(request))
                         : connection_.CallInBackground(thread, FUSE_READ, inode.node_id, EncodeParts(request)));
  for (const LockedPage& locked : pages) locked.page->has_request = false;
  if (reply.error_number != 0) co_return reply.error_number;
  // fuse_short_read.
  const uint64_t end = request.offset + reply.body.size();
  if (reply.body.size() < request.size && version >= inode.version && end < inode.attributes.size &&
      !inode.is_size_unstable) {
    inodes_.RaiseVersion(inode);
    inode.attributes.size = end;
  }
  inode.invalid_fields |= kTimeFields;
  reply.body.resize(request.size);
  for (size_t index = 0; index < pages.size(); ++index) {
    pages[index].page->data = reply.body.substr(index * kPageSize, kPageSize);
    pages[index].page->is_valid = true;
  }
  co_return 0;
}

Task<> KernelModel::ReadAhead(pid_t thread, File file, uint64_t first_index) {
  Inode& inode = *file.dentry->inode;
  std::vector<LockedPage> pages;
  for (uint64_t index = first_index; pages.size() < read_ahead_page_count && !inode.pages.contains(index) &&
                                     index * kPageSize < inode.attributes.size;
       ++index) {
    const auto page = inode.pages[index] = std::make_shared<Page>();
    pages.push_back({page, co_await page->lock.Acquire()});
  }
  if (!pages.empty()) co_await FillPages(/*sleeper=*/nullptr, thread, std::move(file), first_index, std::move(pages));
}

Task<int> KernelModel::ReadValidPage(KernelThread& thread, const File& file, uint64_t index,
                                     std::shared_ptr<Page>& page) {
  Inode& inode = *file.dentry->inode;
  background_.Spawn(ReadAhead(thread.id, file, index));
  if (const auto entry = inode.pages.find(index); entry != inode.pages.end()) page = entry->second;
  if (page && page->is_valid) co_return 0;
  std::vector<LockedPage> pages;
  pages.push_back(co_await LockPageAt(thread, inode, index));
  page = pages.front().page;
  co_return page->is_valid ? 0 : co_await FillPages(&thread, thread.id, file, index, std::move(pages));
}

Task<int> KernelModel::Read(KernelThread& thread, const File& file, uint64_t offset, size_t length,
                            bool uses_attributes, std::string& data) {
  Inode& inode = *file.dentry->inode;
  const SystemCallScope scope(thread, uses_attributes ? SYS_pread64 : SYS_sendfile, {inode.node_id, 0, length, offset});
  data.clear();
  if (uses_attributes) {
    if (const int error_number =
            co_await inodes_.UpdateAttributes(thread, inode, kSizeField, /*is_forced=*/false, file.handle)) {
      co_return error_number;
    }
  }
  co_await thread.Preempt();
  if (offset >= inode.attributes.size) co_return 0;
  std::shared_ptr<Page> page;
  if (const int error_number = co_await ReadValidPage(thread, file, offset / kPageSize, page)) co_return error_number;
  co_await thread.Preempt();
  const uint64_t size = inode.attributes.size;
  co_await thread.Preempt();
  if (offset < size) data = page->data.substr(offset % kPageSize, std::min<uint64_t>(length, size - offset));
  co_return 0;
}

Task<int> KernelModel::SendWrite(KernelThread& thread, const File& file, uint64_t offset, std::string data) {
  const fuse_write_in request = {.fh = file.handle,
                                 .offset = offset,
                                 .size = static_cast<uint32_t>(data.size()),
                                 .flags = static_cast<uint32_t>(file.flags)};
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_WRITE, file.dentry->inode->node_id, EncodeParts(request) + data);
  FIRN_CHECK(reply.error_number != 0 || DecodePart<fuse_write_out>(reply.body).size == data.size(),
             "a write within one page is short");
  co_return reply.error_number;
}

// fuse_perform_write. A page that the write leaves invalid stays locked until the reply.
Task<int> KernelModel::WriteThroughPage(KernelThread& thread, const File& file, uint64_t offset, std::string data) {
  Inode& inode = *file.dentry->inode;
  inode.is_size_unstable = inode.is_extending = offset + data.size() > inode.attributes.size;
  LockedPage locked = co_await LockPageAt(thread, inode, offset / kPageSize);
  co_await InodeCache::WaitForWriteback(thread, *locked.page);
  locked.page->data.replace(offset % kPageSize, data.size(), data);
  locked.page->is_valid |= data.size() == kPageSize;
  if (locked.page->is_valid) locked.guard.reset();
  const int error_number = co_await SendWrite(thread, file, offset, std::move(data));
  if (error_number != 0) locked.page->is_valid = false;
  co_return error_number;
}

// fuse_direct_io. Only generic_file_direct_write, for a cached descriptor, drops the page again.
Task<int> KernelModel::WriteDirectly(KernelThread& thread, const File& file, uint64_t offset, std::string data) {
  Inode& inode = *file.dentry->inode;
  const uint64_t index = offset / kPageSize;
  co_await inodes_.WriteDirtyPages(thread, inode, index, index);
  co_await inodes_.DropPages(thread, inode, index, index);
  thread.stack = "vfs_write";
  const int error_number = co_await SendWrite(thread, file, offset, std::move(data));
  thread.stack = {};
  if (error_number == 0 && !file.is_direct) co_await inodes_.DropPages(thread, inode, index, index);
  co_return error_number;
}

Task<int> KernelModel::Write(KernelThread& thread, const File& file, uint64_t offset, std::string data,
                             int call_flags) {
  Inode& inode = *file.dentry->inode;
  const SystemCallScope scope(thread, call_flags == 0 ? SYS_pwrite64 : SYS_pwritev2,
                              {inode.node_id, 0, data.size(), offset, 0, static_cast<uint64_t>(call_flags)});
  const SimLock::Guard guard = co_await thread.AcquireLock(inode.lock);
  if (call_flags == RWF_APPEND || ((file.flags & O_APPEND) != 0 && call_flags != kNoAppendFlag)) {
    offset = inode.attributes.size;
    co_await thread.Preempt();
  }
  const uint64_t end = offset + data.size();
  const bool is_direct = file.is_direct || (file.flags & O_DIRECT) != 0;
  const int error_number = co_await (is_direct ? WriteDirectly(thread, file, offset, std::move(data))
                                               : WriteThroughPage(thread, file, offset, std::move(data)));
  co_await thread.Preempt();
  inodes_.RaiseVersion(inode);
  if (error_number == 0) inode.attributes.size = std::max<uint64_t>(inode.attributes.size, end);
  inode.RecordModification();
  inode.is_size_unstable = inode.is_extending = false;
  co_return error_number;
}

// fuse_file_fallocate.
Task<int> KernelModel::PunchHole(KernelThread& thread, const File& file, uint64_t offset, uint64_t length) {
  Inode& inode = *file.dentry->inode;
  const SystemCallScope scope(thread, SYS_fallocate, {inode.node_id});
  const SimLock::Guard guard = co_await thread.AcquireLock(inode.lock);
  co_await inodes_.WriteDirtyPages(thread, inode, offset / kPageSize);
  const fuse_fallocate_in request = {
      .fh = file.handle, .offset = offset, .length = length, .mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE};
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_FALLOCATE, inode.node_id, EncodeParts(request));
  if (reply.error_number != 0) co_return reply.error_number;
  co_await InodeCache::TruncatePages(thread, inode, offset, offset + length);
  inode.RecordModification();
  co_return 0;
}

Task<int> KernelModel::Truncate(KernelThread& thread, const File& file, uint64_t size) {
  const SystemCallScope scope(thread, SYS_ftruncate, {file.dentry->inode->node_id, size});
  co_return co_await inodes_.SetAttributes(thread, *file.dentry->inode,
                                           {.valid = FATTR_SIZE | FATTR_FH, .fh = file.handle, .size = size});
}

Task<int> KernelModel::Sync(KernelThread& thread, const File& file) {
  Inode& inode = *file.dentry->inode;
  const SystemCallScope scope(thread, SYS_fsync, {inode.node_id});
  const SimLock::Guard guard = co_await thread.AcquireLock(inode.lock);
  co_await inodes_.WriteDirtyPages(thread, inode);
  co_return (co_await connection_.Call(thread, FUSE_FSYNC, inode.node_id, EncodeParts(fuse_fsync_in{file.handle})))
      .error_number;
}

}  // namespace firn::sim
