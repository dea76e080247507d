#include "fuse/kernel/cached_file_table.h"

namespace firn {
namespace {

// Until a thread without CPU time has processed its reply.
constexpr Duration kMaxReplyDelay = 10min;
constexpr size_t kMaxPastFillCount = 32;

}  // namespace

void CachedFileTable::RecordLookup(Fid fid, uint64_t size) {
  KernelInode& inode = kernel_inodes_[fid];
  ++inode.lookup_count;
  inode.max_size = std::max(inode.max_size, size);
}

void CachedFileTable::RecordAttributes(Fid fid, uint64_t size) {
  const auto inode = kernel_inodes_.find(fid);
  if (inode != kernel_inodes_.end()) inode->second.max_size = std::max(inode->second.max_size, size);
}

void CachedFileTable::RecordAppliedSize(Fid fid, uint64_t size) {
  const auto inode = kernel_inodes_.find(fid);
  if (inode == kernel_inodes_.end()) return;
  inode->second.reply_size = size;
  inode->second.reply_expiry = GetNow() + kMaxReplyDelay;
}

bool CachedFileTable::MayApplyLowerSize(Fid fid, uint64_t size) const {
  const auto inode = kernel_inodes_.find(fid);
  return inode != kernel_inodes_.end() && GetNow() < inode->second.reply_expiry && inode->second.reply_size < size;
}

void CachedFileTable::ConfirmAppliedSize(Fid fid) {
  if (const auto inode = kernel_inodes_.find(fid); inode != kernel_inodes_.end()) inode->second.reply_expiry = {};
}

void CachedFileTable::Forget(Fid fid, uint64_t lookup_count) {
  const auto inode = kernel_inodes_.find(fid);
  if (inode == kernel_inodes_.end()) return;
  inode->second.lookup_count -= std::min(lookup_count, inode->second.lookup_count);
  if (inode->second.lookup_count > 0) return;
  kernel_inodes_.erase(inode);
  // The kernel has dropped the pages.
  if (const CachedFile* file = closed_files_.Find(fid); file != nullptr && !file->IsUpdating())
    closed_files_.Erase(fid);
}

CachedFile* CachedFileTable::FindFile(Fid fid) {
  const auto file = open_files_.find(fid);
  return file != open_files_.end() ? &file->second : closed_files_.Find(fid);
}

CachedFile& CachedFileTable::AddOpenFile(const pb::Attributes& attributes, pid_t thread) {
  const Fid fid = attributes.fid();
  CachedFile* closed = closed_files_.Find(fid);
  FIRN_CHECK(!IsOpen(fid) && (closed == nullptr || closed->state == CachedFile::State::kClosed), "FID {:#x}", fid);
  CachedFile& file = open_files_[fid] =
      closed != nullptr ? std::move(*closed) : CachedFile{.size_version = attributes.data_version()};
  closed_files_.Erase(fid);
  file.kernel_mtime = attributes.mtime();
  file.ConfirmThread(thread);
  const auto inode = kernel_inodes_.find(fid);
  if (inode != kernel_inodes_.end()) file.max_size = std::max(file.max_size, inode->second.max_size);
  return file;
}

void CachedFileTable::RecordClose(Fid fid, const CachedHandle& handle) {
  CachedFile& file = open_files_.at(fid);
  file.ConfirmOpen(handle.open_version);
  file.RemoveHandle(handle);
  if (file.state != CachedFile::State::kClosed) return;
  file.min_size = std::max(file.min_size, std::exchange(file.written_end, 0));
  const auto inode = kernel_inodes_.find(fid);
  if (inode != kernel_inodes_.end()) inode->second.max_size = file.GetSizeBound();
  file.unconfirmed_size = 0;
  file.past_fills = {};
  file.dropped_page_offset.reset();
  file.pending_size.reset();
  file.has_direct_writer = file.was_written = file.has_failed_write = false;
  if (file.has_pages || file.IsUpdating()) closed_files_.Update(fid) = std::move(file);
  open_files_.erase(fid);
}

void CachedFileTable::RecordInodeLock(Fid fid) {
  if (CachedFile* file = FindFile(fid)) {
    std::erase_if(file->resizing_replies, [](const ResizingReply& reply) { return reply.precedes_writes; });
  }
}

void CachedFileTable::BeginFill(Fid fid, const CachedHandle& handle, const PageFill& fill, pid_t thread) {
  CachedFile& file = open_files_.at(fid);
  file.ConfirmOpen(handle.open_version);
  file.has_pages = file.has_new_pages = true;
  file.running_fills.push_back(fill);
  file.fill_time = fill.receive_time;
  const uint64_t end = fill.offset + fill.length;
  if (file.past_fills.size() >= kMaxPastFillCount) {
    PastFill& last = file.past_fills.back();
    last = {std::min(last.begin, fill.offset), std::max(last.end, end), /*thread=*/0, fill.receive_time};
  } else if (file.writer_count > 0) {
    file.past_fills.push_back({fill.offset, end, thread, fill.receive_time});
  } else {
    file.dropped_page_offset.reset();
  }
}

// A failed read-ahead leaves empty pages, which read(2) fills even beyond the size. Meanwhile it holds the page with
// the padding, which no invalidation takes from it, and afterwards it copies that page up to the size at that time.
void CachedFileTable::FinishFill(Fid fid, const PageFill& fill, pid_t thread) {
  CachedFile* file = FindFile(fid);
  if (file == nullptr) return;
  const auto position = std::ranges::find(file->running_fills, fill);
  if (position != file->running_fills.end()) file->running_fills.erase(position);
  if (fill.IsReadAhead() || fill.offset == 0) return;
  if (fill.offset >= std::max(file->min_size, file->written_end)) {
    file->AddResizingReply(thread, /*precedes_writes=*/false);
  }
}

void CachedFileTable::MarkPagesStale(Fid fid) {
  if (!HasPages(fid)) return;
  CachedFile& file = open_files_.at(fid);
  file.is_marked_stale = true;
  file.cached_version = file.pending_version = CachedFile::kUnknownVersion;
}

std::vector<Fid> CachedFileTable::ListReadableFiles(ShardId shard) const {
  std::vector<Fid> fids;
  for (const auto& [fid, file] : open_files_) {
    if (GetShard(fid) == shard && file.HasReader()) fids.push_back(fid);
  }
  return fids;
}

std::vector<Fid> CachedFileTable::ListWritableFiles() const {
  std::vector<Fid> fids;
  for (const auto& [fid, file] : open_files_) {
    if (file.writer_count > 0) fids.push_back(fid);
  }
  return fids;
}

bool CachedFileTable::HidesDirtyPages(const pb::Attributes& attributes) const {
  return attributes.size() > 0 && std::cmp_equal(attributes.hole_bytes(), attributes.size()) &&
         MayHaveDirtyPages(attributes.fid());
}

}  // namespace firn
