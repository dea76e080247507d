#pragma once

#include <sys/stat.h>

#include <map>
#include <memory>

#include "io/task_scope.h"
#include "sim/kernel/fuse_connection.h"

namespace firn::sim {

inline constexpr uint64_t kPageSize = 4096;

struct Dentry;

struct Page {
  std::string data = std::string(kPageSize, '\0');
  bool is_valid = false;
  SimLock lock;
  bool has_request = false;  // The holder of the lock waits for the mount.
  bool is_dirty = false;
  bool is_under_writeback = false;
  Notifier writeback_ended;
};

// Groups of attributes, which the kernel invalidates separately.
enum AttributeMask : uint8_t { kPermissionFields = 1, kSizeField = 2, kTimeFields = 4, kAllFields = 7 };

struct Inode {
  bool IsDirectory() const { return S_ISDIR(attributes.mode); }
  void RecordModification() { invalid_fields |= kSizeField | kTimeFields; }
  // forget_all_cached_acls, which also keeps a running request from caching its reply.
  void ForgetAcl() {
    acl.reset();
    ++acl_version;
  }

  uint64_t node_id = 0;
  uint64_t lookup_count = 0;
  fuse_attr attributes = {};
  uint64_t version = 0;  // fuse_inode::attr_version.
  TimePoint expiry;
  unsigned invalid_fields = kAllFields;
  std::optional<std::string> acl;  // The cached access ACL, which has no timeout. Empty if there is none.
  uint64_t acl_version = 0;
  bool is_size_unstable = false;  // During a truncation or an extending write.
  bool is_extending = false;
  bool is_dead = false;  // A directory that this kernel has removed.
  SimLock lock;
  std::weak_ptr<Dentry> alias;  // Of a directory.
  std::map<uint64_t, std::shared_ptr<Page>> pages;
  // By handle. Writebacks use the first, and delay its RELEASE through the pointer.
  std::map<uint64_t, std::shared_ptr<bool>> mapped_files;
  bool holds_writebacks = false;  // fuse_set_nowrite.
  int sent_writeback_count = 0;
  Notifier writebacks_changed;
};
using InodePointer = std::shared_ptr<Inode>;

// The model of the kernel's FUSE inodes and their attributes, after fs/fuse/inode.c. The last reference to an inode
// sends its FORGET.
class InodeCache {
 public:
  // What the kernel reads before a request, to recognize an outdated reply.
  struct Versions {
    uint64_t attributes = 0;  // 0 for a reply that the kernel applies in any case.
    uint64_t eviction_count = 0;
  };

  explicit InodeCache(FuseConnection& connection) : connection_(connection) {}

  Versions GetVersions() const { return versions_; }
  // Makes the kernel discard the replies to running requests.
  void RaiseVersion(Inode& inode) { inode.version = ++versions_.attributes; }

  InodePointer FindInode(uint64_t node_id) const;
  InodePointer CreateInode(uint64_t node_id, const fuse_attr& attributes);
  // fuse_iget.
  Task<InodePointer> ApplyEntry(KernelThread& thread, fuse_entry_out entry, Versions versions);
  // fuse_change_attributes.
  Task<> ApplyAttributes(KernelThread& thread, Inode& inode, fuse_attr_out reply, uint64_t version);

  // Sends a GETATTR if one of `fields` is invalid, or with `is_forced`. Returns 0 or an errno.
  Task<int> UpdateAttributes(KernelThread& thread, Inode& inode, unsigned fields, bool is_forced = false,
                             std::optional<uint64_t> handle = {}, fuse_attr* result = nullptr);
  // get_inode_acl.
  Task<int> ReadAcl(KernelThread& thread, Inode& inode, std::string& acl);
  // fuse_do_setattr, with the inode's lock.
  Task<int> SetAttributes(KernelThread& thread, Inode& inode, fuse_setattr_in change);

  // invalidate_inode_pages2_range.
  Task<> DropPages(KernelThread& thread, Inode& inode, uint64_t first_index = 0, uint64_t last_index = UINT64_MAX);
  static Task<SimLock::Guard> LockPage(KernelThread& thread, Page& page);
  Task<> WriteDirtyPages(KernelThread& thread, Inode& inode, uint64_t first_index = 0,
                         uint64_t last_index = UINT64_MAX);
  static Task<> WaitForWriteback(KernelThread& thread, Page& page);
  // truncate_pagecache_range, for the bytes [begin, end).
  static Task<> TruncatePages(KernelThread& thread, Inode& inode, uint64_t begin, uint64_t end = UINT64_MAX);

 private:
  // Without the size.
  void StoreAttributes(Inode& inode, const fuse_attr_out& reply);
  // For adjacent pages that are marked as under writeback.
  void StartWriteback(Inode& inode, uint64_t first_index, std::vector<std::shared_ptr<Page>> pages);
  Task<> RunWriteback(InodePointer inode, uint64_t first_index, std::vector<std::shared_ptr<Page>> pages);

  FuseConnection& connection_;
  Versions versions_ = {1, 1};
  std::map<uint64_t, std::weak_ptr<Inode>> inodes_;
  TaskScope writebacks_;
};

TimePoint ToExpiry(uint64_t seconds, uint32_t nanoseconds);
fuse_attr_out ToAttributeReply(const fuse_entry_out& entry);

}  // namespace firn::sim
