#pragma once

#include <sys/types.h>

#include <optional>

#include "client/expiring_map.h"
#include "common/result.h"
#include "fuse/kernel_cache.h"

namespace firn {

// The kernel looks up the names of a rename or rmdir one after the other, and acts on those dentries as if no other
// mount could change them meanwhile. This class prevents the wrong conclusions that it would draw:
//  - If another mount moves the source to the target between the lookups, both have one inode, and the kernel reports
//    success without a request. Such a lookup gets a placeholder inode instead.
//  - After a success the kernel marks the directory that it saw under the removed name as dead, wherever it is now.
//    So the change must remove exactly that directory, or fail with ESTALE, after which the kernel starts again.
//  - Likewise it lowers the link count of the file that it saw, and refuses to link a file whose count is 0. After the
//    ESTALE, the name gets a placeholder, so that the second attempt may remove any file.
// See journal/audit.md.
class DentryTracker {
 public:
  using EntryKey = KernelCache::EntryKey;

  struct Lookup {
    EntryKey key;
    pid_t thread = 0;
    TimePoint start_time;
    bool is_retry = false;  // The system call has had ESTALE once, and another would reach the application.
    Fid fid = 0;            // 0 for a failure.
    bool is_directory = false;
  };

  // A placeholder names no inode, so a request on it fails with ESTALE.
  static bool IsPlaceholder(Fid fid) { return (fid & kPlaceholderBits) == kPlaceholderBits; }

  // If so, and the thread is in a rename, the lookup is answered with CreatePlaceholder instead of being recorded.
  bool WasSeenUnderOtherName(const Lookup& lookup);
  Fid CreatePlaceholder(const Lookup& lookup);
  void RecordLookup(const Lookup& lookup);
  // For every reply that gives or denies a name. `directory` is 0 unless the name is a directory's.
  void RecordEntry(const EntryKey& key, Fid directory, pid_t thread);
  void RecordRemoval(const EntryKey& key) { entries_.Erase(key); }
  void RecordRename(const EntryKey& source, const EntryKey& target, pid_t thread);

  // The inode that the system call of `thread` has found under `key`, or 0. STALE if that is uncertain.
  Result<Fid> GetSeenInode(const EntryKey& key, pid_t thread);

  // Brackets the second attempt of a removal of `key` that has failed with ESTALE.
  void BeginRemovalRetry(const EntryKey& key, pid_t thread) { retried_removals_.Update(thread) = key; }
  void EndRemovalRetry(pid_t thread) { retried_removals_.Erase(thread); }
  bool IsRetriedRemoval(const EntryKey& key, pid_t thread);

  // The name under which the kernel may still hold the directory of `lookup`, if that is in another parent.
  std::optional<EntryKey> FindOldName(const Lookup& lookup);
  bool HasDirectory(const EntryKey& key, Fid directory);

 private:
  static constexpr Fid kPlaceholderCount = Fid{1} << 24;
  static constexpr Fid kPlaceholderBits = (Fid{1} << kFidSequenceBits) - kPlaceholderCount;
  // Longer than the kernel caches a dentry.
  static constexpr Duration kMaxDentryAge = 2s;
  // Longer than a system call lasts.
  static constexpr Duration kRetention = 60s;
  // The kernel keeps an expired dentry until it needs the memory.
  static constexpr Duration kSightingRetention = std::chrono::days(365);
  static constexpr size_t kMaxDirectoryCount = 65536;
  static constexpr size_t kMaxThreadCount = 4096;

  struct Entry {
    Fid directory = 0;
    // Revalidation takes no lock, so a thread other than `last_thread` may still hold the dentry that it replaced.
    bool was_replaced = false;
    pid_t last_thread = 0;
  };
  struct Sighting {
    EntryKey key;
    Fid fid = 0;
    bool is_directory = false;
    TimePoint time;
  };
  // The kernel looks up a name twice if it has an outdated dentry, and the answers can differ.
  struct RecentLookups {
    Sighting last;
    Sighting of_previous_name;
  };

  ExpiringMap<EntryKey, Entry> entries_{kMaxDirectoryCount, kSightingRetention};
  ExpiringMap<Fid, Sighting> directory_sightings_{kMaxDirectoryCount, kSightingRetention};
  ExpiringMap<pid_t, RecentLookups> last_lookups_{kMaxThreadCount, kRetention};
  ExpiringMap<pid_t, EntryKey> retried_removals_{kMaxThreadCount, kRetention};
  uint64_t placeholder_count_ = 0;
};

}  // namespace firn
