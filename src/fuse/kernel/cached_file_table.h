#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/expiring_map.h"
#include "fuse/kernel/cached_file.h"
#include "fuse/kernel/kernel_notifier.h"
#include "io/notifier.h"

namespace firn {

// What the kernel has of each regular file.
class CachedFileTable {
 public:
  explicit CachedFileTable(KernelNotifier& notifier) : notifier_(notifier) {}

  // These follow the sizes that the kernel has got for a regular file. Forget releases the lookups of RecordLookup.
  void RecordLookup(Fid fid, uint64_t size);
  void RecordAttributes(Fid fid, uint64_t size);
  // For a reply whose `size` the kernel applies whenever its thread runs again, with the inode locked. If the file is
  // closed meanwhile, the next open does not wait for that thread.
  void RecordAppliedSize(Fid fid, uint64_t size);
  // Whether the kernel may still apply a size below `size`, and the end of that; see RecordAppliedSize.
  bool MayApplyLowerSize(Fid fid, uint64_t size) const;
  void ConfirmAppliedSize(Fid fid);
  void Forget(Fid fid, uint64_t lookup_count);
  // Makes the kernel discard the sizes in the replies to all earlier lookups and GETATTR requests.
  void DiscardSizes(Fid fid) { notifier_.InvalidateAttributes(fid); }
  CachedFile* FindFile(Fid fid);
  CachedFile& GetOpenFile(Fid fid) { return open_files_.at(fid); }
  // For the first handle. Its AddHandle must follow without a suspension.
  CachedFile& AddOpenFile(const pb::Attributes& attributes, pid_t thread);
  void RecordFlush(Fid fid, pid_t thread) { open_files_.at(fid).ConfirmThread(thread); }
  void RecordClose(Fid fid, const CachedHandle& handle);
  void RemoveClosedFile(Fid fid) { closed_files_.Erase(fid); }
  // For a request whose caller holds the inode's lock.
  void RecordInodeLock(Fid fid);
  // These enclose a read into the page cache.
  void BeginFill(Fid fid, const CachedHandle& handle, const PageFill& fill, pid_t thread);
  void FinishFill(Fid fid, const PageFill& fill, pid_t thread);
  // Has all pages of an open file dropped before the next reply with its attributes.
  void MarkPagesStale(Fid fid);
  // For a version that is announced while an open for reading may be on its way.
  void RecordUnappliedVersion(Fid fid, FileVersion version) { unapplied_versions_.Update(fid) = version; }
  const FileVersion* FindUnappliedVersion(Fid fid) { return unapplied_versions_.Find(fid); }
  // For the end of each update and each step of a ResizeCall.
  Notifier& GetNotifier() { return updated_; }
  std::vector<Fid> ListReadableFiles(ShardId shard) const;
  std::vector<Fid> ListWritableFiles() const;
  // The kernel's size is at most this.
  uint64_t GetSizeBound(Fid fid) const { return open_files_.at(fid).GetSizeBound(); }
  // Whether an open file has had a descriptor for direct writes.
  bool HasDirectWriter(Fid fid) const { return open_files_.at(fid).has_direct_writer; }
  bool IsDroppingPages(Fid fid) const { return notifier_.IsInvalidatingPages(fid); }
  bool IsOpen(Fid fid) const { return open_files_.contains(fid); }
  bool HasPages(Fid fid) const { return IsOpen(fid) && open_files_.at(fid).has_pages; }
  bool MayBeMappedForWriting(Fid fid) const { return IsOpen(fid) && open_files_.at(fid).IsMappable(); }
  // Whether the file has cached pages and was opened so that it can be mapped for writing.
  bool MayHaveDirtyPages(Fid fid) const { return HasPages(fid) && MayBeMappedForWriting(fid); }
  // Whether `attributes` show no data although pages may be dirty. A program such as tar would then read nothing.
  bool HidesDirtyPages(const pb::Attributes& attributes) const;

  void Transfer(auto& archive) { archive(kernel_inodes_, open_files_, closed_files_, unapplied_versions_); }

 private:
  static constexpr size_t kMaxClosedFileCount = 65536;

  struct KernelInode {
    uint64_t lookup_count = 0;
    uint64_t max_size = 0;    // An upper bound while the file is closed.
    uint64_t reply_size = 0;  // See RecordAppliedSize.
    TimePoint reply_expiry;

    void Transfer(auto& archive) { archive(lookup_count, max_size, reply_size, reply_expiry); }
  };

  KernelNotifier& notifier_;
  absl::flat_hash_map<Fid, KernelInode> kernel_inodes_;
  absl::flat_hash_map<Fid, CachedFile> open_files_;
  ExpiringMap<Fid, CachedFile> closed_files_{kMaxClosedFileCount, 24h};
  ExpiringMap<Fid, FileVersion> unapplied_versions_{kMaxClosedFileCount, 3 * kRequestTimeout};
  Notifier updated_;
};

}  // namespace firn
