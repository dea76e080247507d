#include "sim/kernel/dentry_cache.h"

#include <spdlog/spdlog.h>

namespace firn::sim {

DentryCache::DentryCache(FuseConnection& connection, InodeCache& inodes) : connection_(connection), inodes_(inodes) {
  root_->inode = inodes_.CreateInode(FUSE_ROOT_ID, {.ino = FUSE_ROOT_ID, .mode = S_IFDIR, .nlink = 1});
  root_->inode->alias = root_;
}

void DentryCache::Prune(Dentry& directory, FunctionRef<bool()> should_free) {
  std::erase_if(directory.children, [&](const auto& entry) {
    Prune(*entry.second, should_free);
    return entry.second.use_count() == 1 && should_free();
  });
}

void DentryCache::Unhash(Dentry& dentry) {
  Prune(dentry, [] { return true; });
  auto& siblings = dentry.parent->children;
  const auto entry = siblings.find(dentry.name);
  if (entry != siblings.end() && entry->second.get() == &dentry) siblings.erase(entry);
}

void DentryCache::Move(const DentryPointer& dentry, DentryPointer parent, std::string name) {
  if (dentry->parent)
    std::erase_if(dentry->parent->children, [&](const auto& entry) { return entry.second == dentry; });
  if (const auto target = parent->children.find(name); target != parent->children.end())
    Unhash(*DentryPointer(target->second));
  parent->children[name] = dentry;
  dentry->parent = std::move(parent);
  dentry->name = std::move(name);
}

bool DentryCache::IsAtOrBelow(const Dentry& dentry, const Dentry& ancestor) {
  return &dentry == &ancestor || (dentry.parent && IsAtOrBelow(*dentry.parent, ancestor));
}

// fuse_dentry_revalidate. It starts the timeout without checking for an invalidation since the reply.
Task<DentryCache::Lookup> DentryCache::Revalidate(KernelThread& thread, DentryPointer parent, std::string name,
                                                  bool is_forced) {
  const auto position = parent->children.find(name);
  if (position == parent->children.end()) co_return Lookup{ENOENT};
  const DentryPointer dentry = position->second;
  if (!is_forced && GetNow() < dentry->expiry) co_return Lookup{0, dentry};

  const uint64_t version = inodes_.GetVersions().attributes;
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_LOOKUP, parent->inode->node_id, EncodeParts(name));
  if (reply.error_number == ENOMEM || reply.error_number == EINTR) co_return Lookup{reply.error_number};
  if (reply.error_number == 0) {
    const auto entry = DecodePart<fuse_entry_out>(reply.body);
    if (entry.nodeid == dentry->inode->node_id) {
      ++dentry->inode->lookup_count;
      co_await inodes_.ApplyAttributes(thread, *dentry->inode, ToAttributeReply(entry), version);
      dentry->expiry = ToExpiry(entry.entry_valid, entry.entry_valid_nsec);
      co_return Lookup{0, dentry};
    }
    connection_.SendForget(entry.nodeid, 1);
  }
  Unhash(*dentry);
  co_return Lookup{ENOENT};
}

Task<DentryCache::Lookup> DentryCache::LookUpLocked(KernelThread& thread, DentryPointer parent, std::string name,
                                                    bool is_forced) {
  while (true) {
    const Lookup cached = co_await Revalidate(thread, parent, name, is_forced);
    if (cached.error_number != ENOENT || parent->inode->is_dead) co_return cached;
    const SimLock::Guard guard = co_await thread.AcquireLock(parent->lookup_locks[name]);
    if (parent->children.contains(name)) continue;
    const InodeCache::Versions versions = inodes_.GetVersions();
    const FuseConnection::Reply reply =
        co_await connection_.Call(thread, FUSE_LOOKUP, parent->inode->node_id, EncodeParts(name));
    if (reply.error_number != 0) co_return Lookup{reply.error_number};
    co_return co_await AddEntry(thread, parent, name, DecodePart<fuse_entry_out>(reply.body), versions);
  }
}

// d_splice_alias. A directory has one dentry, which moves to its new name if the locks for that are free.
Task<DentryCache::Lookup> DentryCache::AddEntry(KernelThread& thread, DentryPointer parent, std::string name,
                                                fuse_entry_out entry, InodeCache::Versions versions) {
  const InodePointer inode = co_await inodes_.ApplyEntry(thread, entry, versions);
  DentryPointer dentry = inode->alias.lock();
  if (!dentry) {
    dentry = std::make_shared<Dentry>(Dentry{.inode = inode});
    if (inode->IsDirectory()) inode->alias = dentry;
  } else if (IsAtOrBelow(*parent, *dentry)) {
    co_return Lookup{ELOOP};
  } else if (dentry->parent != parent && !(rename_lock_.IsFree() && dentry->parent->inode->lock.AdmitsReader())) {
    co_return Lookup{ESTALE};
  }
  Move(dentry, parent, name);
  dentry->expiry = ToExpiry(entry.entry_valid, entry.entry_valid_nsec);
  co_return Lookup{0, dentry};
}

Task<DentryCache::Lookup> DentryCache::WalkOnce(KernelThread& thread, DentryPointer start, std::filesystem::path path,
                                                bool is_forced) {
  Lookup lookup = {0, std::move(start)};
  for (const std::filesystem::path& name : path) {
    if (name.empty()) continue;
    const DentryPointer parent = lookup.dentry;
    if (!parent->inode->IsDirectory()) co_return Lookup{ENOTDIR};
    if (const int error_number = co_await inodes_.UpdateAttributes(thread, *parent->inode, kPermissionFields))
      co_return Lookup{error_number};
    if (name == ".") continue;
    lookup = co_await Revalidate(thread, parent, name, is_forced);
    if (lookup.error_number == ENOENT) {
      const SimLock::Guard guard = co_await thread.AcquireLock(parent->inode->lock, /*is_shared=*/true);
      lookup = co_await LookUpLocked(thread, parent, name, is_forced);
    }
    if (lookup.error_number != 0) break;
  }
  co_return lookup;
}

Task<DentryCache::Lookup> DentryCache::WalkPath(KernelThread& thread, DentryPointer start, std::filesystem::path path,
                                                bool is_forced) {
  const Lookup lookup = co_await WalkOnce(thread, start, path, is_forced);
  co_return lookup.error_number == ESTALE ? co_await WalkOnce(thread, start, path, /*is_forced=*/true) : lookup;
}

Task<DentryCache::Lookup> DentryCache::WalkToParent(KernelThread& thread, std::filesystem::path path, bool is_forced) {
  return WalkPath(thread, root_, path.parent_path() / ".", is_forced);
}

}  // namespace firn::sim
