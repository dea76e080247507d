#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/client.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// Writes the dirty pages of shared mappings.
//
// The kernel sends whole pages and does not report mmap, so a mapping made after a byte-range lock could overwrite what
// another mount writes under its own lock. While this mount holds such a lock, it keeps a snapshot of each page that it
// gives the kernel, and writes only the bytes that differ from it. See journal/file-locks.md.
class MappedPageWriter {
 public:
  MappedPageWriter(Client& client, PageCache& page_cache) : client_(client), page_cache_(page_cache) {}

  // Precedes an unlock or a downgrade: commits the dirty pages.
  Task<> PrepareUnlock(Fid fid, pb::FileLock lock);
  // Follows a successful change of a lock. `is_mapped` means that the lock excludes other mounts from the whole file.
  Task<> RecordLock(Fid fid, FileHandle file, pb::FileLock lock, bool is_mapped);
  // A close(2) ends the locks of its process.
  void RecordFlush(Fid fid);
  void RecordClose(Fid fid, FileHandle file);

  // These follow the content of the kernel's pages. `offset` of a fill is the start of a page.
  void RecordFill(Fid fid, uint64_t offset, std::string_view data, uint64_t length);
  void RecordCachedWrite(Fid fid, uint64_t offset, std::string_view data);
  void RecordHole(Fid fid, uint64_t offset, uint64_t length);

  // As Client::Write, for a writeback.
  Task<Status> WritePages(Fid fid, FileHandle file, uint64_t offset, std::string_view data);

 private:
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  struct Snapshot {
    std::string content;
    uint64_t generation = 0;
  };
  struct File {
    absl::flat_hash_set<FileHandle> lock_handles;
    // Disjoint ranges under exclusive locks, from end to begin. A page inside one needs no snapshot.
    absl::btree_map<uint64_t, uint64_t> locked_ranges;
    absl::btree_map<uint64_t, Snapshot> snapshots;  // By offset.
    uint64_t generation = 0;
    uint64_t generation_size = 0;  // The bytes of the snapshots taken in this generation.
    bool is_evicting = false;
    int running_write_count = 0;
    Notifier write_finished;
  };

  std::shared_ptr<File> FindFile(Fid fid) const;
  static void EraseLockedRanges(File& file, const pb::FileLock& lock);
  // Returns the ranges of `data` that differ from the snapshots, and updates those.
  static std::vector<Range> TakeChanges(File& file, uint64_t offset, std::string_view data);
  Task<> EvictSnapshots(Fid fid, std::shared_ptr<File> state);
  Task<Status> WriteChanges(FileHandle file, uint64_t offset, std::string data, std::vector<Range> changes);

  Client& client_;
  PageCache& page_cache_;
  absl::flat_hash_map<Fid, std::shared_ptr<File>> files_;
  uint64_t last_guard_owner_ = 0;
  TaskScope evictions_;
};

}  // namespace firn
