#pragma once

#include <list>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/client.h"
#include "fuse/handlers/running_writes.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// Writes the dirty pages of shared mappings.
//
// The kernel sends whole pages and does not report mmap, so a writeback could undo any change that has bypassed its
// page: that of another mount, a direct write or a hole. Before such a change can happen, this class starts to keep a
// snapshot of each page that the kernel gets, and then writes only the bytes that differ from it. See
// journal/file-locks.md. If such a change has come first, because this mount was paused or cut off, the shard refuses a
// page without a snapshot that overlaps it. A page with a snapshot is compared with the changes since its fill; see
// page_comparison.h.
class MappedPageWriter {
  struct File;

 public:
  // Encloses a write or a hole of this mount.
  class WriteScope {
   public:
    WriteScope(MappedPageWriter& writer, Fid fid, ByteInterval range, bool bypasses_pages);
    WriteScope(const WriteScope&) = delete;
    WriteScope& operator=(const WriteScope&) = delete;
    ~WriteScope();

   private:
    const std::shared_ptr<File> file_;  // Null if the file cannot be mapped for writing.
    RunningWrites::Position position_;
    const bool bypasses_pages_;
  };

  MappedPageWriter(Client& client, PageCache& page_cache);
  ~MappedPageWriter();

  // Precedes the reply to an open that allows a writable mapping. Returns true if the kernel must drop its pages.
  bool RecordOpen(Fid fid);
  // See Client::SetRecallCallback.
  Task<bool> PrepareRecall(Fid fid, TimePoint deadline);
  // Whether PrepareUncachedChange would wait.
  bool MayUndoChange(Fid fid) const { return page_cache_.files.MayBeMappedForWriting(fid); }
  // Precedes a direct write or a hole. The caller drops the range's pages again afterwards.
  Task<Status> PrepareUncachedChange(Fid fid, uint64_t offset, uint64_t length);
  // Precedes the reply to a failed cached write, whose bytes the kernel has copied into its pages. After
  // `deadline`, the pages are dropped in the background.
  Task<> UndoCachedWrite(Fid fid, uint64_t offset, uint64_t length, TimePoint deadline);
  // Runs the truncation of an open, during which the kernel does not hold back writebacks.
  Task<Result<pb::Attributes>> RunTruncation(Fid fid, Task<Result<pb::Attributes>> truncation);
  // Writes can run meanwhile too, and no data version is known for those.
  bool IsTruncating(Fid fid) const { return truncated_fids_.contains(fid); }
  // Runs a fallocate, during which the kernel does not hold back writebacks either. They would name an outdated
  // version.
  Task<Status> RunAllocation(Fid fid, Task<Status> allocation);

  // Precedes an unlock or a downgrade: commits the dirty pages.
  Task<> PrepareUnlock(Fid fid);
  // Follows a successful change of a lock. `is_mapped` means that the lock excludes other mounts from the whole file.
  Task<> RecordLock(Fid fid, FileHandle file, pb::FileLock lock, bool is_mapped);
  void RecordClose(Fid fid);

  // These follow the content of the kernel's pages. `offset` of a fill is the start of a page.
  void RecordFill(Fid fid, uint64_t offset, std::string_view data, uint64_t length, uint64_t data_version);
  void RecordCachedWrite(Fid fid, uint64_t offset, std::string_view data);

  // Serves a writeback, and commits it. `data` is not used after the task's first suspension. After
  // `read_deadline`, it buffers the changed bytes without reading the file's size or content first.
  Task<Status> WritePages(Fid fid, FileHandle file, uint64_t offset, std::string_view data, TimePoint read_deadline);

  bool IsIdle() const { return invalidations_.GetTaskCount() == 0; }
  void Transfer(StateArchive& archive);

 private:
  using Range = ByteInterval;
  struct Snapshot {
    std::string content;
    uint64_t generation = 0;
    uint64_t data_version = 0;  // These two as in DirtyPage.
    bool is_bypassed = false;

    void Transfer(auto& archive) {
      archive(content, generation);
      if (archive.GetVersion() >= 2) archive(data_version, is_bypassed);
    }
  };
  struct File {
    bool takes_snapshots = false;
    bool has_all_snapshots = false;  // The pages from before takes_snapshots are gone.
    bool is_starting_snapshots = false;
    Notifier snapshots_started;
    bool has_uncached_change = false;
    bool has_writable_open = false;
    absl::btree_map<uint64_t, Snapshot> snapshots;  // By offset.
    uint64_t changed_version = 0;                   // No other mount's change after this data version is known.
    RunningWrites running_writes;
    uint64_t generation = 0;
    uint64_t generation_size = 0;  // The bytes of the snapshots taken in this generation.
    bool is_evicting = false;
    std::list<Range> invalid_ranges;  // Of pages that are being dropped: the file must not get these bytes.
    int hold_count = 0;               // Writebacks wait while this is not 0.
    Notifier hold_ended;
    int running_write_count = 0;
    Notifier write_finished;
    bool is_merging = false;
    Notifier merged;
    bool is_committing = false;
    Notifier committed;

    void Transfer(auto& archive) {
      archive(takes_snapshots, has_all_snapshots, has_uncached_change, has_writable_open, snapshots, generation,
              generation_size);
      if (archive.GetVersion() >= 2) archive(changed_version);
    }
  };
  // A request with dirty pages.
  struct Writeback {
    Fid fid = 0;
    FileHandle file = 0;
    uint64_t offset = 0;
    std::string data;
    std::vector<Range> changes;  // The indexes of the bytes of `data` that the file is to get.
    bool may_lose_store = false;
    // Of the oldest page after whose fill another mount has made a change that the leader cannot list.
    std::optional<uint64_t> unlisted_version;
    TimePoint arrival_time = GetNow();
    uint64_t compared_version = 0;  // File::changed_version at the start of its last comparison.
    const RunningWrites::Observer* own_writes = nullptr;
  };

  std::shared_ptr<File> FindFile(Fid fid) const;
  std::shared_ptr<File> GetOrCreateFile(Fid fid);
  // Returns once all pages have snapshots. After `deadline` it goes on in the background.
  Task<Status> StartSnapshots(Fid fid, TimePoint deadline);
  Task<> DropPagesWithoutSnapshot(Fid fid, std::shared_ptr<File> state);
  void HandleDataChange(Fid fid);
  // Waits for the running writebacks. ReleaseWritebacks must follow, also after a failure.
  static Task<Status> HoldWritebacks(File& file, TimePoint deadline);
  static void ReleaseWritebacks(File& file);
  Task<> EvictSnapshots(Fid fid, std::shared_ptr<File> state);
  static void UpdateSnapshots(File& file, uint64_t offset, std::string_view data);
  // Drops the pages of `range`, and keeps its bytes out of writebacks until that has ended or `deadline` has passed.
  Task<> DiscardRange(Fid fid, std::shared_ptr<File> state, Range range, TimePoint deadline, Future<bool> is_done);

  // Returns the ranges of `data` that differ from the snapshots and are not invalid.
  static std::vector<Range> FindChanges(const File& file, uint64_t offset, std::string_view data);
  static bool LacksSnapshot(const File& file, uint64_t offset, uint64_t length);
  // The lowest data version of the snapshots of `writeback`. Unset if it has none.
  static std::optional<uint64_t> FindOldestVersion(const File& file, const Writeback& writeback);
  Task<Status> CommitPages(File& state, Writeback writeback, TimePoint read_deadline);
  // Has the client see all earlier changes of the file, and removes from `writeback` what is beyond the size.
  Task<Status> RefreshVersion(const File& state, Writeback& writeback, TimePoint deadline);
  // Removes what the changes that the client has seen have replaced since the pages were filled.
  Task<Status> RemoveReplacedBytes(File& state, Writeback& writeback, TimePoint deadline);
  Task<Status> CompareWithChanges(File& state, Writeback& writeback, uint64_t data_version, TimePoint deadline);
  Task<Status> WriteChanges(File& state, Writeback& writeback, WriteOptions options, TimePoint read_deadline);
  // Repeats MergeChanges after STALE, for one writeback of the file at a time.
  Task<Status> RunMerges(File& state, Writeback& writeback);
  // Commits the changes as one range, with the file's bytes between them. Fails with STALE if those cannot be read, or
  // may have changed since the read.
  Task<Status> MergeChanges(File& state, Writeback& writeback);

  Client& client_;
  PageCache& page_cache_;
  absl::flat_hash_map<Fid, std::shared_ptr<File>> files_;
  absl::btree_multiset<Fid> truncated_fids_;
  TaskScope invalidations_;
};

}  // namespace firn
