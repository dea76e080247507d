#pragma once

#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "proto/cluster.pb.h"
#include "sim/cluster/attribute_model.h"
#include "sim/cluster/content_model.h"
#include "sim/cluster/map_checker.h"
#include "sim/cluster/shard_mirror.h"
#include "sim/cluster/undelete_model.h"
#include "sim/cluster/usage_model.h"
#include "sim/runtime/world.h"

namespace firn::sim {

// Watches every message and every applied log entry. It records in the history which changes were applied, and checks
// the invariants that no client can see: the order of waits, the swap, the release and the purge.
class Monitor {
 public:
  // All nodes of `config` have been added to `world`.
  Monitor(World& world, const ClusterConfig& config, uint32_t max_shard_count, History& history);

  // The commits of `process` to the file of `write` belong to that operation from now on.
  void ExpectCommit(const Process& process, const Operation& write) { writers_[{&process, write.fid}] = write.id; }

  void SetMessageListener(Function<void(const Message&)> listener) { message_listener_ = std::move(listener); }

  // A release may then find one copy fewer, because the copy can be lost after it was confirmed.
  void NoteDamagedArchive() { is_archive_damaged_ = true; }

  // A restore may then fail with NO_SPACE.
  void NoteFullDisk() { was_disk_full_ = true; }

  // While the metadata nodes run on disks that will be discarded.
  void SetIgnoresStores(bool ignores_stores) { ignores_stores_ = ignores_stores; }
  // The shards that have meanwhile requested the purge of an outdated copy that the right disks still name.
  const std::set<ShardId>& GetPurgingShardsOnWrongDisks() const { return purging_shards_on_wrong_disks_; }

  const ShardMirror& GetMirror(ShardId shard) const { return mirrors_[shard - kFirstShard]; }
  const AttributeModel& GetAttributes() const { return attributes_; }
  const ContentModel& GetContents() const { return contents_; }
  const UndeleteModel& GetUndeletes() const { return undeletes_; }
  const UsageModel& GetUsage() const { return usage_; }
  uint64_t GetCompactionCount() const { return compaction_count_; }
  uint64_t GetSplitCount() const { return split_count_; }
  // Whether a file has named `object`, and no shard has requested its purge.
  bool IsLive(const ObjectId& object) const {
    return named_objects_.contains(object) && !purged_objects_.contains(object);
  }
  bool IsArchiveDamaged() const { return is_archive_damaged_; }
  bool WasArchived(Fid fid) const { return archived_files_.contains(fid); }
  bool WasReleased(Fid fid) const { return released_files_.contains(fid); }
  bool WasCancelRequested(Fid fid) const { return cancelled_files_.contains(fid); }

  // Once no action remains: each restore that began has been counted as ended exactly once.
  void CheckRestoreCounters() const;

 private:
  using RequestKey = std::tuple<ShardId, uint64_t /*session_id*/, uint64_t /*request_id*/>;
  using TransactionKey = std::tuple<ShardId, uint64_t /*term*/, uint64_t /*sequence*/>;

  void ObserveRequest(const Message& message);
  void ObserveForwardedRequest(const Message& message, const pb::ForwardRequest& forwarded);
  void ObserveMutation(const Message& message, const pb::MutateRequest& request);
  void CheckIntentOrder(ShardId shard, const pb::PrepareRequest& request);
  void CheckPollResponse(const Message& message);
  void ObserveBatchOnWrongDisks(ShardId shard, const WriteBatch& batch);
  void CheckPurge(const ObjectId& object);

  void ObserveBatch(ShardId shard, const WriteBatch& batch);
  // Returns the call whose change was applied, or null.
  const Operation* ObserveReply(const RequestKey& key, const pb::CommandResult& result, TimePoint apply_time);
  // If `batch` holds the decision of a one-round commit, returns the result of ObserveReply for it.
  std::optional<const Operation*> ObserveOneRoundCommit(ShardId shard, const WriteBatch& batch);
  void CheckInodeChange(Fid fid, const std::optional<pb::Inode>& before, const std::optional<pb::Inode>& after);
  void CheckSwap(const pb::Attributes& before, const pb::Attributes& after);
  void CheckRelease(const pb::Inode& inode);

  World& world_;
  const ClusterConfig& config_;
  History& history_;
  std::deque<ShardMirror> mirrors_;
  MapChecker maps_;
  AttributeModel attributes_;
  ContentModel contents_;
  UndeleteModel undeletes_{config_.purge_delay, contents_};
  UsageModel usage_{mirrors_};
  Function<void(const Message&)> message_listener_;
  std::map<RequestKey, uint32_t> operation_ids_;
  std::map<std::pair<const Process*, Fid>, uint32_t> writers_;
  std::map<TransactionKey, std::map<uint32_t /*part*/, ShardId>> prepared_shards_;
  std::map<ShardId, std::map<uint64_t /*term*/, TimePoint>> first_poll_response_times_;
  struct OneRoundCommit {
    RequestKey request;
    TimePoint last_intent_time;
  };
  std::map<std::tuple<ShardId, uint64_t, uint64_t>, OneRoundCommit> one_round_commits_;  // By transaction id.
  std::set<ObjectId> named_objects_;
  std::set<Fid> archived_files_;
  std::set<ObjectId> purged_objects_;
  std::map<ObjectId, Fid> object_owners_;  // The last file that named each object.
  std::set<Fid> deleted_files_;
  std::set<Fid> released_files_;
  std::set<Fid> cancelled_files_;
  int64_t begun_restore_count_ = 0;
  int64_t swap_count_ = 0;
  uint64_t compaction_count_ = 0;
  uint64_t split_count_ = 0;
  uint64_t batch_count_ = 0;
  std::map<std::pair<ShardId, std::string>, uint32_t> intent_operation_ids_;  // By the key of each intent.
  bool is_archive_damaged_ = false;
  bool was_disk_full_ = false;
  // Outdated copies that a shard on old disks has replaced by a current one.
  std::map<ObjectId, ShardId> superseded_objects_;
  std::set<ShardId> purging_shards_on_wrong_disks_;
  bool ignores_stores_ = false;
};

}  // namespace firn::sim
