#include "meta/server/meta_reactor.h"

#include "cluster/change_log_methods.h"
#include "cluster/class_methods.h"
#include "cluster/map_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/query_methods.h"
#include "cluster/quota_methods.h"
#include "cluster/reclamation_methods.h"
#include "cluster/session_report.h"
#include "cluster/split_methods.h"
#include "cluster/stage_methods.h"
#include "meta/membership/map_group.h"
#include "meta/recovery/methods.h"
#include "meta/txn/methods.h"

namespace firn::meta {
namespace {

template <typename Component, typename... Components>
constexpr bool kIsOneOf = (std::is_same_v<Component, Components> || ...);

// These change nothing that a client must witness, or have a field for the position. See cluster/response_trailer.h.
template <typename Component>
constexpr bool kNeedsNoTrailer =
    kIsOneOf<Component, SessionService, ReadService, LockService, MutationService, QueryService, InspectionService,
             HistoryService, BackupService, RecoveryService>;

}  // namespace

MetaReactor::MetaReactor(const Environment& environment, size_t index, raft::Host& host)
    : environment_(environment),
      network_(*environment.reactors[index].network),
      router_(network_, environment.config),
      replicas_(environment, index, host,
                [this, &host](raft::ReplicaOptions options) {
                  if (options.group == kMapGroup) return MapGroup::Start(environment_, host, std::move(options));
                  return Shard::Start(environment_, network_, router_, host, std::move(options));
                }),
      forwarder_(network_,
                 [this](ShardId group) {
                   HostedReplica* replica = replicas_.Find(group);
                   return replica == nullptr ? 0 : replica->GetReplica().GetLeaderHint();
                 }),
      server_(network_) {
  RegisterMethods();
  RegisterMapMethods();
}

Task<Status> MetaReactor::StartShards(SharedMap map) {
  AdoptMap(network_, map);
  return replicas_.Start(std::move(map));
}

void MetaReactor::SetMap(SharedMap map) {
  AdoptMap(network_, map);
  replicas_.SetMap(std::move(map));
}

void MetaReactor::SetHealth(HealthView health) {
  // Each reactor's router would otherwise learn of a silent node by a timeout of its own.
  for (const NodeId node : health.silent_peers) router_.AvoidNode(node);
  replicas_.SetHealth(std::move(health));
}

Status MetaReactor::TransferLeadership(ShardId shard, NodeId target) {
  HostedReplica* replica = replicas_.Find(shard);
  return replica == nullptr ? pb::NOT_LEADER : replica->GetReplica().TransferLeadership(target);
}

bool MetaReactor::HasLatestMap() {
  HostedReplica* group = replicas_.Find(kMapGroup);
  return group != nullptr && group->GetReplica().HasReadLease();
}

void MetaReactor::RegisterMapMethods() {
  using Route = LeaderDispatcher<MapLeader>::Route;
  LeaderDispatcher<MapLeader> dispatcher(server_, forwarder_, [this](const CallContext& /*context*/) -> Result<Route> {
    auto* group = static_cast<MapGroup*>(replicas_.Find(kMapGroup));
    if (group == nullptr) return pb::NOT_LEADER;
    const Result<MapLeader*> leader = group->GetLeader();
    FIRN_RETURN_IF_ERROR(leader);
    return Route{*leader, &(*leader)->GetTasks()};
  });
  dispatcher.Register(methods::kHeartbeat, &MapLeader::HandleHeartbeat);
  dispatcher.Register(methods::kChangeCluster, &MapLeader::ChangeCluster);
  dispatcher.Register(methods::kChangeMaintenance, &MapLeader::ChangeMaintenance);
  dispatcher.Register(methods::kUpgradeCluster, &MapLeader::UpgradeCluster);
}

template <typename Component, typename Selector>
LeaderDispatcher<Component> MetaReactor::MakeDispatcher(Selector get_component) {
  using Route = typename LeaderDispatcher<Component>::Route;
  return {server_, forwarder_, [this, get_component](const CallContext& context) -> Result<Route> {
            auto* shard =
                context.reactor_key == kMapGroup ? nullptr : static_cast<Shard*>(replicas_.FindForRequest(context));
            if (shard == nullptr) return pb::NOT_LEADER;
            const Result<Leader*> leader = shard->GetLeader();
            if (!leader.ok()) return leader.status();
            (*leader)->splitter.RecordRequest(context.queue_time);
            // These work while the shard does not serve, and check the history themselves where they must.
            if constexpr (!std::is_same_v<Component, HistoryService> && !std::is_same_v<Component, InspectionService> &&
                          !std::is_same_v<Component, RecoveryService>) {
              if ((*leader)->history.IsWaitingForClients()) {
                return Status(pb::UNAVAILABLE,
                              fmt::format("shard {} waits for its clients to confirm its history", context.reactor_key),
                              ShardRouter::kColdStartEnding);
              }
              FIRN_RETURN_IF_ERROR((*leader)->core.CheckHistory());
            }
            Route route{&std::invoke(get_component, **leader), &(*leader)->request_tasks};
            route.leader = &(*leader)->core;
            // A cold start must hear of the witnesses whatever the store holds.
            if constexpr (!std::is_same_v<Component, HistoryService>)
              route.read_confirmer = &(*leader)->core.GetReadConfirmer();
            route.is_user_read = kIsOneOf<Component, ReadService, QueryService>;
            if (!kNeedsNoTrailer<Component> && context.role == kClientRole &&
                GetFeatureLevel(router_.GetMap()) >= kFormat5Level)
              route.witnessed_state = &(*leader)->core.GetState();
            return route;
          }};
}

void MetaReactor::RegisterMethods() {
  auto sessions = MakeDispatcher<SessionService>(&Leader::sessions);
  sessions.Register(methods::kOpenSession, &SessionService::Open);
  sessions.Register(methods::kCloseSession, &SessionService::Close);
  sessions.Register(methods::kPoll, &SessionService::Poll);
  sessions.Register(methods::kWaitForTruncation, &SessionService::WaitForTruncation);

  auto reads = MakeDispatcher<ReadService>(&Leader::reads);
  reads.Register(methods::kLookup, &ReadService::Lookup);
  reads.Register(methods::kGetInode, &ReadService::GetInode);
  reads.Register(methods::kReadDirectory, &ReadService::ReadDirectory);

  auto deletions = MakeDispatcher<DeletionService>(&Leader::deletions);
  deletions.RegisterQuery(methods::kListDeleted, &DeletionService::ListDeleted);
  deletions.Register(methods::kFlushUndeleteMarks, &DeletionService::FlushUndeleteMarks);

  MakeDispatcher<LockService>(&Leader::locks).Register(methods::kTestLock, &LockService::Test);
  MakeDispatcher<MutationService>(&Leader::mutations).Register(methods::kMutate, &MutationService::Mutate);
  MakeDispatcher<RemovalPrecheck>([](Leader& leader) -> RemovalPrecheck& {
    return leader.mutations.GetRemovals();
  }).Register(methods::kCheckRemoval, &RemovalPrecheck::CheckRemoval);
  MakeDispatcher<TransactionCoordinator>(&Leader::transactions)
      .Register(methods::kResolve, &TransactionCoordinator::Resolve);

  MakeDispatcher<ParentRecorder>(&Leader::parents).Register(methods::kRecordParents, &ParentRecorder::RecordParents);

  auto participant = MakeDispatcher<TransactionParticipant>(&Leader::participant);
  participant.Register(methods::kPrepare, &TransactionParticipant::Prepare);
  participant.Register(methods::kGetParent, &TransactionParticipant::GetParent);
  participant.Register(methods::kFindIntent, &TransactionParticipant::FindIntent);
  participant.Register(methods::kFinishIntent, &TransactionParticipant::Finish);

  auto splitter = MakeDispatcher<DirectorySplitter>(&Leader::splitter);
  splitter.Register(methods::kSplitDirectory, &DirectorySplitter::Split);
  splitter.Register(methods::kReportOwnerChange, &DirectorySplitter::ReportOwnerChange);

  auto chunks = MakeDispatcher<ChunkService>(&Leader::chunks);
  chunks.Register(methods::kListChunks, &ChunkService::ListChunks);
  chunks.Register(methods::kReadChunkEvents, &ChunkService::ReadEvents);
  chunks.Register(methods::kCheckChunks, &ChunkService::CheckChunks);

  auto inventory = MakeDispatcher<InventoryService>(&Leader::inventory);
  inventory.Register(methods::kListGroupChunks, &InventoryService::ListChunks);
  inventory.Register(methods::kListDigests, &InventoryService::ListDigests);

  auto reclamations = MakeDispatcher<ReclamationService>(&Leader::reclamations);
  reclamations.Register(methods::kClaimReclamations, &ReclamationService::ClaimFiles);
  reclamations.Register(methods::kRelocateExtents, &ReclamationService::RelocateExtents);

  auto history = MakeDispatcher<HistoryService>(&Leader::history);
  history.Register(methods::kFollowHistory, &HistoryService::Follow);
  history.Register(methods::kReportPosition, &HistoryService::ReportPosition);
  history.Register(methods::kReportSession, &HistoryService::ReportSession);

  auto backups = MakeDispatcher<BackupService>(&Leader::backups);
  backups.Register(methods::kPrepareSnapshot, &BackupService::PrepareSnapshot);
  backups.Register(methods::kTakeSnapshot, &BackupService::TakeSnapshot);
  backups.Register(methods::kReadSnapshot, &BackupService::ReadSnapshot);
  backups.Register(methods::kDropSnapshot, &BackupService::DropSnapshot);

  auto recovery = MakeDispatcher<RecoveryService>(&Leader::recovery);
  recovery.Register(methods::kGetRecoveryStatus, &RecoveryService::GetRecoveryStatus);
  recovery.Register(methods::kRecover, &RecoveryService::Recover);
  recovery.Register(methods::kSelectObjects, &RecoveryService::SelectObjects);
  recovery.Register(methods::kVerifyFiles, &RecoveryService::VerifyFiles);
  recovery.Register(methods::kListFindings, &RecoveryService::ListFindings);
  recovery.Register(methods::kFindRecoveredNames, &RecoveryService::FindNames);
  recovery.Register(methods::kDescribeDirectories, &RecoveryService::DescribeDirectories);

  auto inspection = MakeDispatcher<InspectionService>(&Leader::inspection);
  inspection.Register(methods::kGetShardStatus, &InspectionService::GetShardStatus);
  inspection.Register(methods::kListClients, &InspectionService::ListClients);
  inspection.Register(methods::kScanShard, &InspectionService::ScanShard);
  inspection.Register(methods::kGetLayout, &InspectionService::GetLayout);
  MakeDispatcher<QueryService>(&Leader::queries).RegisterQuery(methods::kRunQuery, &QueryService::RunQuery);

  auto change_log = MakeDispatcher<ChangeLogService>(&Leader::change_log);
  change_log.Register(methods::kChangeConsumers, &ChangeLogService::ChangeConsumers);
  change_log.Register(methods::kConfigureChangeLog, &ChangeLogService::Configure);
  change_log.RegisterQuery(methods::kReadChanges, &ChangeLogService::ReadChanges);
  change_log.Register(methods::kFindPastNames, &ChangeLogService::FindPastNames);

  auto classes = MakeDispatcher<ClassRegistryService>(&Leader::class_registry);
  classes.Register(methods::kUpdateClasses, &ClassRegistryService::UpdateClasses);
  classes.Register(methods::kCopyClasses, &ClassRegistryService::CopyClasses);
  MakeDispatcher<ClassResolver>(&Leader::class_resolver)
      .Register(methods::kReadAncestors, &ClassResolver::ReadAncestors);
  MakeDispatcher<UseRecorder>(&Leader::uses).Register(methods::kRecordUses, &UseRecorder::RecordUses);
  MakeDispatcher<SweepService>(&Leader::sweeps).Register(methods::kSweep, &SweepService::Sweep);

  auto usage = MakeDispatcher<quota::UsageService>(&Leader::usage);
  usage.RegisterQuery(methods::kListUsage, &quota::UsageService::ListUsage);
  usage.Register(methods::kCheckQuotas, &quota::UsageService::CheckQuotas);
  MakeDispatcher<ProjectPropagator>(&Leader::projects)
      .Register(methods::kInheritProject, &ProjectPropagator::InheritProject);
  auto aggregator = MakeDispatcher<quota::UsageAggregator>(&Leader::usage_aggregator);
  aggregator.Register(methods::kExchangeUsage, &quota::UsageAggregator::Exchange);
  aggregator.Register(methods::kWaitForQuotas, &quota::UsageAggregator::WaitForQuotas);

  auto registry = MakeDispatcher<StageRegistry>(&Leader::stage_registry);
  registry.Register(methods::kBeginStage, &StageRegistry::BeginStage);
  registry.Register(methods::kRenewStage, &StageRegistry::RenewStage);
  registry.Register(methods::kCommitStage, &StageRegistry::CommitStage);
  registry.Register(methods::kEndStage, &StageRegistry::EndStage);
  registry.Register(methods::kListStages, &StageRegistry::ListStages);
  registry.Register(methods::kGetStagePhases, &StageRegistry::GetStagePhases);
  auto shares = MakeDispatcher<StageShareService>(&Leader::stage_shares);
  shares.Register(methods::kAddStageFiles, &StageShareService::AddFiles);
  shares.Register(methods::kGetStageShares, &StageShareService::GetShares);
  shares.Register(methods::kSyncStageShare, &StageShareService::SyncShare);

  auto coordinator =
      MakeDispatcher<hsm::Coordinator>([](Leader& leader) -> hsm::Coordinator& { return *leader.coordinator; });
  hsm::RegisterMethods(coordinator);
}

}  // namespace firn::meta
