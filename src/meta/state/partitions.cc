#include "meta/state/partitions.h"

#include <fmt/format.h>

#include "common/checksum.h"
#include "common/permissions.h"

namespace firn::meta {

Status CheckNameOwner(const ShardState& state, Fid parent, std::string_view name) {
  const std::shared_ptr<const pb::Inode> inode = state.GetSharedInode(parent);
  const bool is_owner = inode ? OwnsName(state, inode->attributes(), name) : !IsHiddenPartition(parent);
  return is_owner ? pb::OK : pb::WRONG_PARTITION;
}

Fid FindLocalOwner(const ShardState& state, Fid directory, std::string_view name) {
  const Fid partition = GetPartitionFid(directory, state.shard());
  // The distance to a shard that can have no partition does not fit into the FID.
  const bool is_in_range = GetShard(partition) == state.shard() && GetDirectoryFid(partition) == directory;
  return is_in_range && CheckNameOwner(state, partition, name).ok() ? partition : 0;
}

pb::Step::CreatePartition MakePartitionTemplate(const pb::Inode& directory, const pb::DirectoryLayout& layout) {
  pb::Step::CreatePartition step;
  *step.mutable_layout() = layout;
  pb::Inode& inode = *step.mutable_inode();
  inode.set_hsm_flags(directory.hsm_flags());
  if (directory.has_mtime_before_removals()) inode.set_mtime_before_removals(directory.mtime_before_removals());
  pb::Attributes& attributes = *inode.mutable_attributes();
  CopyPermissions(directory.attributes(), attributes);
  attributes.clear_fid();
  attributes.clear_xattr_version();  // Only the directory's own inode has extended attributes.
  attributes.set_parent(directory.attributes().fid());
  attributes.set_link_count(2);
  attributes.set_mtime(directory.attributes().mtime());
  attributes.set_ctime(directory.attributes().ctime());
  *attributes.mutable_partitions() = layout.partitions();
  attributes.set_is_partition(true);
  attributes.set_has_common_mtime(true);
  return step;
}

uint64_t ComputePartitionHash(const ShardState& state, const pb::Inode& partition) {
  const pb::Attributes& attributes = partition.attributes();
  const std::shared_ptr<const pb::DirectoryLayout> layout = state.GetDirectoryLayout(attributes.fid());
  return ComputeHash(
      fmt::format("{} {} {} {} {} {} {}{}", attributes.mode(), attributes.uid(), attributes.gid(),
                  partition.hsm_flags(), layout->partitions().first_shard(), layout->partitions().count(),
                  attributes.access_acl(), ComputeHash(attributes.default_acl())),
      ComputeHash(layout->filter()));
}

}  // namespace firn::meta
