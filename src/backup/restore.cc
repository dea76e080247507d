#include "backup/restore.h"

#include <algorithm>

#include <fmt/format.h>

#include "admin/empty_groups.h"
#include "backup/create.h"
#include "backup/reconcile.h"
#include "cluster/meta_methods.h"
#include "common/coding.h"
#include "meta/recovery/methods.h"
#include "meta/state/record_counts.h"
#include "meta/state/record_page.h"
#include "meta/state/shard_state.h"
#include "runtime/worker_pool.h"

namespace firn::backup {
namespace {

using Phase = pb::RecoveryState;

// One log entry, which a replica applies in about 20 ms.
constexpr uint64_t kRecordsPerBatch = 16'384;
constexpr size_t kMaxPagesPerBatch = 16;

pb::RecordCounts CountRecords(const pb::RecoveryCommand::LoadPages& load) {
  pb::RecordCounts counts;
  for (const std::string& compressed : load.pages()) {
    meta::ForEachPageRecord(*meta::DecompressPage(compressed), [&](std::string_view key, std::string_view value) {
      meta::CountRecord(key, value, counts);
    });
  }
  return counts;
}

class Restorer {
 public:
  Restorer(Context& context, std::shared_ptr<const BackupDirectory> directory, Report& report)
      : context_(context), directory_(std::move(directory)), report_(report) {}

  Task<Status> Run(std::optional<uint64_t> number) {
    FIRN_CO_RETURN_IF_ERROR(LoadManifest(number));
    FIRN_CO_RETURN_IF_ERROR(co_await VerifyBackup());
    FIRN_CO_RETURN_IF_ERROR(co_await RestartEmptyGroups(context_.GetNetwork(), context_.GetConfig()));
    FIRN_CO_RETURN_IF_ERROR(co_await context_.FetchLatestMap());
    FIRN_CO_RETURN_IF_ERROR(co_await CheckShards());
    report_.AddBackup(number_, manifest_.time());
    // No shard finishes before all have been reconciled.
    if (!is_finishing_) {
      FIRN_CO_RETURN_IF_ERROR(co_await RunForEachShard(&Restorer::BeginRecovery));
      context_.BeginStep("loading the backup", record_count_);
      FIRN_CO_RETURN_IF_ERROR(co_await RunForEachShard(&Restorer::LoadPages));
      FIRN_CO_RETURN_IF_ERROR(co_await AdoptCopies(context_, states_, report_));
      FIRN_CO_RETURN_IF_ERROR(co_await VerifyFiles(context_, inode_count_, report_));
      FIRN_CO_RETURN_IF_ERROR(co_await ResolveFindings(context_, report_));
    }
    FIRN_CO_RETURN_IF_ERROR(report_.Finish());
    FIRN_CO_RETURN_IF_ERROR(co_await RunForEachShard(&Restorer::FinishRecovery));
    co_return co_await RunForEachShard(&Restorer::WaitUntilServing);
  }

 private:
  Task<Status> RunForEachShard(Task<Status> (Restorer::*step)(ShardId)) {
    return context_.RunForEachShard([this, step](ShardId shard) { return (this->*step)(shard); });
  }

  // Empty for a shard that was added after the backup.
  const pb::ShardBackup& GetShardBackup(ShardId shard) const {
    const int index = static_cast<int>(shard) - 1;
    return index < manifest_.shards_size() ? manifest_.shards(index) : pb::ShardBackup::default_instance();
  }

  Status LoadManifest(std::optional<uint64_t> number) {
    if (directory_->IsEmpty() && !number) return {};
    const std::vector<uint64_t>& numbers = directory_->GetNumbers();
    if (number ? std::ranges::count(numbers, *number) == 0 : numbers.empty()) {
      return {pb::CORRUPTED,
              fmt::format("{} has no complete backup{}. To restore from the volumes alone, give an empty directory",
                          directory_->GetPath().native(), number ? fmt::format(" {}", *number) : "")};
    }
    number_ = number.value_or(numbers.back());
    Result<pb::BackupManifest> manifest = directory_->ReadManifest(number_);
    if (!manifest.ok()) return DescribeRefusal(manifest.status());
    manifest_ = *std::move(manifest);
    for (pb::ShardBackup& shard : *manifest_.mutable_shards()) {
      const auto header = ParseStored<pb::ShardHeader>(shard.header());
      if (header.format_version() != meta::kShardFormatVersion) {
        return {pb::NOT_SUPPORTED,
                fmt::format("backup {} has shards of format version {}; this program reads version {}", number_,
                            header.format_version(), meta::kShardFormatVersion)};
      }
      inode_count_ += header.counters().files() + header.counters().directories();
      for (const pb::BackupPage& page : shard.pages()) record_count_ += page.record_count();
      // A leader that is elected during the load follows the queues, which have upper-case tables, to their inodes.
      std::ranges::sort(*shard.mutable_pages(), {}, [](const pb::BackupPage& page) {
        return std::pair(-page.last_key().front(), std::string_view(page.last_key()));
      });
    }
    return CheckClusterId(context_, *directory_, manifest_);
  }

  Status DescribeRefusal(const Status& damage) const {
    return {damage.code(),
            fmt::format("backup {} is refused, because {}. Choose another with --number; the directory has {}", number_,
                        damage.message(), fmt::join(directory_->GetNumbers(), ", "))};
  }

  Task<Status> FetchStatus(ShardId shard, pb::RecoveryStatus& status) {
    const Result<pb::RecoveryStatus> response = co_await context_.CallShard(shard, methods::kGetRecoveryStatus, {});
    if (response.ok()) status = *response;
    co_return response.status();
  }

  Task<Status> CheckShards() {
    if (std::cmp_greater(manifest_.shards_size(), context_.GetShardCount())) {
      co_return Status(pb::NOT_PERMITTED,
                       fmt::format("the backup has {} shards and the cluster {}; run `firn shard add` first",
                                   manifest_.shards_size(), context_.GetShardCount()));
    }
    std::map<ShardId, pb::RecoveryStatus> statuses;
    FIRN_CO_RETURN_IF_ERROR(
        co_await context_.RunForEachShard([&](ShardId shard) { return FetchStatus(shard, statuses[shard]); }));
    const auto count_phase = [&](Phase::Phase phase) {
      return std::ranges::count_if(statuses, [&](const auto& entry) {
        return entry.second.state().phase() == phase && entry.second.state().backup_id() == manifest_.backup_id();
      });
    };
    is_finishing_ = count_phase(Phase::FINISHED) > 0 && count_phase(Phase::RECONCILING) > 0 &&
                    count_phase(Phase::FINISHED) + count_phase(Phase::RECONCILING) == std::ssize(statuses);
    for (const auto& [shard, status] : statuses) {
      states_[shard] = status.state();
      const bool has_begun = status.state().phase() == Phase::LOADING || status.state().phase() == Phase::RECONCILING;
      if (is_finishing_ || status.is_empty() || (has_begun && status.state().backup_id() == manifest_.backup_id()))
        continue;
      co_return Status(
          pb::NOT_PERMITTED,
          fmt::format("shard {} {}, so nothing is restored. To replace all metadata, stop the metadata nodes and move "
                      "their data directories away",
                      shard, has_begun ? "is being restored from another backup" : "still has its metadata"));
    }
    co_return Status();
  }

  // Reads the next pages of `shard` from `first_index` on.
  Task<Result<pb::RecoveryCommand>> ReadBatch(ShardId shard, uint64_t first_index) {
    const auto& pages = GetShardBackup(shard).pages();
    std::vector<std::string> hashes;
    uint64_t record_count = 0;
    for (auto page = pages.begin() + static_cast<int>(first_index);
         page != pages.end() && record_count < kRecordsPerBatch && hashes.size() < kMaxPagesPerBatch; ++page) {
      hashes.push_back(page->hash());
      record_count += page->record_count();
    }
    context_.AddProgress(record_count);
    return RunBlocking(
        [directory = directory_, hashes = std::move(hashes), first_index]() -> Result<pb::RecoveryCommand> {
          pb::RecoveryCommand command;
          command.mutable_load_pages()->set_first_number(first_index);
          for (const std::string& hash : hashes) {
            Result<std::string> page = directory->ReadPage(hash);
            FIRN_RETURN_IF_ERROR(page);
            command.mutable_load_pages()->add_pages(*std::move(page));
          }
          return command;
        });
  }

  Task<Status> VerifyPages(ShardId shard) {
    pb::RecordCounts counts;
    for (int index = 0; index < GetShardBackup(shard).pages_size();) {
      const Result<pb::RecoveryCommand> batch = co_await ReadBatch(shard, index);
      if (!batch.ok()) co_return DescribeRefusal(batch.status());
      index += batch->load_pages().pages_size();
      meta::AddRecordCounts(co_await RunBlocking([load = batch->load_pages()] { return CountRecords(load); }), counts);
    }
    const Status status = meta::VerifyRecordCounts(shard, GetShardBackup(shard).header(), counts);
    co_return status.ok() ? status : DescribeRefusal(status);
  }

  Task<Status> VerifyBackup() {
    context_.BeginStep("verifying the backup", record_count_);
    std::vector<Task<Status>> checks;
    for (ShardId shard = kFirstShard; std::cmp_less_equal(shard, manifest_.shards_size()); ++shard)
      checks.push_back(VerifyPages(shard));
    for (const Status& status : co_await WhenAll(std::move(checks))) FIRN_CO_RETURN_IF_ERROR(status);
    co_return Status();
  }

  Task<Status> ApplyCommand(ShardId shard, const pb::RecoveryCommand& command) {
    const Result<pb::RecoveryResult> result = co_await context_.CallShard(shard, methods::kRecover, command);
    FIRN_CO_RETURN_IF_ERROR(result);
    states_[shard] = result->state();
    const bool has_ended =
        result->state().phase() == Phase::NONE || (result->state().phase() == Phase::FINISHED && !command.finish());
    if (!has_ended && result->state().backup_id() == manifest_.backup_id()) co_return Status();
    co_return Status(pb::NOT_PERMITTED, fmt::format("something else has changed shard {} during the restore", shard));
  }

  Task<Status> BeginRecovery(ShardId shard) {
    pb::RecoveryCommand command;
    command.mutable_begin()->set_backup_id(manifest_.backup_id());
    command.mutable_begin()->set_header(GetShardBackup(shard).header());
    co_return co_await ApplyCommand(shard, command);
  }

  Task<Status> LoadPages(ShardId shard) {
    const pb::ShardBackup& backup = GetShardBackup(shard);
    while (std::cmp_less(states_[shard].loaded_page_count(), backup.pages_size())) {
      const Result<pb::RecoveryCommand> batch = co_await ReadBatch(shard, states_[shard].loaded_page_count());
      FIRN_CO_RETURN_IF_ERROR(batch);
      FIRN_CO_RETURN_IF_ERROR(co_await ApplyCommand(shard, *batch));
    }
    pb::RecoveryCommand command;
    command.mutable_end_load()->set_page_count(backup.pages_size());
    *command.mutable_end_load()->mutable_committed_intents() = backup.committed_intents();
    co_return co_await ApplyCommand(shard, command);
  }

  Task<Status> FinishRecovery(ShardId shard) {
    pb::RecoveryCommand command;
    command.set_finish(true);
    while (states_[shard].phase() != Phase::FINISHED) FIRN_CO_RETURN_IF_ERROR(co_await ApplyCommand(shard, command));
    co_return Status();
  }

  Task<Status> WaitUntilServing(ShardId shard) {
    const Result<pb::ShardStatus> status = co_await context_.CallShard(shard, methods::kGetShardStatus, {});
    FIRN_CO_RETURN_IF_ERROR(status);
    co_return status->history_conflict().empty() ? Status() : Status(pb::CORRUPTED, status->history_conflict());
  }

  Context& context_;
  const std::shared_ptr<const BackupDirectory> directory_;
  Report& report_;
  uint64_t number_ = 0;
  pb::BackupManifest manifest_;
  uint64_t record_count_ = 0;
  uint64_t inode_count_ = 0;
  std::map<ShardId, pb::RecoveryState> states_;
  bool is_finishing_ = false;
};

}  // namespace

Task<Status> RestoreBackup(Context& context, std::shared_ptr<const BackupDirectory> directory,
                           std::optional<uint64_t> number, Report& report) {
  Restorer restorer(context, std::move(directory), report);
  co_return co_await restorer.Run(number);
}

}  // namespace firn::backup
