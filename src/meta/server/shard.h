#pragma once

#include <memory>

#include "meta/membership/replica_host.h"
#include "meta/quota/usage_aggregator.h"
#include "meta/quota/usage_service.h"
#include "meta/recovery/undelete_marker.h"
#include "meta/server/backup_service.h"
#include "meta/server/change_log_service.h"
#include "meta/server/chunk_service.h"
#include "meta/server/class_registry_service.h"
#include "meta/server/deletion_service.h"
#include "meta/server/directory_splitter.h"
#include "meta/server/history_service.h"
#include "meta/server/inspection_service.h"
#include "meta/server/inventory_service.h"
#include "meta/server/layout_cleaner.h"
#include "meta/server/lock_service.h"
#include "meta/server/mutation_service.h"
#include "meta/server/orphan_collector.h"
#include "meta/server/parent_recorder.h"
#include "meta/server/policy_time_corrector.h"
#include "meta/server/project_propagator.h"
#include "meta/server/query_service.h"
#include "meta/server/read_service.h"
#include "meta/server/reclamation_service.h"
#include "meta/server/recovery_service.h"
#include "meta/server/session_service.h"
#include "meta/server/stage_registry.h"
#include "meta/server/stage_share_service.h"
#include "meta/server/sweep_service.h"
#include "meta/server/transaction_participant.h"

namespace firn::meta {

// Everything that exists only while this node leads a shard. Each member uses only the ones above it.
struct Leader {
  Leader(const ShardResources& resources, uint64_t term)
      : core(resources, term), history(core, resources.replica.GetPredecessorTerm()) {}

  LeaderCore core;
  HistoryService history;
  std::unique_ptr<hsm::Coordinator> coordinator = hsm::Coordinator::Create(core);
  TransactionCoordinator transactions{core};
  TransactionParticipant participant{core};
  DirectorySplitter splitter{core, transactions};
  ReleaseService releases{core, *coordinator};
  ClassResolver class_resolver{core};
  UseRecorder uses{core, class_resolver};
  TieringService tiering{core, *coordinator, releases, class_resolver};
  ReadService reads{core, tiering, uses};
  SessionService sessions{core, uses};
  LockService locks{core};
  MutationService mutations{core, transactions, releases, tiering};
  StageRegistry stage_registry{core};
  StageShareService stage_shares{core, tiering};
  PolicyTimeCorrector time_corrector{core};
  OrphanCollector orphans{core};
  LayoutCleaner layouts{core};
  ParentRecorder parents{core};
  UndeleteMarker undelete_marker{core};
  DeletionService deletions{core, undelete_marker};
  ChunkService chunks{core};
  InventoryService inventory{core};
  ReclamationService reclamations{core};
  quota::UsageService usage{core};
  quota::UsageAggregator usage_aggregator{core};
  ProjectPropagator projects{core};
  InspectionService inspection{core, *coordinator, tiering};
  QueryService queries{core, reads, *coordinator};
  ChangeLogService change_log{core};
  ClassRegistryService class_registry{core, class_resolver};
  SweepService sweeps{core, class_resolver, transactions, releases};
  BackupService backups{core};
  RecoveryService recovery{core, history};
  TaskScope request_tasks;
};

// This node's replica of one shard.
class Shard final : public HostedReplica, public raft::StateMachine {
 public:
  // Runs on the shard's reactor.
  static Task<Result<std::unique_ptr<HostedReplica>>> Start(const Environment& environment, Network& network,
                                                            ShardRouter& router, raft::Host& host,
                                                            raft::ReplicaOptions options);

  Shard(const Environment& environment, Network& network, ShardRouter& router, ShardId id,
        std::unique_ptr<KeyValueStore> store);

  // Fails with NOT_LEADER.
  Result<Leader*> GetLeader();
  raft::Replica& GetReplica() override { return *replica_; }
  bool HasBegunTerm() const override { return leader_ != nullptr; }
  bool IsHistoryConfirmed() override { return leader_ && leader_->core.CheckHistory().ok(); }
  bool IsTransferCheap() override { return leader_ && leader_->core.GetSessions().AreAllSessionsPolling(); }

  void Apply(uint64_t index, std::string_view command_bytes, WriteBatch& batch) override;
  uint64_t GetOutcomeHash() const override { return state_machine_.GetState().outcome_hash(); }
  void PublishOutcome() override;
  void Reload() override;
  std::shared_ptr<raft::CheckpointVerifier> CreateVerifier() const override;
  void StartLeading(uint64_t term) override;
  void StopLeading() override;

 private:
  struct AppliedEntry {
    uint64_t index = 0;
    pb::Command command;
    ShardStateMachine::Outcome outcome;
  };

  Status CheckFormatVersion() const;

  const Environment& environment_;
  Network& network_;
  ShardRouter& router_;
  const std::unique_ptr<KeyValueStore> store_;
  ShardStateMachine state_machine_;
  std::unique_ptr<raft::Replica> replica_;
  std::unique_ptr<Leader> leader_;
  uint64_t leading_term_ = 0;
  AppliedEntry unpublished_entry_;  // Only while leading.
};

}  // namespace firn::meta
