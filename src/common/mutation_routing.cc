#include "common/mutation_routing.h"

#include <algorithm>

#include "common/partitions.h"

namespace firn {

ShardId GetHomeShard(const pb::Mutation& mutation) {
  switch (mutation.operation_case()) {
    case pb::Mutation::kCreate:
      return GetShard(mutation.create().parent());
    case pb::Mutation::kLink:
      return GetShard(std::max(mutation.link().parent(), mutation.link().fid()));
    case pb::Mutation::kRemove:
      return std::max(GetShard(std::max(mutation.remove().parent(), mutation.remove().entry().fid())),
                      GetLastShard(mutation.partitions()));
    case pb::Mutation::kRemoveBatch:
      return GetShard(mutation.remove_batch().parent());
    case pb::Mutation::kImportFiles:
      return GetShard(mutation.import_files().parent());
    case pb::Mutation::kUndelete:
      return GetShard(mutation.undelete().parent());
    case pb::Mutation::kUndeleteBatch:
      return mutation.undelete_batch().items().empty() ? 0 : GetShard(mutation.undelete_batch().items(0).parent());
    case pb::Mutation::kRename: {
      const pb::Rename& rename = mutation.rename();
      const Fid highest_fid =
          std::max({rename.source_parent(), rename.source().fid(), rename.target_parent(), rename.target().fid()});
      return std::max(GetShard(highest_fid), GetLastShard(mutation.partitions()));
    }
    case pb::Mutation::kUpdateDirectory:
      return GetLastShard(mutation.partitions());
    case pb::Mutation::kSetLock:
      return GetShard(mutation.set_lock().lock().fid());
    case pb::Mutation::kSetXattr:
      return GetShard(mutation.set_xattr().fid());
    case pb::Mutation::kAllocate:
      return GetShard(mutation.allocate().fid());
    case pb::Mutation::kSetAttributes:
      return GetShard(mutation.set_attributes().fid());
    case pb::Mutation::kCommitWrite:
      return GetShard(mutation.commit_write().fid());
    case pb::Mutation::kSetQuota:
      return kFirstShard;
    case pb::Mutation::kSetProject:
      return GetShard(mutation.set_project().directory());
    case pb::Mutation::kHsm:
      return mutation.hsm().files().empty() ? 0 : GetShard(mutation.hsm().files(0).fid());
    case pb::Mutation::OPERATION_NOT_SET:
      break;
  }
  return 0;
}

Fid GetUpdatedInode(const pb::Mutation& mutation) {
  return std::max({mutation.set_attributes().fid(), mutation.set_xattr().fid(), mutation.allocate().fid()});
}

}  // namespace firn
