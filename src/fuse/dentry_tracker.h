#pragma once

#include <sys/types.h>

#include "client/expiring_map.h"
#include "common/result.h"
#include "fuse/kernel_cache.h"

namespace firn {

// The kernel looks up the names of a rename or rmdir one after the other, and acts on those dentries as if no other
// mount could change them meanwhile. This class prevents the two wrong conclusions that it would draw:
//  - If another mount moves the source to the target between the lookups, both have one inode, and the kernel reports
//    success without a request. Such a lookup gets a placeholder inode instead.
//  - After a success the kernel marks the directory that it saw under the removed name as dead, wherever it is now.
//    So the change must remove exactly that directory, or fail with ESTALE, after which the kernel starts again.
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

  // The directory that the system call of `thread` has found under `key`, or 0. STALE if that is uncertain.
  Result<Fid> GetSeenDirectory(const EntryKey& key, pid_t thread);

 private:
  static constexpr Fid kPlaceholderCount = Fid{1} << 24;
  static constexpr Fid kPlaceholderBits = (Fid{1} << kFidSequenceBits) - kPlaceholderCount;
  // Longer than the kernel caches a dentry.
  static constexpr Duration kMaxDentryAge = 2s;
  // Longer than a system call lasts.
  static constexpr Duration kRetention = 60s;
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
    TimePoint time;
  };

  ExpiringMap<EntryKey, Entry> entries_{kMaxDirectoryCount, kRetention};
  ExpiringMap<Fid, Sighting> directory_sightings_{kMaxDirectoryCount, kRetention};
  ExpiringMap<pid_t, Sighting> last_lookups_{kMaxThreadCount, kRetention};
  uint64_t placeholder_count_ = 0;
};

}  // namespace firn
