// The part of KernelModel that serves calls on names, after fs/namei.c and fs/fuse/dir.c.
#include <fcntl.h>

#include <cstdio>

#include "common/xattrs.h"
#include "sim/kernel/kernel_model.h"

namespace firn::sim {
namespace {

constexpr auto kWorkingDirectory = static_cast<uint64_t>(AT_FDCWD);
constexpr uint64_t kFirstPath = KernelThread::kFirstPathAddress;
constexpr uint64_t kSecondPath = kFirstPath + 1;

// The paths that a thread's memory shows.
std::string ToAbsolutePath(const std::filesystem::path& path) { return "/mount" / path; }

int CheckRemovedType(const Inode& inode, bool expects_directory) {
  if (inode.IsDirectory() == expects_directory) return 0;
  return expects_directory ? ENOTDIR : EISDIR;
}

}  // namespace

Task<int> KernelModel::RetryIfStale(FunctionRef<Task<int>(bool is_forced)> attempt) {
  const int error_number = co_await attempt(/*is_forced=*/false);
  co_return error_number == ESTALE ? co_await attempt(/*is_forced=*/true) : error_number;
}

Task<int> KernelModel::Stat(KernelThread& thread, Path path, fuse_attr& status, unsigned fields) {
  const SystemCallScope scope(thread, SYS_newfstatat, {kWorkingDirectory, kFirstPath}, {ToAbsolutePath(path)});
  co_return co_await RetryIfStale([&](bool is_forced) { return TryStat(thread, path, status, fields, is_forced); });
}

Task<int> KernelModel::TryStat(KernelThread& thread, Path path, fuse_attr& status, unsigned fields, bool is_forced) {
  const Lookup lookup = co_await dentries_.WalkPath(thread, dentries_.GetRoot(), path, is_forced);
  if (lookup.error_number != 0) co_return lookup.error_number;
  co_await thread.Preempt();
  co_return co_await inodes_.UpdateAttributes(thread, *lookup.dentry->inode, fields, /*is_forced=*/false, {}, &status);
}

Task<int> KernelModel::CheckAccess(KernelThread& thread, Path path, mode_t& mode, std::string& acl) {
  const SystemCallScope scope(thread, SYS_faccessat, {kWorkingDirectory, kFirstPath}, {ToAbsolutePath(path)});
  const Lookup lookup = co_await dentries_.WalkPath(thread, dentries_.GetRoot(), path, /*is_forced=*/false);
  if (lookup.error_number != 0) co_return lookup.error_number;
  Inode& inode = *lookup.dentry->inode;
  co_await thread.Preempt();
  if (const int error_number = co_await inodes_.UpdateAttributes(thread, inode, kPermissionFields))
    co_return error_number;
  mode = inode.attributes.mode;
  co_return co_await inodes_.ReadAcl(thread, inode, acl);
}

Task<int> KernelModel::SetAccessAcl(KernelThread& thread, Path path, std::string acl) {
  const SystemCallScope scope(thread, SYS_setxattr, {kFirstPath}, {ToAbsolutePath(path)});
  const Lookup lookup = co_await dentries_.WalkPath(thread, dentries_.GetRoot(), path, /*is_forced=*/false);
  if (lookup.error_number != 0) co_return lookup.error_number;
  Inode& inode = *lookup.dentry->inode;
  const auto size = static_cast<uint32_t>(acl.size());
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_SETXATTR, inode.node_id,
                                EncodeParts(size, /*flags*/ uint32_t{0}, std::string(kAccessAclName)) + acl);
  inode.ForgetAcl();
  inode.invalid_fields = kAllFields;
  co_return reply.error_number;
}

Task<int> KernelModel::ChangeMode(KernelThread& thread, Path path, mode_t mode) {
  const SystemCallScope scope(thread, SYS_fchmodat, {kWorkingDirectory, kFirstPath, mode}, {ToAbsolutePath(path)});
  co_return co_await RetryIfStale([&](bool is_forced) { return TryChangeMode(thread, path, mode, is_forced); });
}

Task<int> KernelModel::TryChangeMode(KernelThread& thread, Path path, mode_t mode, bool is_forced) {
  const Lookup lookup = co_await dentries_.WalkPath(thread, dentries_.GetRoot(), path, is_forced);
  if (lookup.error_number != 0) co_return lookup.error_number;
  Inode& inode = *lookup.dentry->inode;
  const int error_number = co_await inodes_.SetAttributes(
      thread, inode, {.valid = FATTR_MODE, .mode = (inode.attributes.mode & S_IFMT) | mode});
  if (error_number == 0 && inode.IsDirectory()) lookup.dentry->expiry = {};
  co_return error_number;
}

Task<int> KernelModel::CheckDirectory(KernelThread& thread, Inode& directory) {
  co_return directory.is_dead ? ENOENT : co_await inodes_.UpdateAttributes(thread, directory, kPermissionFields);
}

Task<int> KernelModel::MakeNode(KernelThread& thread, Path path, mode_t mode, fuse_attr& status) {
  const SystemCallScope scope(thread, S_ISDIR(mode) ? SYS_mkdirat : SYS_mknodat, {kWorkingDirectory, kFirstPath, mode},
                              {ToAbsolutePath(path)});
  co_return co_await RetryIfStale([&](bool is_forced) { return TryMakeNode(thread, path, mode, status, is_forced); });
}

Task<int> KernelModel::TryMakeNode(KernelThread& thread, Path path, mode_t mode, fuse_attr& status, bool is_forced) {
  const auto [walk_error, parent] = co_await dentries_.WalkToParent(thread, path, is_forced);
  if (walk_error != 0) co_return walk_error;
  Inode& directory = *parent->inode;
  const std::string name = path.filename();
  const SimLock::Guard guard = co_await thread.AcquireLock(directory.lock);
  const int lookup_error = (co_await dentries_.LookUpLocked(thread, parent, name, /*is_forced=*/true)).error_number;
  if (lookup_error != ENOENT) co_return lookup_error == 0 ? EEXIST : lookup_error;
  if (const int error_number = co_await CheckDirectory(thread, directory)) co_return error_number;
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, S_ISDIR(mode) ? FUSE_MKDIR : FUSE_MKNOD, directory.node_id,
                                S_ISDIR(mode) ? EncodeParts(fuse_mkdir_in{.mode = mode & ALLPERMS}, name)
                                              : EncodeParts(fuse_mknod_in{mode}, name));
  if (reply.error_number != 0) co_return reply.error_number;
  const auto entry = DecodePart<fuse_entry_out>(reply.body);
  status = entry.attr;
  RecordNameChange(directory);
  co_return (co_await dentries_.AddEntry(thread, parent, name, entry, {})).error_number;
}

void KernelModel::RecordNameChange(Inode& directory) const {
  directory.RecordModification();
  if (!keeps_directory_permissions) directory.invalid_fields = kAllFields;
}

void KernelModel::RecordUnlink(Dentry& dentry) {
  Inode& inode = *dentry.inode;
  inodes_.RaiseVersion(inode);
  inode.is_dead = inode.IsDirectory();
  inode.attributes.nlink = inode.IsDirectory() ? 0 : std::max(inode.attributes.nlink, 1U) - 1;
  inode.invalid_fields |= kTimeFields;
  dentry.expiry = {};
  DentryCache::Unhash(dentry);
}

Task<int> KernelModel::Remove(KernelThread& thread, Path path, bool is_directory) {
  const SystemCallScope scope(thread, SYS_unlinkat, {kWorkingDirectory, kFirstPath, is_directory ? AT_REMOVEDIR : 0U},
                              {ToAbsolutePath(path)});
  co_return co_await RetryIfStale([&](bool is_forced) { return TryRemove(thread, path, is_directory, is_forced); });
}

Task<int> KernelModel::TryRemove(KernelThread& thread, Path path, bool is_directory, bool is_forced) {
  const auto [walk_error, parent] = co_await dentries_.WalkToParent(thread, path, is_forced);
  if (walk_error != 0) co_return walk_error;
  Inode& directory = *parent->inode;
  const std::string name = path.filename();
  const SimLock::Guard directory_guard = co_await thread.AcquireLock(directory.lock);
  const auto [lookup_error, dentry] = co_await dentries_.LookUpLocked(thread, parent, name, is_forced);
  if (lookup_error != 0) co_return lookup_error;
  if (const int error_number = co_await CheckDirectory(thread, directory)) co_return error_number;
  if (const int error_number = CheckRemovedType(*dentry->inode, is_directory)) co_return error_number;
  const SimLock::Guard guard = co_await thread.AcquireLock(dentry->inode->lock);
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, is_directory ? FUSE_RMDIR : FUSE_UNLINK, directory.node_id, EncodeParts(name));
  if (reply.error_number == ENOENT) DentryCache::Unhash(*dentry);
  if (reply.error_number != 0) co_return reply.error_number;
  RecordNameChange(directory);
  RecordUnlink(*dentry);
  co_return 0;
}

Task<int> KernelModel::Rename(KernelThread& thread, Path source, Path target, unsigned flags) {
  const SystemCallScope scope(thread, SYS_renameat2,
                              {kWorkingDirectory, kFirstPath, kWorkingDirectory, kSecondPath, flags},
                              {ToAbsolutePath(source), ToAbsolutePath(target)});
  co_return co_await RetryIfStale([&](bool is_forced) { return TryRename(thread, source, target, flags, is_forced); });
}

Task<int> KernelModel::TryRename(KernelThread& thread, Path source, Path target, unsigned flags, bool is_forced) {
  const auto [source_error, source_parent] = co_await dentries_.WalkToParent(thread, source, is_forced);
  if (source_error != 0) co_return source_error;
  const auto [target_error, target_parent] = co_await dentries_.WalkToParent(thread, target, is_forced);
  if (target_error != 0) co_return target_error;

  // lock_rename, which locks an ancestor first.
  std::vector<SimLock::Guard> guards;
  if (source_parent != target_parent) guards.push_back(co_await thread.AcquireLock(dentries_.GetRenameLock()));
  std::vector<DentryPointer> parents = {target_parent, source_parent};
  if (DentryCache::IsAtOrBelow(*target_parent, *source_parent)) std::swap(parents[0], parents[1]);
  if (source_parent == target_parent) parents.pop_back();
  for (const DentryPointer& parent : parents) guards.push_back(co_await thread.AcquireLock(parent->inode->lock));

  const Lookup moved = co_await dentries_.LookUpLocked(thread, source_parent, source.filename(), is_forced);
  if (moved.error_number != 0) co_return moved.error_number;
  const Lookup replaced = co_await dentries_.LookUpLocked(thread, target_parent, target.filename(), /*is_forced=*/true);
  if (replaced.error_number != 0 && replaced.error_number != ENOENT) co_return replaced.error_number;
  if (replaced.dentry && (flags & RENAME_NOREPLACE) != 0) co_return EEXIST;
  if (DentryCache::IsAtOrBelow(*target_parent, *moved.dentry)) co_return EINVAL;
  if (replaced.dentry && DentryCache::IsAtOrBelow(*source_parent, *replaced.dentry)) co_return ENOTEMPTY;
  if (replaced.dentry && replaced.dentry->inode == moved.dentry->inode) co_return 0;
  for (const DentryPointer& parent : {source_parent, target_parent}) {
    if (const int error_number = co_await CheckDirectory(thread, *parent->inode)) co_return error_number;
  }
  co_return co_await RenameLocked(thread, moved.dentry, target_parent, target.filename(), replaced.dentry, flags);
}

Task<int> KernelModel::RenameLocked(KernelThread& thread, DentryPointer source, DentryPointer target_parent,
                                    std::string target_name, DentryPointer target, unsigned flags) {
  Inode& moved = *source->inode;
  if (const int error_number = target ? CheckRemovedType(*target->inode, moved.IsDirectory()) : 0)
    co_return error_number;
  const DentryPointer source_parent = source->parent;
  const bool changes_parent = source_parent != target_parent;
  if (moved.IsDirectory() && changes_parent) {
    if (const int error_number = co_await inodes_.UpdateAttributes(thread, moved, kPermissionFields))
      co_return error_number;
  }
  std::vector<SimLock::Guard> guards;
  if (!moved.IsDirectory() || changes_parent) guards.push_back(co_await thread.AcquireLock(moved.lock));
  if (target) guards.push_back(co_await thread.AcquireLock(target->inode->lock));

  const uint64_t target_id = target_parent->inode->node_id;
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, flags == 0 ? FUSE_RENAME : FUSE_RENAME2, source_parent->inode->node_id,
                                flags == 0 ? EncodeParts(fuse_rename_in{target_id}, source->name, target_name)
                                           : EncodeParts(fuse_rename2_in{target_id, flags}, source->name, target_name));
  if (reply.error_number == ENOENT) {
    DentryCache::Unhash(*source);
    if (target) DentryCache::Unhash(*target);
  }
  if (reply.error_number != 0) co_return reply.error_number;
  moved.invalid_fields |= kTimeFields;
  RecordNameChange(*source_parent->inode);
  RecordNameChange(*target_parent->inode);
  if (target) RecordUnlink(*target);
  DentryCache::Move(source, target_parent, target_name);
  co_return 0;
}

Task<int> KernelModel::Open(KernelThread& thread, Path path, int flags, File& file) {
  const SystemCallScope scope(thread, SYS_openat, {kWorkingDirectory, kFirstPath, static_cast<uint64_t>(flags)},
                              {ToAbsolutePath(path)});
  co_return co_await RetryIfStale([&](bool is_forced) { return TryOpen(thread, path, flags, file, is_forced); });
}

Task<KernelModel::Lookup> KernelModel::LookUpOrCreate(KernelThread& thread, Path path, int flags,
                                                      std::optional<fuse_open_out>& opened, bool is_forced) {
  const auto [walk_error, parent] = co_await dentries_.WalkToParent(thread, path, is_forced);
  if (walk_error != 0) co_return Lookup{walk_error};
  Inode& directory = *parent->inode;
  const std::string name = path.filename();
  const bool is_exclusive = (flags & O_EXCL) != 0;
  const SimLock::Guard guard = co_await thread.AcquireLock(directory.lock);
  const Lookup lookup = co_await dentries_.LookUpLocked(thread, parent, name, is_forced || is_exclusive);
  if (lookup.error_number != ENOENT) co_return lookup.dentry&& is_exclusive ? Lookup{EEXIST} : lookup;
  if (const int error_number = co_await CheckDirectory(thread, directory)) co_return Lookup{error_number};
  const fuse_create_in request = {.flags = static_cast<uint32_t>(flags), .mode = S_IFREG | S_IRUSR | S_IWUSR};
  const FuseConnection::Reply reply =
      co_await connection_.Call(thread, FUSE_CREATE, directory.node_id, EncodeParts(request, name));
  if (reply.error_number != 0) co_return Lookup{reply.error_number};
  opened = DecodePart<fuse_open_out>(reply.body, sizeof(fuse_entry_out));
  RecordNameChange(directory);
  co_return co_await dentries_.AddEntry(thread, parent, name, DecodePart<fuse_entry_out>(reply.body), {});
}

Task<int> KernelModel::TryOpen(KernelThread& thread, Path path, int flags, File& file, bool is_forced) {
  std::optional<fuse_open_out> opened;
  const Lookup lookup =
      co_await ((flags & O_CREAT) != 0 ? LookUpOrCreate(thread, path, flags, opened, is_forced)
                                       : dentries_.WalkPath(thread, dentries_.GetRoot(), path, is_forced));
  if (lookup.error_number != 0) co_return lookup.error_number;
  Inode& inode = *lookup.dentry->inode;
  if (inode.IsDirectory()) co_return EISDIR;
  const auto drops_pages = [&] { return (opened->open_flags & FOPEN_KEEP_CACHE) == 0; };
  if (opened && drops_pages()) co_await inodes_.DropPages(thread, inode);
  if (const int error_number = co_await inodes_.UpdateAttributes(thread, inode, kPermissionFields)) {
    if (opened) background_.Spawn(ReleaseFile({lookup.dentry, opened->fh, flags}));
    co_return error_number;
  }
  if (!opened) {
    const fuse_open_in request = {.flags = static_cast<uint32_t>(flags & (O_ACCMODE | O_APPEND | O_DIRECT))};
    const FuseConnection::Reply reply =
        co_await connection_.Call(thread, FUSE_OPEN, inode.node_id, EncodeParts(request));
    if (reply.error_number != 0) co_return reply.error_number;
    opened = DecodePart<fuse_open_out>(reply.body);
    if (drops_pages()) co_await inodes_.DropPages(thread, inode);
  }
  file = {lookup.dentry, opened->fh, flags, /*is_direct=*/(opened->open_flags & FOPEN_DIRECT_IO) != 0};
  co_return 0;
}

}  // namespace firn::sim
