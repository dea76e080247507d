#pragma once

#include "io/task_scope.h"
#include "sim/kernel/dentry_cache.h"

namespace firn::sim {

// The model of one kernel's FUSE file system, with the mount's options: default_permissions, AUTO_INVAL_DATA and
// PARALLEL_DIROPS, and no writeback cache. All callers are the superuser. docs/design/testing.md lists what it omits.
//
// Each system call returns 0 or an errno. Paths are relative to the mount's root.
class KernelModel {
 public:
  using Path = std::filesystem::path;
  static constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND.

  struct File {
    DentryPointer dentry;
    uint64_t handle = 0;
    int flags = 0;
    bool is_direct = false;                                                 // FOPEN_DIRECT_IO.
    std::shared_ptr<bool> read_ahead_reference = std::make_shared<bool>();  // Shared with fills and writebacks.
  };

  explicit KernelModel(Function<void(std::string request)> deliver) : connection_(std::move(deliver)) {}

  FuseConnection& GetConnection() { return connection_; }
  InodeCache& GetInodes() { return inodes_; }
  DentryCache& GetDentries() { return dentries_; }

  Task<int> Initialize();
  // A reply or a notification. The data of a NOTIFY_STORE counts as unreadable.
  Task<int> WriteMessage(KernelThread& thread, std::string message);

  // ---- Calls on names.

  Task<int> Stat(KernelThread& thread, Path path, fuse_attr& status, unsigned fields = kAllFields);
  // access(2) by a user other than the owner. Returns the mode and the access ACL that the check would use.
  Task<int> CheckAccess(KernelThread& thread, Path path, mode_t& mode, std::string& acl);
  // For an inode that no other call uses.
  Task<int> SetAccessAcl(KernelThread& thread, Path path, std::string acl);
  Task<int> ChangeMode(KernelThread& thread, Path path, mode_t mode);
  // mkdir or mknod.
  Task<int> MakeNode(KernelThread& thread, Path path, mode_t mode, fuse_attr& status);
  // rmdir or unlink.
  Task<int> Remove(KernelThread& thread, Path path, bool is_directory);
  Task<int> Rename(KernelThread& thread, Path source, Path target, unsigned flags);
  // `flags` has an access mode, and may have O_CREAT, O_EXCL, O_APPEND and O_DIRECT. The last two allow no read.
  Task<int> Open(KernelThread& thread, Path path, int flags, File& file);

  // ---- Calls on descriptors. A transfer lies within one page.

  Task<int> Close(KernelThread& thread, File& file);
  Task<int> StatFile(KernelThread& thread, const File& file, fuse_attr& status);
  // With `uses_attributes` it is pread. Otherwise it uses the cached size and pages, as sendfile and a mapping do.
  Task<int> Read(KernelThread& thread, const File& file, uint64_t offset, size_t length, bool uses_attributes,
                 std::string& data);
  // With `call_flags`, which are RWF_APPEND or kNoAppendFlag, it is pwritev2.
  Task<int> Write(KernelThread& thread, const File& file, uint64_t offset, std::string data, int call_flags = 0);
  Task<int> PunchHole(KernelThread& thread, const File& file, uint64_t offset, uint64_t length);
  // Through a shared mapping, which lasts until the close. EFAULT stands for SIGBUS.
  Task<int> Store(KernelThread& thread, const File& file, uint64_t offset, std::string data);
  // sync_file_range or the periodic writeback.
  Task<int> WriteBack(KernelThread& thread, const File& file);
  Task<int> Truncate(KernelThread& thread, const File& file, uint64_t size);
  Task<int> Sync(KernelThread& thread, const File& file);

  // The pages that one read of an uncached page requests.
  size_t read_ahead_page_count = 1;
  // As on Linux 7.3. On 6.18, a change of a directory's names invalidates its permissions too.
  bool keeps_directory_permissions = true;

 private:
  using Lookup = DentryCache::Lookup;
  // A page of a running READ.
  struct LockedPage {
    std::shared_ptr<Page> page;
    SimLock::Guard guard;
  };

  Task<int> InvalidateEntry(KernelThread& thread, uint64_t parent_id, std::string name, bool only_expires);
  Task<int> InvalidateInode(KernelThread& thread, fuse_notify_inval_inode_out notification);
  Task<int> RaiseSize(KernelThread& thread, fuse_notify_store_out notification);

  // Repeats `attempt` once after ESTALE, with LOOKUP_REVAL.
  static Task<int> RetryIfStale(FunctionRef<Task<int>(bool is_forced)> attempt);
  Task<int> TryStat(KernelThread& thread, Path path, fuse_attr& status, unsigned fields, bool is_forced);
  Task<int> TryChangeMode(KernelThread& thread, Path path, mode_t mode, bool is_forced);
  Task<int> TryMakeNode(KernelThread& thread, Path path, mode_t mode, fuse_attr& status, bool is_forced);
  Task<int> TryRemove(KernelThread& thread, Path path, bool is_directory, bool is_forced);
  Task<int> TryRename(KernelThread& thread, Path source, Path target, unsigned flags, bool is_forced);
  // With the directories locked.
  Task<int> RenameLocked(KernelThread& thread, DentryPointer source, DentryPointer target_parent,
                         std::string target_name, DentryPointer target, unsigned flags);
  Task<int> TryOpen(KernelThread& thread, Path path, int flags, File& file, bool is_forced);
  // The result has ENOENT if the name is absent. `opened` is set if the call has created the file.
  Task<Lookup> LookUpOrCreate(KernelThread& thread, Path path, int flags, std::optional<fuse_open_out>& opened,
                              bool is_forced);
  // may_create and may_delete.
  Task<int> CheckDirectory(KernelThread& thread, Inode& directory);
  // fuse_dir_changed.
  void RecordNameChange(Inode& directory) const;
  // fuse_entry_unlinked.
  void RecordUnlink(Dentry& dentry);
  Task<> ReleaseFile(File file);

  // These two run with the inode locked.
  Task<int> WriteThroughPage(KernelThread& thread, const File& file, uint64_t offset, std::string data);
  Task<int> WriteDirectly(KernelThread& thread, const File& file, uint64_t offset, std::string data);
  Task<int> SendWrite(KernelThread& thread, const File& file, uint64_t offset, std::string data);

  Task<int> ReadValidPage(KernelThread& thread, const File& file, uint64_t index, std::shared_ptr<Page>& page);
  // Without `sleeper` it is a read-ahead.
  Task<int> FillPages(KernelThread* sleeper, pid_t thread, File file, uint64_t first_index,
                      std::vector<LockedPage> pages);
  Task<> ReadAhead(pid_t thread, File file, uint64_t first_index);
  // Finds or creates the page, which is still the inode's when it is locked.
  static Task<LockedPage> LockPageAt(KernelThread& thread, Inode& inode, uint64_t index);

  FuseConnection connection_;
  InodeCache inodes_{connection_};
  DentryCache dentries_{connection_, inodes_};
  TaskScope background_;
};

}  // namespace firn::sim
