#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sim/cluster/history.h"
#include "sim/cluster/shard_mirror.h"

namespace firn::sim {

// Checks usage, quotas and projects against the stored inodes. It shares no arithmetic with the product.
class UsageModel {
 public:
  explicit UsageModel(const std::deque<ShardMirror>& mirrors) : mirrors_(mirrors) {}

  // After an entry that has changed inodes: the shard's usage records add up to what its inodes have.
  void CheckUsage(ShardId shard);

  // Before the entry that answers `call` with `error`: it is refused exactly if it would exceed a stored quota.
  // `new_size` is the size that a change of content would give its file.
  void CheckEnforcement(ShardId shard, const Operation& call, uint64_t new_size, ErrorCode error) const;

  // An entry has stored `inode` at `now`.
  void RecordProject(const pb::Inode& inode, TimePoint now);

  // For an ended `call`: CROSS_PROJECT needs two different projects while it ran, and a successful link one that
  // its target shares with the file or with a directory of the file.
  void CheckProjects(const Operation& call) const;

  // Empty once each inode is in the project of its directory, and each of the first `shard_count` shards has the first
  // one's limits and the others' usage.
  std::string DescribeUnfinishedWork(ShardId shard_count) const;

 private:
  struct Totals {
    int64_t files = 0;
    int64_t bytes = 0;
    int64_t resident_bytes = 0;

    bool operator==(const Totals&) const = default;
  };

  const ShardMirror& GetMirror(ShardId shard) const { return mirrors_[shard - kFirstShard]; }
  std::map<Account, pb::Quota> ReadQuotas(ShardId shard) const;
  Totals GetTotals(ShardId shard, const Account& account) const;
  // The projects that the inode `fid` was in at any time from the start to the end of `call`.
  std::set<Fid> ListProjects(Fid fid, const Operation& call) const;
  // The same for the directories that had a name of the linked file, other than the name that `call` has added.
  std::set<Fid> ListProjectsOfNames(const Operation& call) const;
  std::string DescribeWrongProject(ShardId shard) const;
  std::string DescribeWrongQuota(ShardId shard, ShardId shard_count) const;

  const std::deque<ShardMirror>& mirrors_;
  std::map<ShardId, std::map<Owner, Totals>> totals_;
  std::map<Fid, std::vector<std::pair<TimePoint, Fid /*project*/>>> project_changes_;
  std::map<Fid, std::vector<std::pair<TimePoint, std::multiset<Fid>>>> parent_changes_;
};

}  // namespace firn::sim
