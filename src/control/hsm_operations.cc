#include <sys/stat.h>

#include <deque>
#include <map>

#include "cluster/hsm_methods.h"
#include "cluster/shard_router.h"
#include "common/permissions.h"
#include "control/pin_budget.h"
#include "control/regular_file_operation.h"
#include "io/task_scope.h"

namespace firn {
namespace {

// The walk pauses while this many actions of the job have not ended. Each takes about 100 bytes.
constexpr size_t kMaxUnfinishedActionCount = 1 << 20;
// The oldest actions are watched, and the rest wait in a queue. This bounds the load of the polls on the shards.
constexpr size_t kMaxWatchedActionCount = 8192;

std::string DescribeRefusingFlag(pb::HsmVerb verb) {
  if (verb == pb::HSM_CHANGE_FLAGS) return "Only root may clear a flag that root has set";
  return fmt::format("The file has the flag {}", verb == pb::HSM_ARCHIVE ? "noarchive" : "norelease");
}

class StateOperation : public RegularFileOperation {
 public:
  using RegularFileOperation::RegularFileOperation;

  Client::Listing GetListing() const override { return Client::Listing::kAttributes; }

  Task<bool> VisitFiles(Fid /*parent*/, std::vector<WalkEntry> files) override {
    KeepRegularFiles(files);
    std::map<ShardId, std::vector<WalkEntry>> files_by_shard;
    for (WalkEntry& file : files) {
      // A file that was unlinked after the listing still has attributes while it is open, but no archive copy.
      const bool is_unlinked = file.entry.type == S_IFREG && file.entry.attributes.link_count() == 0;
      if (file.entry.attributes.fid() != 0 && !is_unlinked)
        files_by_shard[GetShard(file.entry.fid)].push_back(std::move(file));
    }
    for (auto& [shard, shard_files] : files_by_shard) co_await ReportStates(shard, std::move(shard_files));
    co_return true;
  }

 private:
  Task<> ReportStates(ShardId shard, std::vector<WalkEntry> files) {
    JobContext& context = GetContext();
    pb::GetHsmStatusRequest request;
    const bool is_dry_run = context.options.has_restore_dry_run();
    request.set_include_objects(is_dry_run);
    for (const WalkEntry& file : files) request.add_fids(file.entry.fid);
    Result<pb::GetHsmStatusResponse> response =
        co_await context.client.GetRouter().Call(shard, methods::kGetHsmStatus, request, GetNow() + kRequestTimeout);
    if (response.ok() && response->files_size() != request.fids_size()) response = pb::IO_ERROR;
    const bool has_pins = is_dry_run && context.options.hsm_parameters().pin_duration_ms() != 0;
    if (has_pins && !pins_) {
      Result<PinBudget> budget =
          co_await PinBudget::Fetch(context.client.GetRouter(), context.caller.GetLoadedCredentials());
      if (!budget.ok()) response = budget.status();
      if (budget.ok() && !pins_) pins_ = *std::move(budget);
    }
    for (int index = 0; index < request.fids_size(); ++index) {
      WalkEntry& file = files[index];
      if (!response.ok()) {
        context.output.AddError(file.path, response.code());
        continue;
      }
      if (is_dry_run && !context.caller.HasAccess(file.entry.attributes, kReadAccess)) {
        context.output.AddError(file.path, pb::ACCESS_DENIED);
        continue;
      }
      if (has_pins && !pins_->AddPin(file.entry.attributes.uid(), response->files(index))) {
        context.output.AddError(file.path, pb::PIN_LIMIT_EXCEEDED);
        continue;
      }
      pb::FileEvent event;
      *event.mutable_state() = std::move(file.entry.attributes);
      *event.mutable_hsm_status() = std::move(*response->mutable_files(index));
      event.mutable_hsm_status()->clear_name_hint();  // It can be a link in a directory that the caller may not list.
      context.output.AddFileEvent(file.path, std::move(event));
      context.output.AddDoneCount(1);
    }
  }

  std::optional<PinBudget> pins_;
};

class HsmOperation : public RegularFileOperation {
 public:
  using RegularFileOperation::RegularFileOperation;

  Task<bool> VisitFiles(Fid parent, std::vector<WalkEntry> files) override {
    JobContext& context = GetContext();
    KeepRegularFiles(files);
    if (files.empty()) co_return true;
    while (unwatched_actions_.size() >= kMaxUnfinishedActionCount) co_await action_dequeued_.Wait();

    std::vector<pb::HsmFile> requests(files.size(), context.options.hsm_parameters());
    for (size_t index = 0; index < files.size(); ++index) {
      requests[index].set_fid(files[index].entry.fid);
      if (context.options.hsm() != pb::HSM_ARCHIVE && context.options.hsm() != pb::HSM_RESTORE) continue;
      requests[index].set_parent(parent);
      requests[index].set_name(files[index].entry.name);
    }
    const std::vector<pb::ItemResult> results =
        co_await context.client.RequestHsm(context.caller, context.options.hsm(), std::move(requests));

    for (size_t index = 0; index < files.size(); ++index) {
      const pb::ItemResult& result = results[index];
      if (result.error() != pb::OK || result.action_id() == 0 || !context.options.wait()) {
        FinishFile(files[index].path, result.error());
        continue;
      }
      unwatched_actions_.push_back({std::move(files[index].path), files[index].entry.fid, result.action_id()});
      if (watchers_.GetTaskCount() < kMaxWatchedActionCount) watchers_.Spawn(WatchActions());
    }
    co_return true;
  }

  bool HasBackgroundWork() const override { return watchers_.GetTaskCount() > 0; }

 private:
  struct Action {
    TargetPath path;
    Fid fid;
    uint64_t id;
  };

  Task<> WatchActions() {
    while (!unwatched_actions_.empty()) {
      const Action action = std::move(unwatched_actions_.front());
      unwatched_actions_.pop_front();
      action_dequeued_.NotifyAll();
      const Status outcome = co_await GetContext().client.WaitForAction(action.fid, action.id);
      co_await GetContext().output.WaitForSpace();
      FinishFile(action.path, outcome);
    }
    if (watchers_.GetTaskCount() == 1) GetContext().output.GetReaderNotifier().NotifyAll();
  }

  void FinishFile(const TargetPath& path, const Status& outcome) {
    JobOutput& output = GetContext().output;
    const pb::HsmVerb verb = GetContext().options.hsm();
    if (HasVanished(outcome.code())) {
      output.GetProgress().set_cancelled_count(output.GetProgress().cancelled_count() + 1);
    } else if (outcome.code() == pb::NOT_PERMITTED) {
      output.AddError(path, outcome.code(), DescribeRefusingFlag(verb));
      return;
    } else if (outcome.code() == pb::UNAVAILABLE && verb == pb::HSM_RELEASE) {
      output.AddError(path, outcome.code(),
                      "Resource temporarily unavailable: an archive copy cannot be confirmed or is being rebuilt, or "
                      "the shard or a mount that may have the file open does not answer; see `firn status`");
      return;
    } else if (!outcome.ok()) {
      output.AddError(path, outcome.code(), outcome.message());
      return;
    }
    output.AddDoneCount(1);
  }

  std::deque<Action> unwatched_actions_;
  Notifier action_dequeued_;
  TaskScope watchers_;
};

}  // namespace

std::unique_ptr<FileOperation> CreateHsmOperation(JobContext& context) {
  return std::make_unique<HsmOperation>(context);
}

std::unique_ptr<FileOperation> CreateStateOperation(JobContext& context) {
  return std::make_unique<StateOperation>(context);
}

}  // namespace firn
