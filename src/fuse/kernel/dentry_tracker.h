#pragma once

#include <sys/types.h>

#include <optional>

#include "client/expiring_map.h"
#include "fuse/kernel/node_table.h"

namespace firn {

// The kernel looks up the names of a rename, unlink or rmdir one after the other, and acts on those dentries as if no
// other mount could change them meanwhile. This class remembers what each thread has seen, so that the mount can
// prevent the wrong conclusions that the kernel would draw:
//  - If another mount moves a file from the source to the target between the lookups, both have one inode, and the
//    kernel reports success without a request. Such a lookup gets a placeholder instead.
//  - After a success the kernel marks the directory that it saw under the removed name as dead, or lowers the link
//    count of the file, wherever that is now. So the change must remove exactly that inode, or fail with ESTALE, after
//    which the kernel repeats the call once. The name then gets a placeholder, so that any inode may be removed.
//  - The kernel's link count may already include the removal, or lack another mount's link, and at 0 it refuses to link
//    the file. So the removal of any link but the last also goes through a placeholder.
// See journal/audit.md.
class DentryTracker {
 public:
  struct LookupResult {
    EntryKey key;
    Node node = 0;                 // 0 if the name was absent.
    Fid fid = 0;                   // Also 0 for a placeholder.
    uint32_t file_link_count = 0;  // 0 for a directory or a placeholder.
  };

  // The names of one system call.
  struct Change {
    EntryKey removed;
    std::optional<EntryKey> source;  // Of a rename, whose target is `removed`.
    Fid non_empty_target = 0;        // A directory with entries that the repeat has found under `removed`.
  };

  // What is known about the attempt of a system call that has sent a request.
  struct Attempt {
    bool may_be_last = false;
    // Both can be true: a repeat that ends without a request leaves its record, which a later call may match.
    bool may_be_first = true;
    Fid non_empty_target = 0;  // See Change.
  };

  void RecordLookup(pid_t thread, LookupResult lookup);

  // Null unless `key` is one of the last two names that `thread` has looked up. Valid until the next change.
  const LookupResult* FindLookup(pid_t thread, const EntryKey& key);
  // Whether `thread` has looked up any name since its last BeginRetry.
  bool HasLookups(pid_t thread) { return lookups_.Find(thread) != nullptr; }
  bool HasSeenAllNames(pid_t thread, const Change& change);

  // Whether the last name other than `key` that `thread` has looked up had the inode `fid`.
  bool WasSeenUnderOtherName(pid_t thread, const EntryKey& key, Fid fid);

  // For a request that fails with ESTALE.
  void BeginRetry(pid_t thread, Change change);
  // The change that `thread` may be repeating, if `name` is one of its names. The kernel may have found other parents.
  Change* FindRetry(pid_t thread, std::string_view name);
  // For the request that makes `change`.
  Attempt EndRetry(pid_t thread, const Change& change);

 private:
  // Longer than a system call lasts.
  static constexpr Duration kRetention = 60s;
  static constexpr size_t kMaxThreadCount = 16384;

  // The kernel looks up a name twice if it has an outdated dentry, and the answers can differ.
  struct RecentLookups {
    LookupResult last;
    LookupResult of_previous_name;
  };

  ExpiringMap<pid_t, RecentLookups> lookups_{kMaxThreadCount, kRetention};
  ExpiringMap<pid_t, Change> retries_{kMaxThreadCount, kRetention};
};

}  // namespace firn
