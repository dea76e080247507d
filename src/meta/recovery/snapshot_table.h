#pragma once

#include <map>
#include <memory>

#include "meta/state/shard_state.h"
#include "raft/replica.h"

namespace firn::meta {

// A leader's snapshots for the backups in progress. Those of one backup form a consistent cut of all shards, and
// nothing waits for that:
//
// - Every leader knows of the backup before the first takes its snapshot.
// - A message that lets a transaction go on names the snapshots that its sender has taken, and the receiver takes its
//   own before it acts. So a snapshot with a decision has all its intents in the others, and a snapshot with a
//   committed intent has the decision in the coordinator's, or all of its intents committed.
// - A leader forgets no decision between learning of the backup and taking its snapshot.
class SnapshotTable {
 public:
  struct Backup {
    std::shared_ptr<KeyValueReader> snapshot;          // Null until it is taken.
    std::shared_ptr<raft::Verification> verification;  // It begins after the snapshot.
    TimePoint last_use_time;
  };

  explicit SnapshotTable(const ShardState& state) : state_(state) {}

  std::map<uint64_t, Backup>& GetBackups() { return backups_; }

  // Does nothing if the backup is unknown or has its snapshot.
  void TakeSnapshot(uint64_t backup_id) {
    const auto backup = backups_.find(backup_id);
    if (backup != backups_.end() && !backup->second.snapshot) backup->second.snapshot = state_.CreateSnapshot();
  }

  bool IsSnapshotPending() const {
    return std::ranges::any_of(backups_, [](const auto& backup) { return !backup.second.snapshot; });
  }

  // For each message of a transaction that is sent, and each that is received.
  void MarkMessage(auto& message) const {
    for (const auto& [id, backup] : backups_) {
      if (backup.snapshot) message.add_cut_backups(id);
    }
  }
  void HandleMessage(const auto& message) {
    for (const uint64_t id : message.cut_backups()) TakeSnapshot(id);
  }

 private:
  const ShardState& state_;
  std::map<uint64_t, Backup> backups_;
};

}  // namespace firn::meta
