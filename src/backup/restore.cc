#include "backup/restore.h"

#include <algorithm>

#include <fmt/format.h>

#include "archive/archive_methods.h"
#include "backup/create.h"
#include "backup/reconcile.h"
#include "common/coding.h"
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
      : context_(context), directory_(std::move(directory)), run_(context, report) {}

  Task<Status> Run(std::optional<uint64_t> number) {
    FIRN_CO_RETURN_IF_ERROR(LoadManifest(number));
    FIRN_CO_RETURN_IF_ERROR(co_await VerifyBackup());
    FIRN_CO_RETURN_IF_ERROR(co_await CheckShards());
    run_.GetReport().AddBackup(number_, manifest_.time());
    FIRN_CO_RETURN_IF_ERROR(co_await RunForEachShard(&Restorer::BeginRecovery));
    // No shard finishes before all have been reconciled.
    if (!is_finishing_) {
      context_.BeginStep("loading the backup", record_count_);
      FIRN_CO_RETURN_IF_ERROR(co_await RunForEachShard(&Restorer::LoadPages));
      Result<AdoptionBatches> deferred_adoptions = co_await AdoptCopies(run_);
      FIRN_CO_RETURN_IF_ERROR(deferred_adoptions);
      FIRN_CO_RETURN_IF_ERROR(co_await VerifyFiles(run_, inode_count_));
      FIRN_CO_RETURN_IF_ERROR(co_await AdoptDeferredCopies(run_, *std::move(deferred_adoptions)));
      const Result<bool> may_lack_marks = co_await MayLackUndeleteMarks(context_, manifest_.time());
      FIRN_CO_RETURN_IF_ERROR(may_lack_marks);
      FIRN_CO_RETURN_IF_ERROR(
          co_await ResolveFindings(run_, /*reports_deleted_files=*/number_ != 0 && *may_lack_marks));
    }
    co_return co_await run_.Finish();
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

  bool IsInPhase(const pb::RecoveryStatus& status, Phase::Phase phase) const {
    const pb::RecoveryState& state = status.state();
    return state.phase() == phase && !state.is_rollback() && state.backup_id() == manifest_.backup_id();
  }

  // Whether an earlier run has ended between finishing its first shard and dropping the findings.
  bool IsFinishing(const RecoveryRun::Statuses& statuses) const {
    size_t finished_count = 0;
    size_t reported_count = 0;
    for (const auto& [shard, status] : statuses) {
      if (IsInPhase(status, Phase::RECONCILING)) continue;
      if (!IsInPhase(status, Phase::FINISHED)) return false;
      ++finished_count;
      if (!status.state().has_totals()) ++reported_count;
    }
    return finished_count > 0 && (finished_count < statuses.size() || reported_count == 0);
  }

  // At a lower level, a node could go back to a program that misreads the backup's records.
  Status CheckFeatureLevel() {
    const FeatureLevel level = GetFeatureLevel(*context_.GetMap());
    for (const pb::ShardBackup& shard : manifest_.shards()) {
      const pb::CommandVersion version = ParseStored<pb::ShardHeader>(shard.header()).command_version();
      FIRN_RETURN_IF_ERROR(CheckCommandVersionIsSupported(version, fmt::format("backup {}", number_)));
      if (version <= GetLevelFormats(level).command_version) continue;
      return {pb::NOT_SUPPORTED, fmt::format("backup {} is of a higher feature level than the cluster's {}; run `firn "
                                             "upgrade finalize` first",
                                             number_, level)};
    }
    return {};
  }

  // If all nodes have lost the map, only the copies tell of a shard that was added after the backup.
  Task<Status> CheckNoShardIsMissing() {
    pb::ListCopiesRequest request;
    request.mutable_after()->set_fid(MakeFid(context_.GetShardCount() + 1, 0));
    for (const NodeId node : GetArchiveSources(*context_.GetMap())) {
      const Result<pb::ListCopiesResponse> page =
          co_await context_.CallStorageNode(node, methods::kListCopies, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      if (page->copies().empty()) continue;
      co_return Status(
          pb::NOT_PERMITTED,
          fmt::format("{} has copies of shard {}, and the cluster has {} shards; run `firn shard add` first",
                      FindNode(*context_.GetMap(), node)->name(), GetShard(page->copies().rbegin()->id().fid()),
                      context_.GetShardCount()));
    }
    co_return Status();
  }

  Task<Status> CheckShards() {
    const auto backup_map = ParseStored<pb::ClusterMap>(manifest_.cluster_map());
    const Result<RecoveryRun::Statuses> statuses =
        co_await run_.FetchStatuses({.allows_empty_shards = true}, &backup_map);
    FIRN_CO_RETURN_IF_ERROR(statuses);
    if (std::cmp_greater(manifest_.shards_size(), context_.GetShardCount())) {
      co_return Status(pb::NOT_PERMITTED,
                       fmt::format("the backup has {} shards and the cluster {}; run `firn shard add` first",
                                   manifest_.shards_size(), context_.GetShardCount()));
    }
    FIRN_CO_RETURN_IF_ERROR(co_await CheckNoShardIsMissing());
    FIRN_CO_RETURN_IF_ERROR(CheckFeatureLevel());
    is_finishing_ = IsFinishing(*statuses);
    for (const auto& [shard, status] : *statuses) {
      const pb::RecoveryState& state = status.state();
      if (is_finishing_ && state.phase() == Phase::FINISHED) run_.IncludeFinishedShard(shard, state);
      const bool has_begun =
          !state.is_rollback() && (state.phase() == Phase::LOADING || state.phase() == Phase::RECONCILING);
      if (is_finishing_ || (has_begun ? state.backup_id() == manifest_.backup_id() : status.is_empty())) continue;
      if (std::ranges::all_of(*statuses, [&](const auto& entry) { return IsInPhase(entry.second, Phase::FINISHED); })) {
        co_return Status(pb::NOT_PERMITTED,
                         "an earlier restore of this backup is complete, and each shard still has its metadata");
      }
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

  Task<Status> BeginRecovery(ShardId shard) {
    if (run_.GetStates().contains(shard)) co_return Status();
    pb::RecoveryCommand::Begin begin;
    begin.set_backup_id(manifest_.backup_id());
    begin.set_header(GetShardBackup(shard).header());
    co_return co_await run_.Begin(shard, std::move(begin));
  }

  Task<Status> LoadPages(ShardId shard) {
    const pb::ShardBackup& backup = GetShardBackup(shard);
    const pb::RecoveryState& state = run_.GetStates().at(shard);
    while (std::cmp_less(state.loaded_page_count(), backup.pages_size())) {
      Result<pb::RecoveryCommand> batch = co_await ReadBatch(shard, state.loaded_page_count());
      FIRN_CO_RETURN_IF_ERROR(batch);
      FIRN_CO_RETURN_IF_ERROR(co_await run_.Apply(shard, *std::move(batch)));
    }
    pb::RecoveryCommand command;
    command.mutable_end_load()->set_page_count(backup.pages_size());
    *command.mutable_end_load()->mutable_committed_intents() = backup.committed_intents();
    co_return (co_await run_.Apply(shard, std::move(command))).status();
  }

  Context& context_;
  const std::shared_ptr<const BackupDirectory> directory_;
  RecoveryRun run_;
  uint64_t number_ = 0;
  pb::BackupManifest manifest_;
  uint64_t record_count_ = 0;
  uint64_t inode_count_ = 0;
  bool is_finishing_ = false;
};

}  // namespace

Task<Status> RestoreBackup(Context& context, std::shared_ptr<const BackupDirectory> directory,
                           std::optional<uint64_t> number, Report& report) {
  Restorer restorer(context, std::move(directory), report);
  co_return co_await restorer.Run(number);
}

}  // namespace firn::backup
