#include "fuse/kernel/size_updater.h"

#include "fuse/callers/reply_progress.h"

namespace firn {
namespace {

constexpr Duration kVersionUpdateTimeout = 1s;
constexpr Duration kStoreTimeout = 250ms;

}  // namespace

Task<bool> SizeUpdater::Synchronize(Fid fid, uint64_t size, uint64_t data_version, bool drops_stale_pages,
                                    TimePoint deadline) {
  bool has_updated = false;
  for (CachedFile* file = files_.FindFile(fid); file != nullptr; file = files_.FindFile(fid)) {
    if (file->IsUpdating()) {
      if (!co_await files_.GetNotifier().Wait(deadline)) co_return false;
      continue;
    }
    if (has_updated) break;
    // If a newer version has overtaken this one, its size is in the kernel.
    const bool is_current = data_version >= file->size_version;
    file->size_version = std::max(file->size_version, data_version);
    const bool drops_all_pages =
        (is_current || file->is_marked_stale) && drops_stale_pages && file->HasStalePages(data_version);
    if ((!is_current || !file->MayBeBelow(size)) && !drops_all_pages) break;
    has_updated = true;
    file->update_state = CachedFile::UpdateState::kWaiting;
    tasks_.Spawn(RunUpdate(fid, is_current ? size : 0, data_version, drops_all_pages));
  }
  co_return true;
}

Task<> SizeUpdater::RunUpdate(Fid fid, uint64_t size, uint64_t data_version, bool drops_all_pages) {
  CachedFile* file = files_.FindFile(fid);
  FIRN_CHECK(file->update_state == CachedFile::UpdateState::kWaiting, "FID {:#x}", fid);
  const uint64_t shrink_count = file->shrink_count;
  // An invalidation or a larger size must not overtake a reply that lowers the size.
  while (file != nullptr && (!file->resizing_replies.empty() || resizer_.HasResizeReply(fid))) {
    if (resizer_.HasResizeReply(fid)) co_await files_.GetNotifier().Wait();
    co_await WaitForResizingReplies(fid);
    file = files_.FindFile(fid);
  }
  const bool is_growth = file != nullptr && file->MayBeBelow(size);
  if (file != nullptr && (is_growth || drops_all_pages)) {
    const uint64_t stale_offset = drops_all_pages ? 0 : file->min_size;
    if (file->has_pages) file->cached_version = CachedFile::kUnknownVersion;
    if (drops_all_pages) {
      file->pending_version = data_version;
      file->is_marked_stale = false;
    }
    // The kernel's size can be at either bound.
    if (file->writer_count > 0 && std::max(file->min_size, file->written_end) < file->max_size && file->max_size < size)
      file->former_sizes.push_back(file->max_size);
    file->max_size = std::max(file->max_size, size);
    file->update_size = size;
    file->has_regained_size |= is_growth && std::exchange(file->may_have_lost_size, false);
    file->update_state = CachedFile::UpdateState::kNotifying;
    file->RecordFormerSize(size);
    // Without an end, the invalidation could wait for each further page of an extending write.
    const uint64_t length = std::max(file->GetSizeBound(), stale_offset) - stale_offset + 1;
    int error_number = file->has_pages ? co_await notifier_.InvalidatePages(fid, stale_offset, kNoDeadline, length) : 0;
    if (error_number == 0 && is_growth) {
      co_await WaitForResizingReplies(fid);  // See FinishFill.
      error_number = co_await notifier_.RaiseSizeOfOpenFile(fid, size, kNoDeadline);
    }
    if (error_number == ENOENT) files_.RemoveClosedFile(fid);
    file = files_.FindFile(fid);
  }
  if (file != nullptr) {
    file->update_state = CachedFile::UpdateState::kIdle;
    file->update_size = 0;
    file->max_size = std::max(file->max_size, size);
    if (drops_all_pages) file->ConfirmOpen(data_version);
    if (!file->has_failed_write) file->RecordFormerSize(size);  // A write may have ended during the update.
    if (file->shrink_count == shrink_count) file->min_size = std::max(file->min_size, size);
  }
  files_.GetNotifier().NotifyAll();
}

// A request can confirm a reply while its thread looks busy, because it waits for a kernel lock in its next call.
Task<> SizeUpdater::WaitForResizingReplies(Fid fid) {
  if (files_.FindFile(fid) == nullptr) co_return;
  const std::vector<ResizingReply> replies = files_.FindFile(fid)->resizing_replies;
  for (const ResizingReply& reply : replies) {
    const auto is_pending = [&] {
      const CachedFile* file = files_.FindFile(fid);
      return file != nullptr && std::ranges::find(file->resizing_replies, reply) != file->resizing_replies.end();
    };
    if (!is_pending()) continue;
    TaskScope inspection;
    inspection.Spawn(WaitUntilReplyIsProcessed(reply.thread, reply.send_time + CachedFile::kMaxReplyProcessingTime));
    while (inspection.GetTaskCount() > 0 && is_pending()) co_await Sleep(ResizeCall::kPollInterval);
    inspection.CancelAll();
    if (CachedFile* file = files_.FindFile(fid)) std::erase(file->resizing_replies, reply);
  }
}

Task<> SizeUpdater::FollowVersion(Fid fid, FileVersion version, bool drops_stale_pages) {
  if (!files_.IsOpen(fid)) co_return;
  if (files_.GetOpenFile(fid).NeedsLockToGrow()) {
    co_await resizer_.RaiseSizeUnderInodeLock(fid, version.size);
    if (!drops_stale_pages) co_return;
  }
  co_await Synchronize(fid, version.size, version.data_version, drops_stale_pages, GetNow() + kVersionUpdateTimeout);
}

Task<bool> SizeUpdater::RaiseSize(const pb::Attributes& attributes) {
  return Synchronize(attributes.fid(), attributes.size(), attributes.data_version(), /*drops_stale_pages=*/false,
                     GetNow() + Resizer::kLockedUpdateTimeout);
}

// The update cannot drop a page that the write keeps locked. That page is not valid, so it shows no padding. The store
// may wait for it too, but only after it has raised the size.
Task<> SizeUpdater::RaiseSizeBeforeFailedWrite(const pb::Attributes& attributes) {
  files_.RecordInodeLock(attributes.fid());
  if (co_await RaiseSize(attributes)) co_return;
  const CachedFile& file = files_.GetOpenFile(attributes.fid());
  if (!file.IsNotifying() || file.max_size < attributes.size()) co_return;
  co_await notifier_.RaiseSizeOfOpenFile(attributes.fid(), attributes.size(), GetNow() + kStoreTimeout);
}

Task<> SizeUpdater::PrepareAllocation(Fid fid, uint64_t end) {
  files_.RecordInodeLock(fid);
  CachedFile& file = files_.GetOpenFile(fid);
  file.max_size = std::max(file.max_size, end);
  if (!file.has_pages) co_return;
  co_await Synchronize(fid, end, file.size_version, /*drops_stale_pages=*/false,
                       GetNow() + Resizer::kLockedUpdateTimeout);
}

Task<> SizeUpdater::Revalidate(pb::Attributes attributes) {
  CachedFile& file = files_.GetOpenFile(attributes.fid());
  file.was_written = false;
  if (file.cached_version != attributes.data_version()) files_.MarkPagesStale(attributes.fid());
  // The kernel derives the position after an append from its own size.
  if (attributes.size() < file.max_size && attributes.data_version() >= file.size_version) {
    co_await resizer_.WaitForResize(attributes.fid(), attributes.size(), GetNow() + Resizer::kLockedUpdateTimeout);
  }
  co_await Synchronize(attributes.fid(), attributes.size(), attributes.data_version(), /*drops_stale_pages=*/true,
                       kNoDeadline);
  // The holder may write at a former size. An append reads the size under the inode's lock, so none with such an
  // offset follows a ResizeCall. Without that proof the holder's write can fail, but no append replaces data.
  const CachedFile* current = files_.FindFile(attributes.fid());
  if (current == nullptr || current->former_sizes.empty()) co_return;
  const Future<int> result = resizer_.StartResize(attributes.fid());
  const TimePoint deadline = GetNow() + kUpdateTimeout;
  while (!result.IsReady() && co_await files_.GetNotifier().Wait(deadline)) {
  }
}

}  // namespace firn
