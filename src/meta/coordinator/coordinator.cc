#include "meta/coordinator/coordinator.h"

#include "cluster/hsm_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "meta/coordinator/claim_service.h"
#include "meta/coordinator/file_status.h"
#include "meta/coordinator/imported_line_service.h"
#include "meta/coordinator/object_descriptions.h"
#include "meta/coordinator/object_service.h"
#include "meta/coordinator/purger.h"
#include "meta/coordinator/restore_suspender.h"
#include "meta/coordinator/scheduler_service.h"
#include "meta/coordinator/space_allocator.h"

namespace firn::meta::hsm {
namespace {

std::vector<Fid> ListFids(const pb::Hsm& request) {
  std::vector<Fid> fids;
  for (const pb::HsmFile& file : request.files()) fids.push_back(file.fid());
  return fids;
}

// Owns the coordinator's services and passes each request to the one that answers it.
class ShardCoordinator final : public Coordinator {
 public:
  explicit ShardCoordinator(LeaderContext& context)
      : context_(context),
        space_(context.GetConfig(), GetNow()),
        archive_(ArchiveClient::Create(context.GetNetwork(), context.GetConfig())),
        claims_(context),
        objects_(context, *archive_),
        purger_(context, *archive_) {
    if (context.GetState().shard() == kSchedulerShard)
      scheduler_.emplace(context.GetConfig(), context.GetRouter().GetMapClient(), *archive_, context.GetTerm());
  }

  void HandleEffects(const Effects& effects) override {
    for (Fid fid : effects.changed_actions) claims_.RefreshAction(fid);
  }

  Task<std::vector<pb::ReleaseCheck>> ConfirmArchiveCopies(const pb::Hsm& request) override {
    return objects_.ConfirmCopies(ListFids(request), kArchiveCopyCount);
  }
  Task<std::vector<pb::ReleaseCheck>> ConfirmAnyArchiveCopy(const pb::Hsm& request) override {
    return objects_.ConfirmAnyCopy(ListFids(request));
  }

  void ReportStatus(pb::ShardStatus& status) override {
    ReportOldestWait(context_.GetState(), claims_.index(), status);
    if (scheduler_) scheduler_->ReportMovers(status);
  }

  ActionIndex& GetActionIndex() override { return claims_.index(); }
  size_t AdmitRestores(size_t max_count, pb::Overtaking overtaking) override {
    return claims_.AdmitRestores(max_count, overtaking);
  }
  Task<> UpdateSuspendedRestores(bool is_space_short) override { return suspender_.RunRound(is_space_short); }
  const std::set<NodeId>& GetSilentArchiveNodes() const override { return objects_.GetSilentNodes(); }

  auto Handle(NodeId, pb::GetHsmStatusRequest& request) { return GetHsmStatus(context_, claims_.index(), request); }
  auto Handle(NodeId mover, pb::ClaimRestoresRequest& request) { return claims_.ClaimRestores(mover, request); }
  auto Handle(NodeId mover, pb::ClaimArchivesRequest& request) { return claims_.ClaimArchives(mover, request); }
  auto Handle(NodeId, pb::AttemptList& request) { return claims_.Renew(request); }
  auto Handle(NodeId, pb::CompletionList& request) { return claims_.Complete(std::move(request)); }
  auto Handle(NodeId, pb::GetClaimedLayoutRequest& request) { return claims_.GetClaimedLayout(request); }
  auto Handle(NodeId, pb::WaitActionsRequest& request) { return claims_.waiters().Wait(request); }
  auto Handle(NodeId, pb::ListObjectsRequest& request) { return objects_.ListObjects(request); }
  auto Handle(NodeId, pb::CheckObjectsRequest& request) { return objects_.CheckObjects(request); }
  auto Handle(NodeId node, pb::RelocateObjectsRequest& request) { return objects_.RelocateObjects(node, request); }
  auto Handle(NodeId, pb::DescribeObjectsRequest& request) { return DescribeObjects(context_, request); }
  auto Handle(NodeId, pb::SearchDirectoryRequest& request) { return SearchDirectory(context_, request); }
  auto Handle(NodeId, pb::ReportLostChunksRequest& request) { return objects_.ReportLostChunks(request); }
  LeaderContext& GetContext() { return context_; }

  Task<Result<pb::ListActionsResponse>> Handle(NodeId, pb::ListActionsRequest& request) {
    if (!claims_.IsIndexComplete()) co_return Status(pb::UNAVAILABLE, "the leader is still loading its queue");
    co_return co_await ListActions(context_, claims_.index(), request);
  }

  Task<Result<pb::PollAssignmentsResponse>> Handle(NodeId mover, pb::PollAssignmentsRequest& request) {
    FIRN_CO_RETURN_IF_ERROR(CheckScheduler());
    co_return co_await scheduler_->PollAssignments(mover, request);
  }

  Task<Result<pb::Empty>> Handle(NodeId, pb::DemandReport& request) {
    FIRN_CO_RETURN_IF_ERROR(CheckScheduler());
    scheduler_->HandleReport(std::move(request));
    co_return pb::Empty();
  }

  Task<Result<pb::SpaceDirective>> Handle(NodeId, pb::SpaceReport& request) {
    FIRN_CO_RETURN_IF_ERROR(CheckScheduler());
    Result<pb::SpaceDirective> directive =
        space_.HandleReport(std::move(request), GetShardCount(context_.GetRouter().GetMap()), GetNow());
    if (directive.ok() && directive->is_reclaiming()) directive->set_is_archive_stalled(scheduler_->IsArchiveStalled());
    if (directive.ok()) space_.SetArchiveStalled(directive->is_archive_stalled());
    co_return directive;
  }

  Task<Result<pb::Empty>> Handle(NodeId, pb::CapacityReport& request) {
    FIRN_CO_RETURN_IF_ERROR(CheckScheduler());
    space_.HandleCapacityReport(request, GetNow());
    co_return pb::Empty();
  }

 private:
  Status CheckScheduler() const {
    if (scheduler_) return {};
    return {pb::INVALID_ARGUMENT, fmt::format("only shard {} runs the scheduler", kSchedulerShard)};
  }

  LeaderContext& context_;
  SpaceAllocator space_;  // Used only on kSchedulerShard.
  std::unique_ptr<ArchiveClient> archive_;
  ClaimService claims_;
  ObjectService objects_;
  RestoreSuspender suspender_{claims_.index(), objects_, claims_.GetRecalls()};
  Purger purger_;
  std::optional<SchedulerService> scheduler_;
};

}  // namespace

std::unique_ptr<Coordinator> Coordinator::Create(LeaderContext& context) {
  return std::make_unique<ShardCoordinator>(context);
}

void RegisterMethods(LeaderDispatcher<Coordinator>& dispatcher) {
  const auto handler = [](Coordinator& coordinator, const CallContext& context, auto& request) {
    return static_cast<ShardCoordinator&>(coordinator).Handle(context.node, request);
  };
  const auto register_methods = [&](auto... method) { (dispatcher.Register(method, handler), ...); };
  register_methods(methods::kClaimRestores, methods::kClaimArchives, methods::kRenew, methods::kComplete,
                   methods::kGetClaimedLayout, methods::kPollAssignments, methods::kReportDemand, methods::kWaitActions,
                   methods::kListObjects, methods::kCheckObjects, methods::kRelocateObjects, methods::kReportLostChunks,
                   methods::kReportSpace, methods::kReportCapacity, methods::kDescribeObjects,
                   methods::kSearchDirectory);
  dispatcher.RegisterQuery(methods::kGetHsmStatus, handler);
  dispatcher.RegisterQuery(methods::kListActions, handler);
  // These two have the same type of request.
  dispatcher.Register(methods::kFindImportedLines, [](Coordinator& coordinator, const CallContext&, auto& request) {
    return FindImportedLines(static_cast<ShardCoordinator&>(coordinator).GetContext(), request);
  });
  dispatcher.Register(methods::kRecordImportedLines, [](Coordinator& coordinator, const CallContext&, auto& request) {
    return RecordImportedLines(static_cast<ShardCoordinator&>(coordinator).GetContext(), request);
  });
}

}  // namespace firn::meta::hsm
