// The part of InodeCache that writes dirty pages back, as Linux does since 6.16: without a copy of the page.
#include "sim/kernel/inode_cache.h"

namespace firn::sim {

Task<> InodeCache::WaitForWriteback(KernelThread& thread, Page& page) {
  if (!page.is_under_writeback) co_return;
  thread.state = 'D';
  thread.waits_for_page = true;
  while (page.is_under_writeback) co_await page.writeback_ended.Wait();
  thread.waits_for_page = false;
  co_await thread.Preempt();
}

// fuse_send_writepage, which omits the bytes beyond the size at that time.
Task<> InodeCache::RunWriteback(InodePointer inode, uint64_t first_index, std::vector<std::shared_ptr<Page>> pages) {
  FIRN_CHECK(!inode->mapped_files.empty(), "node {:#x} has a dirty page without a mapping", inode->node_id);
  const auto [handle, file_reference] = *inode->mapped_files.begin();
  while (inode->holds_writebacks) co_await inode->writebacks_changed.Wait();
  const uint64_t offset = first_index * kPageSize;
  std::string data;
  for (const std::shared_ptr<Page>& page : pages) data += page->data;
  data.resize(std::clamp<uint64_t>(inode->attributes.size, offset, offset + data.size()) - offset);
  if (!data.empty()) {
    const fuse_write_in request = {
        .fh = handle, .offset = offset, .size = static_cast<uint32_t>(data.size()), .write_flags = FUSE_WRITE_CACHE};
    ++inode->sent_writeback_count;
    const FuseConnection::Reply reply =
        co_await connection_.CallInBackground(/*thread=*/0, FUSE_WRITE, inode->node_id, EncodeParts(request) + data);
    FIRN_CHECK(reply.error_number == 0, "the kernel would keep errno {} for the next close", reply.error_number);
    --inode->sent_writeback_count;
    inode->RecordModification();
  }
  for (const std::shared_ptr<Page>& page : pages) {
    page->is_under_writeback = false;
    page->writeback_ended.NotifyAll();
  }
  inode->writebacks_changed.NotifyAll();
}

void InodeCache::StartWriteback(Inode& inode, uint64_t first_index, std::vector<std::shared_ptr<Page>> pages) {
  if (!pages.empty()) writebacks_.Spawn(RunWriteback(FindInode(inode.node_id), first_index, std::move(pages)));
}

// filemap_write_and_wait_range. Adjacent pages share a request.
Task<> InodeCache::WriteDirtyPages(KernelThread& thread, Inode& inode, uint64_t first_index, uint64_t last_index) {
  std::map<uint64_t, std::shared_ptr<Page>> pages(inode.pages.lower_bound(first_index),
                                                  inode.pages.upper_bound(last_index));
  std::vector<std::shared_ptr<Page>> run;
  uint64_t end_index = 0;
  const auto send_run = [&] {
    const uint64_t begin_index = end_index - run.size();
    StartWriteback(inode, begin_index, std::exchange(run, {}));
  };
  for (const auto& [index, page] : pages) {
    if (!page->is_dirty) continue;
    if (index != end_index || !page->lock.IsFree()) send_run();
    const SimLock::Guard guard = co_await LockPage(thread, *page);
    if (!std::exchange(page->is_dirty, false)) continue;
    page->is_under_writeback = true;
    run.push_back(page);
    end_index = index + 1;
  }
  send_run();
  for (const auto& [index, page] : pages) co_await WaitForWriteback(thread, *page);
}

}  // namespace firn::sim
