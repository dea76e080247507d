#pragma once

#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>

#include "fuse/kernel/cached_file_table.h"
#include "fuse/kernel/page_pipe.h"
#include "fuse/kernel/writeback_calls.h"

namespace firn {

// Detects that another file system's direct read has filled pages of a mapping after the kernel has dropped them.
//
// The fault that pins a page dirties it, so a writeback precedes its removal. This class keeps a reference to such a
// page and the checksum of its last writeback. Once the page has left its file, only a pin can change it. It does
// nothing before Linux 6.16, where a page can leave before its writeback. See journal/bugs/read-into-mapping-lost.md.
class DroppedPageMonitor {
 public:
  DroppedPageMonitor(KernelNotifier& notifier, WritebackCalls& calls, CachedFileTable& files);
  ~DroppedPageMonitor() { notifier_.SetDropCallback(nullptr); }

  // Precedes the reply to a writeback, which must also wait for the result.
  Task<> RecordWriteback(Fid fid, uint64_t offset, std::string_view data, bool has_other_writer);
  // Precedes the reply to an open after which the kernel drops all pages.
  void RecordDroppingOpen(Fid fid);
  void RecordFill(Fid fid, uint64_t offset, uint64_t length);
  // For a fill by StoreInMappedBuffer. That store repairs a read which is about to fill the dropped pages. It must get
  // its pages between two resizes, which the monitoring would delay, so that pauses.
  void RecordRepairedRead(Fid fid);
  // For pages that the kernel changes without a writeback.
  void ForgetPages(Fid fid, uint64_t offset, uint64_t length);
  // The same for a hole, which the kernel applies to its pages after the reply. RecordInodeLock shows that it has.
  void RecordHole(Fid fid, uint64_t offset, uint64_t length);
  void RecordInodeLock(Fid fid);
  void RecordClose(Fid fid);

  bool HasPages(Fid fid) const { return monitored_files_.contains(fid); }
  // For an FSYNC or a FLUSH. Returns true once for each lost read.
  Task<bool> FindLostRead(Fid fid, bool holds_inode_lock);

 private:
  struct Page {
    enum class State { kUnreferenced, kRequested, kReferenced, kForgotten };

    uint64_t offset = 0;
    size_t length = 0;
    uint64_t checksum = 0;
    State state = State::kUnreferenced;
    std::shared_ptr<PagePipe> pipe;
    size_t pipe_position = 0;
  };
  using PagePointer = std::shared_ptr<Page>;
  struct File {
    absl::btree_map<uint64_t, PagePointer> cached_pages;  // By offset. They are not known to have left the file.
    std::deque<PagePointer> dropped_pages;                // Oldest first.
    std::vector<PagePointer> requested_pages;             // For the next call of RunReferenceCalls.
    std::weak_ptr<PagePipe> last_pipe;
    std::optional<TimePoint> call_deadline;  // Set while RunReferenceCalls runs.
    Notifier call_ended;
    bool keeps_leases = true;  // See WritebackCalls.
    bool is_shared = false;    // Another mount has used the file, so pages can be dropped at any time.
    bool has_drop = false;     // Since the last search for dropped pages.
    TimePoint pause_end;       // See RecordRepairedRead.
    TimePoint open_drop_end;   // Until then, a writeback may belong to the drop of an open.
    bool has_unmonitored_pages = false;
    bool has_logged_limit = false;
    uint64_t hole_begin = 0;
    uint64_t hole_end = 0;
  };
  struct PipeEntry {
    Fid fid = 0;
    std::weak_ptr<PagePipe> pipe;
  };

  // First forgets the pages that the kernel may have truncated.
  std::shared_ptr<File> FindFile(Fid fid);
  static void ForgetMatchingPages(File& file, FunctionRef<bool(const Page&)> matches);
  static void MarkDropped(File& file, const PagePointer& page);
  Task<> PrepareDrop(Fid fid, uint64_t offset, uint64_t length);
  Task<> ReferencePages(Fid fid, std::shared_ptr<File> file, uint64_t begin, uint64_t end, Duration timeout);
  Task<> RunReferenceCalls(Fid fid, std::shared_ptr<File> file);
  std::shared_ptr<PagePipe> ReserveSlot(Fid fid, File& file);
  static void LogLimit(Fid fid, File& file);
  Task<> FindDroppedPages(Fid fid, std::shared_ptr<File> file, Future<bool> is_done);
  static Task<std::vector<PagePointer>> FindChangedPages(const File& file, TimePoint deadline);

  KernelNotifier& notifier_;
  WritebackCalls& calls_;
  CachedFileTable& files_;
  const bool is_enabled_;
  absl::flat_hash_map<Fid, std::shared_ptr<File>> monitored_files_;
  std::deque<PipeEntry> pipes_;  // Oldest first.
  TaskScope tasks_;
};

}  // namespace firn
