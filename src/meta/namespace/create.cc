#include <sys/stat.h>

#include "common/limits.h"
#include "common/partitions.h"
#include "common/permissions.h"
#include "meta/namespace/plan.h"

namespace firn::meta {
namespace {

Status ValidateCreate(const pb::Credentials& caller, const pb::Create& create) {
  FIRN_RETURN_IF_ERROR(ValidateName(create.name()));
  switch (create.mode() & S_IFMT) {
    case S_IFREG:
    case S_IFDIR:
    case S_IFIFO:
    case S_IFSOCK:
      return {};
    case S_IFCHR:
    case S_IFBLK:
      return IsSuperuser(caller) ? Status() : Status(pb::NOT_PERMITTED, "only the superuser may create a device");
    case S_IFLNK:
      if (create.symlink_target().empty()) return {pb::NOT_FOUND, "symlink_target is empty"};
      if (create.symlink_target().size() > kMaxSymlinkLength) return {pb::NAME_TOO_LONG, "symlink_target is too long"};
      return {};
    default:
      return {pb::INVALID_ARGUMENT, fmt::format("mode {:#o} has no valid file type", create.mode())};
  }
}

pb::Inode MakeInode(uint32_t mode, Fid parent, WallTime now) {
  pb::Inode inode;
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_mode(mode & (S_IFMT | ALLPERMS));
  attributes.set_link_count(S_ISDIR(mode) ? 2 : 1);
  if (S_ISDIR(mode)) attributes.set_parent(parent);
  if (!S_ISDIR(mode)) inode.add_parents(parent);
  attributes.set_atime(now);
  attributes.set_mtime(now);
  attributes.set_ctime(now);
  return inode;
}

}  // namespace

Result<Plan> PlanCreate(const ShardState& state, const pb::Credentials& caller, const pb::Create& create,
                        WallTime now) {
  FIRN_RETURN_IF_ERROR(ValidateCreate(caller, create));
  pb::Inode inode = MakeInode(create.mode(), GetDirectoryFid(create.parent()), now);
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_uid(caller.uid());
  attributes.set_gid(caller.gid());
  if (S_ISCHR(create.mode()) || S_ISBLK(create.mode())) attributes.set_device(create.device());
  if (S_ISLNK(create.mode())) {
    inode.set_symlink_target(create.symlink_target());
    attributes.set_size(create.symlink_target().size());
  }

  Plan plan;
  pb::Step::CreateInode& step = *plan.steps.Add()->mutable_create_inode();
  const bool is_placed = S_ISDIR(create.mode()) && create.directory_shard() != 0;
  step.set_shard(is_placed ? create.directory_shard() : state.shard());
  step.set_ignores_quotas(create.ignores_quotas() && IsSuperuser(caller));
  step.set_umask(create.umask());
  *step.mutable_inode() = std::move(inode);
  plan.AddEntry(create.parent(), create.name(), 0, create.mode() & S_IFMT).set_is_exclusive(true);
  return plan;
}

void CreateRootDirectory(ShardState& state) {
  if (state.shard() != kFirstShard || state.header().last_fid_sequence() != 0) return;
  Steps steps;
  *steps.Add()->mutable_create_inode()->mutable_inode() =
      MakeInode(S_IFDIR | S_ISVTX | ACCESSPERMS, kRootFid, state.entry_time());
  pb::CheckResults check_results;
  CheckSteps(state, pb::Credentials(), steps, check_results);
  FIRN_CHECK(check_results.created_fid() == kRootFid);
  ApplySteps(state, steps, check_results);
}

}  // namespace firn::meta
