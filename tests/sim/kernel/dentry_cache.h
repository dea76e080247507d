#pragma once

#include <filesystem>

#include "sim/kernel/inode_cache.h"
#include "sim/runtime/random.h"

namespace firn::sim {

using DentryPointer = std::shared_ptr<Dentry>;

// The mount caches no absent name, so each dentry has an inode.
struct Dentry {
  DentryPointer parent;
  std::string name;
  InodePointer inode;
  TimePoint expiry;
  std::map<std::string, DentryPointer> children;  // The hashed ones.
  std::map<std::string, SimLock> lookup_locks;    // One thread at a time looks up a name without a dentry.
};

// The model of the kernel's dentries and path walks, after fs/namei.c and fs/fuse/dir.c.
class DentryCache {
 public:
  struct Lookup {
    int error_number = 0;
    DentryPointer dentry;  // Null after an error.
  };

  DentryCache(FuseConnection& connection, InodeCache& inodes);

  const DentryPointer& GetRoot() const { return root_; }
  SimLock& GetRenameLock() { return rename_lock_; }

  // Follows `path` from `start`, and checks each directory's permissions. `is_forced` is LOOKUP_REVAL.
  Task<Lookup> WalkPath(KernelThread& thread, DentryPointer start, std::filesystem::path path, bool is_forced);
  // The same for all components but the last, whose directory's permissions it also checks.
  Task<Lookup> WalkToParent(KernelThread& thread, std::filesystem::path path, bool is_forced);
  // The caller holds the lock of `parent`.
  Task<Lookup> LookUpLocked(KernelThread& thread, DentryPointer parent, std::string name, bool is_forced);
  // For the reply to a lookup or a creation.
  Task<Lookup> AddEntry(KernelThread& thread, DentryPointer parent, std::string name, fuse_entry_out entry,
                        InodeCache::Versions versions);

  // d_invalidate.
  static void Unhash(Dentry& dentry);
  // d_move.
  static void Move(const DentryPointer& dentry, DentryPointer parent, std::string name);
  static bool IsAtOrBelow(const Dentry& dentry, const Dentry& ancestor);
  // Frees each unused dentry below `directory` for which `should_free` holds, as memory pressure does.
  static void Prune(Dentry& directory, FunctionRef<bool()> should_free);

 private:
  // ENOENT if there is no valid dentry.
  Task<Lookup> Revalidate(KernelThread& thread, DentryPointer parent, std::string name, bool is_forced);
  Task<Lookup> WalkOnce(KernelThread& thread, DentryPointer start, std::filesystem::path path, bool is_forced);

  FuseConnection& connection_;
  InodeCache& inodes_;
  DentryPointer root_ = std::make_shared<Dentry>();
  SimLock rename_lock_;
};

}  // namespace firn::sim
