#pragma once

#include <map>

#include "client/client.h"
#include "fuse/kernel/permission_refresher.h"

namespace firn {

// chmod, chown, utimensat and a change of an ACL use the owner and the group of the kernel's inode without a request.
// No lookup precedes them on a descriptor, a cached name or the root of a bind mount. So this class updates that inode
// when the shard reports a change; see pb::LEASE_OWNER.
class OwnerTracker {
 public:
  // `is_in_use` tells whether a process is known to use a node.
  OwnerTracker(Client& client, const NodeTable& nodes, PermissionRefresher& refresher, Function<bool(Node)> is_in_use)
      : client_(client), nodes_(nodes), refresher_(refresher), is_in_use_(std::move(is_in_use)) {}

  // Updates the nodes of `fid` other than `current_node`, and waits for at most 1 s. The task may outlive this object.
  Task<> RefreshOwner(Fid fid, Node current_node = 0);

  void VisitInodes(FunctionRef<void(Fid)> visit) const;

  // For a new leader or session, which has lost the reports that this mount had yet to receive.
  void StartShardRefresh(ShardId shard);

  bool IsIdle() const {
    return tasks_.GetTaskCount() == 0 &&
           std::ranges::all_of(shard_refreshes_, [](const auto& entry) { return entry.second.GetTaskCount() == 0; });
  }

 private:
  Task<> RefreshNodes(Fid fid, Node current_node, Future<bool> is_done);
  Task<> RefreshUsedNodes(ShardId shard);

  Client& client_;
  const NodeTable& nodes_;
  PermissionRefresher& refresher_;
  Function<bool(Node)> is_in_use_;
  std::map<ShardId, TaskScope> shard_refreshes_;
  TaskScope tasks_;
};

}  // namespace firn
