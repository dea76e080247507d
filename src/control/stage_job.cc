#include "control/stage_job.h"

#include "cluster/stage_methods.h"
#include "common/permissions.h"
#include "control/regular_file_operation.h"
#include "control/stage_creator.h"
#include "control/stage_requests.h"

namespace firn {
namespace {

void AddStatusEvent(pb::StageStatus status, JobOutput& output) {
  pb::JobEvent event;
  *event.mutable_stage() = std::move(status);
  output.AddEvent(event);
}

Task<Status> ReportWhenFinished(ShardRouter& router, pb::StageRecord record, JobOutput& output) {
  Result<pb::StageStatus> status = co_await WaitForStage(router, std::move(record), output.GetProgress());
  if (status.code() == pb::NOT_FOUND) co_return Status(pb::CANCELED, "The request was released or has expired");
  FIRN_CO_RETURN_IF_ERROR(status);
  AddStatusEvent(*std::move(status), output);
  co_return Status();
}

// The walk only collects the files, so one that fails or is interrupted leaves nothing on the shards.
class StageOperation : public RegularFileOperation {
 public:
  explicit StageOperation(JobContext& context)
      : RegularFileOperation(context),
        creator_(context.client.GetRouter(), context.cleanup_tasks, context.output.GetProgress()) {}

  Client::Listing GetListing() const override { return Client::Listing::kAttributes; }

  Task<bool> VisitFiles(Fid parent, std::vector<WalkEntry> files) override {
    JobContext& context = GetContext();
    KeepRegularFiles(files);
    for (WalkEntry& file : files) {
      const pb::Attributes& attributes = file.entry.attributes;
      if (attributes.link_count() == 0 || is_over_limit_) continue;
      if (!context.caller.HasAccess(attributes, kReadAccess)) {
        context.output.AddError(file.path, pb::ACCESS_DENIED);
      } else if (creator_.AddFile(attributes, parent, std::move(file.entry.name))) {
        context.output.AddDoneCount(1);
      } else {
        is_over_limit_ = true;
        context.output.AddError(
            {.target_index = file.path.target_index}, pb::FILE_TOO_LARGE,
            fmt::format("A staging request can have at most {} files", StageCreator::kMaxFileCount));
      }
    }
    co_return true;
  }

  void EndTargets() override { tasks_.Spawn(CreateAndReport()); }
  bool HasBackgroundWork() const override { return tasks_.GetTaskCount() > 0; }

 private:
  Task<> CreateAndReport() {
    const Status status = co_await CreateRequest();
    if (!status.ok()) GetContext().output.AddError({}, status.code(), status.message());
    GetContext().output.GetReaderNotifier().NotifyAll();
  }

  Task<Status> CreateRequest() {
    JobContext& context = GetContext();
    ShardRouter& router = context.client.GetRouter();
    FIRN_CO_RETURN_IF_ERROR(co_await CheckStagingLevel(router));
    const Result<pb::StageRecord> record =
        co_await creator_.CreateRequest(context.caller.GetCredentials(), context.options.stage());
    FIRN_CO_RETURN_IF_ERROR(record);
    if (context.options.wait()) FIRN_CO_RETURN_IF_ERROR(co_await ReportWhenFinished(router, *record, context.output));
    creator_.KeepRequest();
    co_return Status();
  }

  StageCreator creator_;
  bool is_over_limit_ = false;
  TaskScope tasks_;
};

Task<Status> ListStages(ShardRouter& router, pb::StageFilter filter, JobOutput& output) {
  pb::ListStagesRequest request;
  *request.mutable_filter() = std::move(filter);
  do {
    co_await output.WaitForSpace();
    const Result<pb::ListStagesResponse> page =
        co_await router.Call(kStageRegistryShard, methods::kListStages, request, GetNow() + kRequestTimeout);
    FIRN_CO_RETURN_IF_ERROR(page);
    Result<std::vector<pb::StageStatus>> statuses =
        co_await GetStageStatuses(router, {page->records().begin(), page->records().end()});
    FIRN_CO_RETURN_IF_ERROR(statuses);
    for (pb::StageStatus& status : *statuses) AddStatusEvent(std::move(status), output);
    request.set_cursor(page->cursor());
  } while (!request.cursor().empty());
  co_return Status();
}

// Without a uid, the superuser's own request goes before those of other users.
Task<Result<pb::StageRecord>> FindPreferredStage(ShardRouter& router, uint32_t caller_uid, pb::StageFilter filter) {
  pb::StageFilter own_filter = filter;
  if (!filter.has_uid()) own_filter.set_uid(caller_uid);
  Result<pb::StageRecord> record = co_await FindStage(router, std::move(own_filter));
  if (record.code() != pb::NOT_FOUND || filter.has_uid()) co_return record;
  co_return co_await FindStage(router, std::move(filter));
}

Task<Status> RunVerb(ShardRouter& router, pb::Credentials caller, pb::StageJobOptions options, JobOutput& output) {
  pb::StageFilter& filter = *options.mutable_filter();
  if (!IsSuperuser(caller)) {
    if (filter.has_uid() && filter.uid() != caller.uid())
      co_return Status(pb::NOT_PERMITTED, "Only root may name the staging requests of another user");
    filter.set_uid(caller.uid());
  }
  FIRN_CO_RETURN_IF_ERROR(co_await CheckStagingLevel(router));
  if (options.verb() == pb::StageJobOptions::LIST) co_return co_await ListStages(router, filter, output);
  if (!filter.has_name()) co_return pb::INVALID_ARGUMENT;
  const Result<pb::StageRecord> record = co_await FindPreferredStage(router, caller.uid(), filter);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (options.verb() == pb::StageJobOptions::RELEASE) co_return co_await ReleaseStage(router, *record);
  if (!record->is_committed()) co_return Status(pb::UNAVAILABLE, "The staging request is still being created");
  if (options.verb() == pb::StageJobOptions::WAIT) co_return co_await ReportWhenFinished(router, *record, output);
  Result<std::vector<pb::StageStatus>> statuses = co_await GetStageStatuses(router, std::vector(1, *record));
  FIRN_CO_RETURN_IF_ERROR(statuses);
  if (statuses->empty()) co_return pb::NOT_FOUND;
  AddStatusEvent(std::move(statuses->front()), output);
  co_return Status();
}

}  // namespace

std::unique_ptr<FileOperation> CreateStageOperation(JobContext& context) {
  return std::make_unique<StageOperation>(context);
}

Task<> RunStageJob(ShardRouter& router, pb::Credentials caller, pb::StageJobOptions options, JobOutput& output) {
  const Status status = co_await RunVerb(router, std::move(caller), std::move(options), output);
  if (status.ok()) co_return;
  output.AddError({}, status.code(), status.code() == pb::NOT_FOUND ? "No such staging request" : status.message());
}

}  // namespace firn
