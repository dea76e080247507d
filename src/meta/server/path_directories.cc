#include "meta/server/path_directories.h"

#include <sys/stat.h>

#include "common/entry_name.h"
#include "common/limits.h"
#include "meta/state/lease_keys.h"

namespace firn::meta {

void ReadPathDirectories(const ShardState& state, const pb::Attributes& start,
                         const google::protobuf::RepeatedPtrField<std::string>& names,
                         google::protobuf::RepeatedPtrField<pb::Attributes>& directories,
                         std::vector<pb::Lease>& leases) {
  const pb::Attributes* parent = &start;
  for (const std::string& name : names) {
    if (parent->has_partitions() || !ValidateName(name).ok() ||
        std::cmp_greater_equal(directories.size(), kMaxBatchSize))
      return;
    const std::optional<pb::DirectoryEntry> entry = state.GetEntry(parent->fid(), name);
    if (!entry || !S_ISDIR(entry->type())) return;
    leases.push_back(MakeNameLease(parent->fid(), name));
    pb::Attributes& directory = *directories.Add();
    directory.set_fid(entry->fid());
    const std::shared_ptr<const pb::Inode> inode =
        GetShard(entry->fid()) == GetShard(start.fid()) ? state.GetSharedInode(entry->fid()) : nullptr;
    if (!inode) return;
    directory = inode->attributes();
    leases.push_back(MakeInodeLease(entry->fid(), kStatBits));
    parent = &directory;
  }
}

}  // namespace firn::meta
