#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "raft/core.h"
#include "raft/wal.h"
#include "rpc/server.h"

namespace firn::raft {

// Receives entries on the log's reactor. If a request extends the log of a follower that has delegated such appends, it
// is written and acknowledged there, and the follower's reactor sleeps until several have collected. Any other request
// is passed on. See journal/short-commit.md.
class AppendFastPath {
 public:
  struct Arrival {
    NodeId sender;
    pb::RaftMessage message;
    TimePoint time;
    bool is_written;  // For Core::ReceiveWrittenAppend. Otherwise for Core::Receive.
  };

  // `request_reclaim` runs on the log's reactor, and must cause a call of Reclaim.
  AppendFastPath(const Reactor& log_reactor, WriteAheadLog& wal, Function<void(GroupId)> request_reclaim);

  // The methods below run on the reactor of the group.

  void AddGroup(GroupId group);
  void RemoveGroup(GroupId group);
  // Does nothing if an arrival waits. Reclaim must precede the core's next input in either case.
  void Delegate(GroupId group, AppendDelegation delegation);
  // Ends the delegation, and returns the requests since the last call, oldest first.
  std::vector<Arrival> Reclaim(GroupId group);

 private:
  struct Group {
    std::optional<AppendDelegation> delegation;
    std::vector<Arrival> arrivals;
    uint64_t entry_count = 0;  // Of the arrivals, as is the next.
    uint64_t byte_count = 0;
    bool is_reclaim_requested = false;
  };

  // Returns whether the group's reactor must be asked to reclaim.
  bool Receive(NodeId sender, pb::RaftMessage& message);
  bool TryWrite(AppendDelegation& delegation, NodeId sender, const pb::RaftMessage& message);

  WriteAheadLog& wal_;
  Function<void(GroupId)> request_reclaim_;
  std::mutex mutex_;  // Also orders the records of a delegation before those that follow its end.
  std::map<GroupId, Group> groups_;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
  RpcServer server_;
};

}  // namespace firn::raft
