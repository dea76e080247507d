#include "fuse/kernel/dropped_page_monitor.h"

#include <map>
#include <ranges>

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "runtime/kernel.h"
#include "runtime/kernel_version.h"

namespace firn {
namespace {

constexpr size_t kMaxPipeCount = 64;  // Of 1 MiB each, for the whole mount.
constexpr size_t kMaxPageCount = 16384;
// Dropped pages that stay after a search has found them unchanged. Each later search reads them again.
constexpr size_t kMaxUnchangedPageCount = 256;

// A call needs the lock of the root directory, whose holder may be waiting for the request that waits for the call.
constexpr Duration kCallTimeout = 1s;
constexpr Duration kDropDelayTimeout = 250ms;
constexpr Duration kSearchTimeout = 2s;
constexpr Duration kPauseDuration = 5s;

}  // namespace

DroppedPageMonitor::DroppedPageMonitor(KernelNotifier& notifier, WritebackCalls& calls, CachedFileTable& files)
    : notifier_(notifier),
      calls_(calls),
      files_(files),
      is_enabled_(!GetKernel().IsSimulated() && IsKernelAtLeast("6.16")) {
  notifier_.SetDropCallback(std::bind_front(&DroppedPageMonitor::PrepareDrop, this));
}

std::shared_ptr<DroppedPageMonitor::File> DroppedPageMonitor::FindFile(Fid fid) {
  const auto entry = monitored_files_.find(fid);
  if (entry == monitored_files_.end()) return nullptr;
  const uint64_t size = std::exchange(files_.GetOpenFile(fid).lowest_size, UINT64_MAX);
  if (size != UINT64_MAX)
    ForgetMatchingPages(*entry->second, [size](const Page& page) { return page.offset + page.length > size; });
  return entry->second;
}

void DroppedPageMonitor::ForgetMatchingPages(File& file, FunctionRef<bool(const Page&)> matches) {
  const auto forget_page = [&](const PagePointer& page) {
    if (!matches(*page)) return false;
    *page = {.state = Page::State::kForgotten};
    return true;
  };
  absl::erase_if(file.cached_pages, [&](const auto& entry) { return forget_page(entry.second); });
  std::erase_if(file.dropped_pages, forget_page);
}

// A reference that is still being taken may be to the page's successor.
void DroppedPageMonitor::MarkDropped(File& file, const PagePointer& page) {
  if (page->state == Page::State::kReferenced) {
    file.dropped_pages.push_back(page);
  } else {
    page->state = Page::State::kForgotten;
  }
}

Task<> DroppedPageMonitor::RecordWriteback(Fid fid, uint64_t offset, std::string_view data, bool has_other_writer) {
  if (!is_enabled_) co_return;
  monitored_files_.try_emplace(fid, std::make_shared<File>());
  const std::shared_ptr<File> file = FindFile(fid);
  if (GetNow() < file->pause_end) co_return;
  const CachedFile& cached = files_.GetOpenFile(fid);
  const uint64_t end = offset + data.size();
  for (uint64_t begin = offset; begin < end; begin += GetPageSize()) {
    const std::string_view content = data.substr(begin - offset, GetPageSize());
    const uint64_t page_end = begin + content.size();
    const bool is_stable = page_end <= std::max(cached.min_size, cached.written_end) &&
                           (page_end <= file->hole_begin || file->hole_end <= begin);
    const auto entry = file->cached_pages.find(begin);
    if (entry != file->cached_pages.end()) {
      entry->second->checksum = ComputeHash(content);
      if (is_stable && entry->second->length == content.size()) continue;
      entry->second->state = Page::State::kForgotten;
      file->cached_pages.erase(entry);
    }
    if (!is_stable) continue;
    file->cached_pages[begin] = std::make_shared<Page>(begin, content.size(), ComputeHash(content));
    if (file->cached_pages.size() <= kMaxPageCount) continue;
    file->cached_pages.begin()->second->state = Page::State::kForgotten;
    file->cached_pages.erase(file->cached_pages.begin());
    file->has_unmonitored_pages = true;
  }
  const bool follows_open = GetNow() < file->open_drop_end;
  if (follows_open) file->open_drop_end = GetNow() + CachedFile::kMaxWriteBackGap;
  const bool is_invalidating = follows_open || files_.IsDroppingPages(fid);
  file->is_shared |= has_other_writer || cached.content_drop.has_value();
  if (!file->is_shared && !is_invalidating && GetNow() >= cached.truncation_writeback_end) co_return;
  file->has_drop = true;
  file->keeps_leases = !file->is_shared && !is_invalidating;
  co_await ReferencePages(fid, file, offset, end, kCallTimeout);
}

// A page that was pinned before its last writeback is clean, and leaves without another one.
Task<> DroppedPageMonitor::PrepareDrop(Fid fid, uint64_t offset, uint64_t length) {
  const std::shared_ptr<File> file = FindFile(fid);
  if (!file) co_return;
  file->has_drop = true;
  file->is_shared |= files_.GetOpenFile(fid).announced_version.data_version != 0;
  file->keeps_leases = !file->is_shared;
  if (file->has_unmonitored_pages) LogLimit(fid, *file);
  co_await ReferencePages(fid, file, offset - offset % GetPageSize(), length == 0 ? UINT64_MAX : offset + length,
                          kDropDelayTimeout);
}

Task<> DroppedPageMonitor::ReferencePages(Fid fid, std::shared_ptr<File> file, uint64_t begin, uint64_t end,
                                          Duration timeout) {
  std::vector<PagePointer> awaited_pages;
  for (auto entry = file->cached_pages.lower_bound(begin); entry != file->cached_pages.end() && entry->first < end;
       ++entry) {
    const PagePointer& page = entry->second;
    if (page->state == Page::State::kReferenced) continue;
    if (std::exchange(page->state, Page::State::kRequested) == Page::State::kUnreferenced)
      file->requested_pages.push_back(page);
    awaited_pages.push_back(page);
  }
  if (!file->requested_pages.empty() && !file->call_deadline) tasks_.Spawn(RunReferenceCalls(fid, file));
  const auto is_requested = [](const PagePointer& page) { return page->state == Page::State::kRequested; };
  for (const TimePoint deadline = GetNow() + timeout; file->call_deadline;) {
    if (std::ranges::none_of(awaited_pages, is_requested)) break;
    if (!co_await file->call_ended.Wait(std::min(deadline, *file->call_deadline))) break;
  }
}

Task<> DroppedPageMonitor::RunReferenceCalls(Fid fid, std::shared_ptr<File> file) {
  while (!file->requested_pages.empty() && files_.IsOpen(fid)) {
    file->call_deadline = GetNow() + kCallTimeout;
    std::vector<PagePointer> pages = std::exchange(file->requested_pages, {});
    std::erase_if(pages, [](const PagePointer& page) { return page->state != Page::State::kRequested; });
    // The call's thread works on copies.
    const auto copies = std::make_shared<std::vector<Page>>();
    for (const PagePointer& page : pages) copies->push_back(*page);
    for (Page& copy : *copies) copy.pipe = ReserveSlot(fid, *file);
    co_await calls_.RunOnFile(fid, file->keeps_leases, [copies](int descriptor) {
      for (Page& copy : *copies) {
        const auto position = copy.pipe ? copy.pipe->AppendPage(descriptor, copy.offset, copy.length) : std::nullopt;
        if (position) copy.state = Page::State::kReferenced;
        copy.pipe_position = position.value_or(0);
      }
    });
    for (size_t index = 0; index < pages.size(); ++index) {
      Page& page = *pages[index];
      const Page& copy = (*copies)[index];
      if (page.state != Page::State::kRequested) continue;
      if (copy.state == Page::State::kReferenced) {
        page = {page.offset, page.length, page.checksum, copy.state, copy.pipe, copy.pipe_position};
      } else {
        page.state = Page::State::kForgotten;
        file->cached_pages.erase(page.offset);
      }
    }
    file->call_ended.NotifyAll();
  }
  file->call_deadline.reset();
}

std::shared_ptr<PagePipe> DroppedPageMonitor::ReserveSlot(Fid fid, File& file) {
  if (std::shared_ptr<PagePipe> pipe = file.last_pipe.lock(); pipe && pipe->ReserveSlot()) return pipe;
  std::erase_if(pipes_, [](const PipeEntry& entry) { return entry.pipe.expired(); });
  if (pipes_.size() >= kMaxPipeCount) {
    const PipeEntry oldest = pipes_.front();
    pipes_.pop_front();
    if (const std::shared_ptr<File> owner = FindFile(oldest.fid)) {
      ForgetMatchingPages(*owner, [pipe = oldest.pipe.lock()](const Page& page) { return pipe && page.pipe == pipe; });
      LogLimit(oldest.fid, *owner);
    }
  }
  std::shared_ptr<PagePipe> pipe = PagePipe::Create();
  if (!pipe || !pipe->ReserveSlot()) return nullptr;
  pipes_.push_back({fid, file.last_pipe = pipe});
  return pipe;
}

void DroppedPageMonitor::LogLimit(Fid fid, File& file) {
  if (std::exchange(file.has_logged_limit, true)) return;
  spdlog::info(
      "FID {:#x} has more written mapped pages than the mount monitors, so the loss of another file system's direct "
      "read into them may go undetected",
      fid);
}

void DroppedPageMonitor::RecordDroppingOpen(Fid fid) {
  if (!is_enabled_ || !files_.MayHaveDirtyPages(fid) || files_.GetOpenFile(fid).open_count == 1) return;
  monitored_files_.try_emplace(fid, std::make_shared<File>()).first->second->open_drop_end =
      GetNow() + CachedFile::kMaxWriteBackGap;
}

void DroppedPageMonitor::RecordFill(Fid fid, uint64_t offset, uint64_t length) {
  const std::shared_ptr<File> file = FindFile(fid);
  if (!file) return;
  auto& pages = file->cached_pages;
  for (auto entry = pages.lower_bound(offset); entry != pages.end() && entry->first < offset + length;) {
    MarkDropped(*file, entry->second);
    entry = pages.erase(entry);
  }
}

void DroppedPageMonitor::RecordRepairedRead(Fid fid) {
  ForgetPages(fid, 0, kMaxFileSize);
  if (const std::shared_ptr<File> file = FindFile(fid)) file->pause_end = GetNow() + kPauseDuration;
}

void DroppedPageMonitor::ForgetPages(Fid fid, uint64_t offset, uint64_t length) {
  const std::shared_ptr<File> file = FindFile(fid);
  if (!file) return;
  const uint64_t begin = offset - offset % GetPageSize();
  auto& pages = file->cached_pages;
  for (auto entry = pages.lower_bound(begin); entry != pages.end() && entry->first < offset + length;) {
    entry->second->state = Page::State::kForgotten;
    entry = pages.erase(entry);
  }
  std::erase_if(file->dropped_pages, [&](const PagePointer& page) {
    if (begin <= page->offset && page->offset < offset + length) page->state = Page::State::kForgotten;
    return page->state == Page::State::kForgotten;
  });
}

void DroppedPageMonitor::RecordHole(Fid fid, uint64_t offset, uint64_t length) {
  if (!is_enabled_ || !files_.MayBeMappedForWriting(fid)) return;
  File& file = *monitored_files_.try_emplace(fid, std::make_shared<File>()).first->second;
  file.hole_begin = offset;
  file.hole_end = offset + length;
  ForgetPages(fid, offset, length);
}

void DroppedPageMonitor::RecordInodeLock(Fid fid) {
  if (const std::shared_ptr<File> file = FindFile(fid)) file->hole_begin = file->hole_end = 0;
}

void DroppedPageMonitor::RecordClose(Fid fid) {
  if (!files_.IsOpen(fid)) monitored_files_.erase(fid);
}

Task<> DroppedPageMonitor::FindDroppedPages(Fid fid, std::shared_ptr<File> file, Future<bool> is_done) {
  std::vector<PagePointer> pages;
  const auto dropped_offsets = std::make_shared<std::vector<std::pair<uint64_t, bool>>>();
  for (const auto& [offset, page] : file->cached_pages) {
    if (page->state != Page::State::kReferenced) continue;
    pages.push_back(page);
    dropped_offsets->emplace_back(offset, false);
  }
  if (!pages.empty()) {
    co_await calls_.RunOnFile(fid, file->keeps_leases, [dropped_offsets](int descriptor) {
      for (auto& [offset, is_dropped] : *dropped_offsets) is_dropped = !IsPageCached(descriptor, offset).value_or(true);
    });
  }
  for (size_t index = 0; index < pages.size(); ++index) {
    const auto [offset, is_dropped] = (*dropped_offsets)[index];
    const auto entry = file->cached_pages.find(offset);
    if (!is_dropped || entry == file->cached_pages.end() || entry->second != pages[index]) continue;
    MarkDropped(*file, pages[index]);
    file->cached_pages.erase(entry);
  }
  is_done.Set(true);
}

Task<std::vector<DroppedPageMonitor::PagePointer>> DroppedPageMonitor::FindChangedPages(const File& file,
                                                                                        TimePoint deadline) {
  std::map<std::shared_ptr<PagePipe>, std::vector<PagePointer>> pages_by_pipe;
  for (const PagePointer& page : file.dropped_pages) pages_by_pipe[page->pipe].push_back(page);
  std::vector<PagePointer> changed_pages;
  for (const auto& [pipe, pages] : pages_by_pipe) {
    const std::string content =
        (co_await RunBlockingUntil(deadline, [pipe = pipe] { return pipe->ReadContent(); })).value_or("");
    for (const PagePointer& page : pages) {
      if (page->state != Page::State::kReferenced || page->pipe_position + page->length > content.size()) continue;
      const uint64_t checksum = ComputeHash(std::string_view(content).substr(page->pipe_position, page->length));
      // A mount that serves such a read also stores its bytes through the mapping.
      const auto successor = file.cached_pages.find(page->offset);
      if (checksum != page->checksum &&
          (successor == file.cached_pages.end() || checksum != successor->second->checksum))
        changed_pages.push_back(page);
    }
  }
  co_return changed_pages;
}

Task<bool> DroppedPageMonitor::FindLostRead(Fid fid, bool holds_inode_lock) {
  const std::shared_ptr<File> file = FindFile(fid);
  if (!file) co_return false;
  if (file->has_drop || file->is_shared) {
    file->has_drop = files_.IsDroppingPages(fid) || GetNow() < files_.GetOpenFile(fid).truncation_writeback_end;
    const Future<bool> is_done;
    tasks_.Spawn(FindDroppedPages(fid, file, is_done));
    if (!co_await is_done.TakeUntil(GetNow() + kSearchTimeout)) file->has_drop = true;
  }
  file->open_drop_end = {};
  const size_t searched_count = file->dropped_pages.size();
  const std::vector<PagePointer> changed_pages = co_await FindChangedPages(*file, GetNow() + kSearchTimeout);
  // A write copies its bytes into a page before it sends its request.
  if (!changed_pages.empty() && !holds_inode_lock) co_await notifier_.ProbeInodeLock(fid, GetNow() + kSearchTimeout);
  FindFile(fid);
  bool has_lost_read = false;
  for (const PagePointer& page : changed_pages)
    has_lost_read |= std::exchange(page->state, Page::State::kForgotten) == Page::State::kReferenced;
  auto& pages = file->dropped_pages;
  const size_t excess_count = std::min(searched_count - std::min(searched_count, kMaxUnchangedPageCount), pages.size());
  pages.erase(pages.begin(), pages.begin() + static_cast<ptrdiff_t>(excess_count));
  std::erase_if(pages, [](const PagePointer& page) { return page->state == Page::State::kForgotten; });
  co_return has_lost_read;
}

}  // namespace firn
