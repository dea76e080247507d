#include "backup/create.h"

#include <algorithm>
#include <map>

#include "common/coding.h"
#include "meta/recovery/methods.h"
#include "meta/state/keys.h"
#include "meta/state/record_counts.h"
#include "proto/meta_state.pb.h"
#include "runtime/worker_pool.h"

namespace firn::backup {
namespace {

// A change of leader loses that shard's snapshot, and with it the cut.
constexpr int kMaxAttemptCount = 8;
constexpr Duration kKeepaliveInterval = 5s;
// More than one response has, unless pages are unusually small.
constexpr size_t kOfferedPageCount = 96;

// The pages of one shard that the directory should have.
class KnownPages {
 public:
  void Add(const pb::BackupPage& page, bool is_verified) { pages_[page.last_key()] = {page.hash(), is_verified}; }

  // Offers a page only once it has been read, so that a backup never inherits damage.
  Task<> OfferPages(std::shared_ptr<const BackupDirectory> directory, pb::ReadSnapshotRequest& request) {
    const auto begin = pages_.upper_bound(request.after_key());
    auto end = begin;
    std::vector<std::string> unverified_hashes;
    for (size_t count = 0; count < kOfferedPageCount && end != pages_.end(); ++count, ++end) {
      if (!end->second.is_verified) unverified_hashes.push_back(end->second.hash);
    }
    const std::vector<std::string> damaged_hashes =
        co_await RunBlocking([directory, hashes = std::move(unverified_hashes)]() mutable {
          std::erase_if(hashes, [&](const std::string& hash) { return directory->ReadPage(hash).ok(); });
          return std::move(hashes);
        });
    request.clear_known_hashes();
    for (auto page = begin; page != end; ++page) {
      page->second.is_verified = std::ranges::count(damaged_hashes, page->second.hash) == 0;
      if (page->second.is_verified) request.add_known_hashes(page->second.hash);
    }
  }

 private:
  struct Page {
    std::string hash;
    bool is_verified = false;
  };
  std::map<std::string, Page> pages_;  // By last key.
};

class BackupWriter {
 public:
  BackupWriter(Context& context, std::shared_ptr<BackupDirectory> directory, CreateOptions options)
      : context_(context), directory_(std::move(directory)), options_(options) {}

  Task<Result<CreateSummary>> Run() {
    FIRN_CO_RETURN_IF_ERROR(LoadPreviousBackup());
    // The pages of a failed run may take the space that this one needs.
    FIRN_CO_RETURN_IF_ERROR(directory_->RemoveUnusedPages());
    Status status = pb::STALE;
    for (int attempt = 0; attempt < kMaxAttemptCount && status.code() == pb::STALE; ++attempt) {
      status = co_await CopySnapshots();
      std::ignore = co_await context_.RunForEachShard([&](ShardId shard) { return DropSnapshot(shard, status); });
    }
    if (status.code() == pb::STALE) co_return Status(pb::UNAVAILABLE, status.message());
    FIRN_CO_RETURN_IF_ERROR(status);
    const Result<uint64_t> number = directory_->AddManifest(manifest_);
    FIRN_CO_RETURN_IF_ERROR(number);
    summary_.number = *number;
    FIRN_CO_RETURN_IF_ERROR(directory_->RemoveOldBackups(options_.kept_count));
    co_return summary_;
  }

 private:
  pb::ShardBackup& GetShardBackup(ShardId shard) { return *manifest_.mutable_shards(static_cast<int>(shard) - 1); }

  Status LoadPreviousBackup() {
    const std::vector<uint64_t>& numbers = directory_->GetNumbers();
    for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
      const Result<pb::BackupManifest> previous = directory_->ReadManifest(*number);
      if (previous.code() == pb::CORRUPTED) continue;
      FIRN_RETURN_IF_ERROR(previous);
      for (ShardId shard = kFirstShard; const pb::ShardBackup& backup : previous->shards()) {
        for (const pb::BackupPage& page : backup.pages()) known_pages_[shard].Add(page, /*is_verified=*/false);
        ++shard;
      }
      return CheckClusterId(context_, *directory_, *previous);
    }
    return {};
  }

  Task<Status> CopySnapshots() {
    FIRN_CO_RETURN_IF_ERROR(co_await context_.FetchLatestMap());
    const ShardId shard_count = context_.GetShardCount();
    manifest_.Clear();
    manifest_.set_cluster_id(context_.GetConfig().cluster_id);
    manifest_.set_backup_id(GetRandom() | 1);
    for (ShardId shard = kFirstShard; shard <= shard_count; ++shard) manifest_.add_shards();
    request_.set_backup_id(manifest_.backup_id());
    summary_.file_count = summary_.directory_count = summary_.page_count = 0;

    FIRN_CO_RETURN_IF_ERROR(
        co_await context_.RunForEachShard([this](ShardId shard) { return PrepareSnapshot(shard); }));
    manifest_.set_time(GetWallTime());
    FIRN_CO_RETURN_IF_ERROR(co_await context_.RunForEachShard([this](ShardId shard) { return TakeSnapshot(shard); }));
    FIRN_CO_RETURN_IF_ERROR(co_await context_.FetchLatestMap());
    if (context_.GetShardCount() != shard_count) co_return Status(pb::STALE, "a shard has been added");
    manifest_.set_cluster_map(context_.GetMap()->SerializeAsString());

    context_.BeginStep("copying the inodes and names", 2 * (summary_.file_count + summary_.directory_count));
    co_return co_await context_.RunForEachShard([this](ShardId shard) { return CopySnapshot(shard); });
  }

  Task<Status> PrepareSnapshot(ShardId shard) {
    co_return (co_await context_.CallShard(shard, methods::kPrepareSnapshot, request_)).status();
  }

  Task<Status> TakeSnapshot(ShardId shard) {
    const Result<pb::TakeSnapshotResponse> response =
        co_await context_.CallShard(shard, methods::kTakeSnapshot, request_);
    FIRN_CO_RETURN_IF_ERROR(response);
    GetShardBackup(shard).set_header(response->header());
    for (const pb::TakeSnapshotResponse::Intent& intent : response->committed_intents()) {
      if (intent.shard() <= context_.GetShardCount())
        GetShardBackup(intent.shard()).add_committed_intents(intent.index());
    }
    const auto header = ParseStored<pb::ShardHeader>(response->header());
    summary_.file_count += header.counters().files();
    summary_.directory_count += header.counters().directories();
    co_return Status();
  }

  Task<Status> CopySnapshot(ShardId shard) {
    pb::ReadSnapshotRequest request;
    request.set_backup_id(manifest_.backup_id());
    pb::RecordCounts counts;
    while (true) {
      co_await known_pages_[shard].OfferPages(directory_, request);
      Result<pb::ReadSnapshotResponse> response = co_await context_.CallShard(shard, methods::kReadSnapshot, request);
      FIRN_CO_RETURN_IF_ERROR(response);
      if (response->pages().empty()) co_return meta::VerifyRecordCounts(shard, GetShardBackup(shard).header(), counts);
      meta::AddRecordCounts(response->counts(), counts);
      request.set_after_key(response->pages().rbegin()->last_key());
      const uint64_t scanned_bytes = response->scanned_bytes();
      FIRN_CO_RETURN_IF_ERROR(
          co_await StorePages(shard, std::make_shared<pb::ReadSnapshotResponse>(*std::move(response))));
      FIRN_CO_RETURN_IF_ERROR(co_await LimitRate(shard, scanned_bytes));
    }
  }

  Task<Status> StorePages(ShardId shard, std::shared_ptr<pb::ReadSnapshotResponse> response) {
    FIRN_CO_RETURN_IF_ERROR(co_await RunBlocking([directory = directory_, response]() -> Status {
      for (const pb::BackupPage& page : response->pages()) {
        if (!page.content().empty()) FIRN_RETURN_IF_ERROR(directory->WritePage(page.hash(), page.content()));
      }
      return {};
    }));
    for (const pb::BackupPage& page : response->pages()) {
      ++summary_.page_count;
      summary_.new_page_count += page.content().empty() ? 0 : 1;
      summary_.written_bytes += page.content().size();
      known_pages_[shard].Add(page, /*is_verified=*/true);
      pb::BackupPage& listed = *GetShardBackup(shard).add_pages();
      listed.set_hash(page.hash());
      listed.set_last_key(page.last_key());
      listed.set_record_count(page.record_count());
      const auto table = static_cast<meta::Table>(page.last_key().front());
      if (table == meta::Table::kInode || table == meta::Table::kEntry) context_.AddProgress(page.record_count());
    }
    summary_.scanned_bytes += response->scanned_bytes();
    co_return Status();
  }

  // Keeps the shard's snapshot alive through a long pause, with reads behind the last key.
  Task<Status> LimitRate(ShardId shard, uint64_t scanned_bytes) {
    const std::chrono::duration<double> cost(static_cast<double>(scanned_bytes) /
                                             static_cast<double>(options_.bytes_per_second));
    next_read_time_ = std::max(next_read_time_, GetNow() - 1s) + std::chrono::duration_cast<Duration>(cost);
    const TimePoint end_time = next_read_time_;
    pb::ReadSnapshotRequest keepalive;
    keepalive.set_backup_id(manifest_.backup_id());
    keepalive.set_after_key("\xff");
    while (end_time - GetNow() > kKeepaliveInterval) {
      co_await Sleep(kKeepaliveInterval);
      FIRN_CO_RETURN_IF_ERROR(co_await context_.CallShard(shard, methods::kReadSnapshot, keepalive));
    }
    co_await SleepUntil(end_time);
    co_return Status();
  }

  // After an error other than STALE the shard may not answer, and drops the snapshot by itself.
  Task<Status> DropSnapshot(ShardId shard, const Status& outcome) {
    if (outcome.ok() || outcome.code() == pb::STALE)
      std::ignore = co_await context_.CallShard(shard, methods::kDropSnapshot, request_);
    co_return Status();
  }

  Context& context_;
  const std::shared_ptr<BackupDirectory> directory_;
  const CreateOptions options_;
  std::map<ShardId, KnownPages> known_pages_;
  pb::BackupManifest manifest_;
  pb::SnapshotRequest request_;
  CreateSummary summary_;
  TimePoint next_read_time_ = GetNow();
};

}  // namespace

Task<Result<CreateSummary>> CreateBackup(Context& context, std::shared_ptr<BackupDirectory> directory,
                                         CreateOptions options) {
  FIRN_CO_RETURN_IF_ERROR(co_await context.FetchLatestMap());
  FIRN_CO_RETURN_IF_ERROR(co_await context.CheckNoShardIsHalted());
  BackupWriter writer(context, std::move(directory), options);
  co_return co_await writer.Run();
}

Status CheckClusterId(const Context& context, const BackupDirectory& directory, const pb::BackupManifest& manifest) {
  if (manifest.cluster_id() == context.GetConfig().cluster_id) return {};
  return {pb::NOT_PERMITTED,
          fmt::format("{} has backups of another cluster: its id is {}, and this cluster's is {}",
                      directory.GetPath().native(), manifest.cluster_id(), context.GetConfig().cluster_id)};
}

}  // namespace firn::backup
