#pragma once

#include "fuse/kernel/cached_file_table.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/resizer.h"
#include "fuse/kernel/size_updater.h"

namespace firn {

enum class FillAction {
  kReply,
  kReadAgain,
  kUnlockPages,  // The fill must fail, and a repeat can succeed.
  kTimeOut,
  kFail,
};

// Holds back or adjusts each reply that would give the kernel a size or a page that does not fit its others.
class ReplyPreparer {
 public:
  ReplyPreparer(KernelNotifier& notifier, CachedFileTable& files, Resizer& resizer, SizeUpdater& updater)
      : notifier_(notifier), files_(files), resizer_(resizer), updater_(updater) {}

  // Returns whether the kernel may keep its pages. If not, it drops them after it has the reply. `kind` is kCreate
  // or kLookup. RecordClose must follow, also after a failure.
  Task<Result<bool>> PrepareOpen(pb::Attributes& attributes, CachedHandle handle, ReplyKind kind, pid_t thread);
  bool NeedsPreparation(const pb::Attributes& attributes, ReplyKind kind, pid_t thread = 0);
  // The reply to `thread` must follow without a suspension. May replace the size in `attributes` by a newer one.
  // After STALE the caller must repeat its call.
  Task<Status> PrepareReply(pb::Attributes& attributes, ReplyKind kind, pid_t thread);
  // Waits until data that ends at `end` can be given to the kernel, whatever it does next. `earlier_bound` is
  // GetSizeBound from before the data was read. The result is kReadAgain at `deadline`, or if the data may be outdated.
  Task<FillAction> PrepareFillReply(Fid fid, PageFill fill, uint64_t end, pid_t thread, uint64_t earlier_bound,
                                    TimePoint deadline);
  // Precedes a kFileSize reply. Applying any attributes makes the kernel ask for security.capability before the next
  // write, so after a write it is made to discard a reply that has its own size.
  void DiscardRedundantSize(const pb::Attributes& attributes);
  // These enclose the SETATTR of a truncation. From before that request until after its reply, the kernel gives stat(2)
  // its own size instead of the reply's. So around it, a kStatus reply waits until a ResizeCall has updated that size.
  void BeginTruncation(Fid fid, pid_t thread);
  void EndTruncation(Fid fid) { truncations_.Update(fid).end_time = GetNow(); }

  void Transfer(auto& archive) { archive(truncations_); }

 private:
  static constexpr size_t kMaxTruncationCount = 65536;

  // The latest of a file on this mount.
  struct Truncation {
    pid_t thread = 0;
    TimePoint end_time;  // kNoDeadline until the reply.
    uint64_t resized_version =
        CachedFile::kUnknownVersion;  // The kernel's size is that of this data version or a later one.

    void Transfer(auto& archive) { archive(thread, end_time, resized_version); }
  };

  // Whether a reply may lower the size. STALE if its caller can do without that only by repeating its call.
  Task<Result<bool>> MayShrink(Fid fid, uint64_t size, ReplyKind kind, pid_t thread);
  // Precedes a reply that the kernel applies while the file is open, and that changes the size to `size`.
  Task<> ProtectLastPage(Fid fid, uint64_t size, ReplyKind kind);
  Task<> DropPageUnlessFilling(Fid fid, uint64_t offset, TimePoint deadline);
  // Whether the kernel may replace the size in a kStatus reply to `thread` by an older one; see BeginTruncation.
  bool MayReplaceSize(const pb::Attributes& attributes, pid_t thread);
  Task<> ResizeBesideTruncation(Fid fid, uint64_t data_version);

  KernelNotifier& notifier_;
  CachedFileTable& files_;
  Resizer& resizer_;
  SizeUpdater& updater_;
  ExpiringMap<Fid, Truncation> truncations_{kMaxTruncationCount, 3 * kRequestTimeout};
};

}  // namespace firn
