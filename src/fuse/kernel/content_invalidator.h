#pragma once

#include <absl/container/flat_hash_set.h>

#include "fuse/kernel/cached_file_table.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/size_updater.h"

namespace firn {

// Passes on other mounts' changes before any request. Mappings, sendfile(2), splice(2), copy_file_range(2) and
// FIONREAD use the kernel's pages and size without one.
class ContentInvalidator {
 public:
  ContentInvalidator(KernelNotifier& notifier, CachedFileTable& files, Resizer& resizer, SizeUpdater& updater)
      : notifier_(notifier), files_(files), resizer_(resizer), updater_(updater) {}

  // Drops the pages after another mount's change, and sets the size to that of `version`, which may be unset.
  Task<pb::PageState> InvalidateContent(Fid fid, FileVersion version, std::vector<pb::ByteRange> changed_ranges);
  // Follows a result that is outdated, once the change is visible. Waits briefly for the changed pages and the size.
  Task<pb::PageState> WaitForContent(Fid fid);

  bool IsIdle() const { return tasks_.GetTaskCount() == 0; }

 private:
  Task<> LowerSize(Fid fid);
  std::vector<RangeDrop> StartRangeDrops(Fid fid, const std::vector<pb::ByteRange>& ranges);
  static bool IsWaitingForRequest(const CachedFile& file, const RangeDrop& drop);
  pb::PageState UpdatePageState(Fid fid);

  KernelNotifier& notifier_;
  CachedFileTable& files_;
  Resizer& resizer_;
  SizeUpdater& updater_;
  absl::flat_hash_set<Fid> truncated_fids_;  // For each running LowerSize.
  TaskScope tasks_;
};

}  // namespace firn
