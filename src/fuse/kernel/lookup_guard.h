#pragma once

#include "client/expiring_map.h"
#include "fuse/kernel/rename_loop_guard.h"
#include "fuse/kernel/renamed_names.h"

namespace firn {

// The kernel looks up the names of a rename, unlink or rmdir one after the other, and acts on those dentries as if no
// other mount could change them meanwhile. This class chooses the replies that prevent its wrong conclusions:
//  - If another mount moves a file from the source to the target between the lookups, both have one inode, and the
//    kernel reports success without a request. Such a lookup gets a placeholder instead.
//  - With RENAME_NOREPLACE it reports EEXIST, although both names may never have existed at once. If the source has
//    changed, the target is reported as absent, so that the shards decide.
//  - After a success the kernel marks the directory that it saw under the removed name as dead, or lowers the link
//    count of the file, wherever that is now. So the change must remove exactly that inode, or fail with ESTALE, after
//    which the kernel retries the call once. The name then gets a placeholder, so that any inode may be removed.
//  - The kernel's link count may already include the removal, or lack another mount's link, and at 0 it refuses to link
//    the file. So the removal of any link but the last also goes through a placeholder.
// See journal/audit.md.
class LookupGuard {
 public:
  enum class Reply { kResult, kPlaceholder, kAbsent, kStale };

  LookupGuard(Client& client, const NodeTable& nodes, KernelCache& kernel_cache)
      : client_(client), nodes_(nodes), kernel_cache_(kernel_cache), loops_(client, nodes, kernel_cache) {}

  // Follows each lookup of `key`. `attributes` is null if the name is absent. True only in a retry, after another
  // call has changed a name, after a pause of the thread, and when the leases above `key` need a renewal.
  bool NeedsCheck(CallRecord& call, const EntryKey& key, const pb::Attributes* attributes);
  // Can inspect the caller. Never kPlaceholder for an absent name.
  Task<Reply> ChooseReply(CallRecord& call, EntryKey key, const pb::Attributes* attributes);

  // Reads `directory` as the superuser. STALE if it has been removed.
  Task<Result<bool>> HasEntries(Fid directory, Duration timeout);

  void Transfer(auto& archive) { archive(loops_); }

 private:
  static constexpr size_t kMaxLockedDirectoryCount = 1024;
  static constexpr Duration kProbeRetryDelay = 1s;

  // False if that is unknown.
  Task<bool> IsUnlockedPrivateDirectory(Node directory);
  // Whether the thread's previous lookup can be that of a rename's source, and that name has changed since.
  bool MayHaveLostSource(const CallRecord& call, const EntryKey& key, Fid fid);
  // Another name of `fid` that has changed since the kernel cached it. A rename can have taken it without a lookup.
  std::optional<EntryKey> FindLostCachedName(const CallRecord& call, const EntryKey& key, Fid fid);
  // Whether any cached name has been revoked since just before the thread's request arrived.
  bool HasConcurrentRevocation(const CallRecord& call) const;
  // A name other than `target` that the kernel has cached, that may be `name`, that may have lost its inode since, and
  // whose directory is locked.
  Task<std::optional<EntryKey>> FindChangedGrantedName(const RenamedName& name, const EntryKey& target);
  // Records any of these names as the thread's previous lookup, if the thread is renaming it to `key`.
  Task<> RecordCachedSource(CallRecord& call, const EntryKey& key, Fid fid);
  bool IsCurrentName(const EntryKey& key, Fid fid);
  // For a rename that the kernel would refuse, and that may have lost its source. kResult if `key` is not its target.
  Task<Reply> ChooseReplyForExistingTarget(CallRecord& call, const EntryKey& key, Fid fid);
  // False if that is unknown, or if the kernel's dentry of `key` is that of another directory than `fid`.
  Task<bool> HasMountAtOrBelow(const EntryKey& key, Fid fid);
  // Whether the kernel has `key` in its cache, with another inode than `fid`.
  bool HasOtherDentry(const EntryKey& key, Fid fid) const;
  Task<bool> NeedsDirectoryPlaceholder(CallRecord& call, const EntryKey& key, Fid fid, RenameLoopGuard::Action action);
  // Whether the directory `fid` is known to have entries. The retry of a rename to `key` can then fail with ENOTEMPTY.
  Task<bool> CheckTargetHasEntries(CallRecord& call, const EntryKey& key, Fid fid);

  Client& client_;
  const NodeTable& nodes_;
  KernelCache& kernel_cache_;
  RenameLoopGuard loops_;
  Submounts submounts_;
  ExpiringMap<Node, bool> locked_directories_{kMaxLockedDirectoryCount, kProbeRetryDelay};
};

}  // namespace firn
