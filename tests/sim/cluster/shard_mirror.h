#pragma once

#include <optional>
#include <vector>

#include "meta/state/shard_state.h"
#include "proto/meta_state.pb.h"
#include "sim/runtime/memory_store.h"

namespace firn::sim {

// The committed state of one shard, built from the first application of each log entry by any replica. It checks that
// every other application of that index, on any replica and after any restart, writes the same batch.
class ShardMirror {
 public:
  explicit ShardMirror(ShardId shard) : shard_(shard) {}

  // True if `batch` is the first application of a log entry. The caller then passes it to Apply.
  bool CheckBatch(const WriteBatch& batch);
  void Apply(const WriteBatch& batch);
  // Returns true if the last batch has begun a generation, which raises the versions of all inodes.
  bool FollowGeneration();

  std::optional<pb::Inode> FindInode(Fid fid) const { return state_.GetInode(fid); }
  bool HasSession(uint64_t session_id) const {
    return state_.Get(MakeKey(meta::Table::kSession, session_id)).has_value();
  }
  pb::ShardHeader GetHeader() const;
  // `key` is that of a pb::DetachedObject. Also true if it is absent.
  bool HasObjectExpired(const std::string& key) const;
  pb::ShardCounters GetCounters() const { return GetHeader().counters(); }
  void ScanTable(meta::Table table, FunctionRef<void(std::string_view key, std::string_view value)> visitor) const;
  size_t CountRecords(meta::Table table) const;

 private:
  ShardId shard_;
  MemoryStore store_;
  meta::ShardState state_{shard_, store_};
  std::vector<uint64_t> batch_hashes_;  // Of the log entries from index 1.
};

}  // namespace firn::sim
