#include "meta/server/directory_splitter.h"

#include <sys/stat.h>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/split_methods.h"
#include "common/partitions.h"
#include "common/permissions.h"

namespace firn::meta {
namespace {

// A directory is hot if, during one interval in which the shard's requests have queued, it has gained many names and a
// large share of the shard's. Only new names go to other shards, so a split cannot help a directory that is only read.
constexpr Duration kIntervalDuration = 1s;
constexpr Duration kMinMeanQueueTime = 1ms;
// A directory that saturates a thread gains about 9,000 names a second. At a low rate the queue has another cause.
constexpr uint64_t kMinAdditionsPerSecond = 3000;
constexpr uint64_t kMaxHotDirectoryCount = 4;
// With fewer, the renames between the partitions cost more than the further shards gain.
constexpr ShardId kMinShardCountForHotSplit = 4;

// No counter has the size of a directory. Its names are counted at random, about this often while it gains
// split_name_count of them.
constexpr uint64_t kSizeCheckCount = 12;
constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;  // Hashes a log index.
constexpr size_t kNamesPerPage = 2048;
constexpr Duration kPagePause = 1ms;

constexpr Duration kRetryDelay = 1s;
constexpr Duration kOversizeRetryDelay = 10min;

}  // namespace

Task<Result<pb::Empty>> DirectorySplitter::Split(const CallContext& /*context*/,
                                                 const pb::SplitDirectoryRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitUntilReadsCanBeServed());
  if (IsHiddenPartition(request.fid())) co_return pb::STALE;
  // A new directory has its name before its inode's intent is committed.
  if (const uint64_t intent = core_.GetIntents().FindInodeLock(request.fid()); intent != 0)
    FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitForIntent(intent, GetNow() + kRequestTimeout, /*has_waited=*/false));
  const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(request.fid());
  if (inode && !IsOwnerOrSuperuser(request.caller(), inode->attributes()))
    co_return Status(pb::NOT_PERMITTED, "Only the owner and root may split a directory");
  const Future<Status> result;
  tasks_.Spawn(SplitForRequest(request.fid(), result));
  const Status status = co_await result.Take();
  if (status.code() != pb::ALREADY_EXISTS) FIRN_CO_RETURN_IF_ERROR(status);
  co_return pb::Empty();
}

Task<> DirectorySplitter::SplitForRequest(Fid directory, Future<Status> result) {
  result.Set(co_await RunSplit(directory, /*min_name_count=*/0));
}

Task<Result<pb::Empty>> DirectorySplitter::ReportOwnerChange(const CallContext& /*context*/,
                                                             const pb::ReportOwnerChangeRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitUntilReadsCanBeServed());
  SessionTable::Requester requester;
  requester.origin.set_client_id(request.client_id());
  co_await PendingChange::WaitUntilVisible(core_.GetSessions().ReportOwnerChange(request.fid(), requester));
  co_return pb::Empty();
}

void DirectorySplitter::HandleApplied(const pb::Command& command) {
  for (const pb::Step& step : command.has_prepare() ? command.prepare().steps() : command.mutate().steps()) {
    if (step.has_add_entry()) RecordAdditions(step.add_entry().parent(), 1);
  }
  const pb::Mutation& mutation = command.mutate().mutation();
  if (mutation.has_import_files())
    RecordAdditions(mutation.import_files().parent(), mutation.import_files().files_size());
  if (const auto& items = mutation.undelete_batch().items(); !items.empty())
    RecordAdditions(items.begin()->parent(), items.size());
}

void DirectorySplitter::RecordAdditions(Fid directory, uint64_t count) {
  const ClusterConfig& config = core_.GetConfig();
  const uint64_t sample = (core_.GetAppliedIndex() * kGoldenRatio) >> 32;
  if (config.split_name_count != 0 && sample % config.split_name_count < count * kSizeCheckCount)
    StartSplit(directory, config.split_name_count);
  if (!config.split_hot_directories) return;
  if (GetNow() >= interval_.start_time + kIntervalDuration) SplitHotDirectories(std::exchange(interval_, {}));
  interval_.addition_count += count;
  interval_.directory_addition_counts[directory] += count;
}

void DirectorySplitter::SplitHotDirectories(const Interval& interval) {
  if (interval.queue_time <= static_cast<int64_t>(interval.request_count) * kMinMeanQueueTime ||
      core_.GetRouter().GetMap().open_shard_count() < kMinShardCountForHotSplit) {
    return;
  }
  const uint64_t min_count = std::max<uint64_t>(kMinAdditionsPerSecond * (GetNow() - interval.start_time) / 1s,
                                                interval.addition_count / kMaxHotDirectoryCount);
  std::set<Fid> directories;  // In an order that a simulation repeats.
  for (const auto& [directory, count] : interval.directory_addition_counts) {
    if (count >= min_count) directories.insert(directory);
  }
  for (const Fid directory : directories) StartSplit(directory, /*min_name_count=*/0);
}

Status DirectorySplitter::CheckSplit(Fid directory) const {
  const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(directory);
  if (!inode) return pb::STALE;
  if (!S_ISDIR(inode->attributes().mode())) return pb::NOT_DIRECTORY;
  if (inode->attributes().has_partitions()) return pb::ALREADY_EXISTS;
  const pb::ClusterMap& map = core_.GetRouter().GetMap();
  if (GetFeatureLevel(map) < kSplitDirectoriesLevel) {
    return {pb::NOT_SUPPORTED,
            fmt::format("A split needs feature level {}; run `firn upgrade finalize`", kSplitDirectoriesLevel)};
  }
  if (map.open_shard_count() < 2) return {pb::NOT_SUPPORTED, "The cluster has only one shard"};
  if (!IsSplittable(directory)) return {pb::NOT_SUPPORTED, "The directory's inode number is too high for a split"};
  return core_.IsShortOfSpace() ? pb::NO_SPACE : pb::OK;
}

void DirectorySplitter::StartSplit(Fid directory, size_t min_name_count) {
  if (CheckSplit(directory).ok() && started_directories_.insert(directory).second)
    tasks_.Spawn(SplitInBackground(directory, min_name_count));
}

Task<> DirectorySplitter::SplitInBackground(Fid directory, size_t min_name_count) {
  co_await Sleep(Duration::zero());  // The caller is applying a log entry.
  const Status status = co_await RunSplit(directory, min_name_count);
  if (!status.ok()) {
    spdlog::debug("shard {}: directory {:#x} is not split: {}", core_.GetShardId(), directory, status.ToString());
    co_await Sleep(status.code() == pb::FILE_TOO_LARGE ? kOversizeRetryDelay : kRetryDelay);
  }
  started_directories_.erase(directory);
}

Task<size_t> DirectorySplitter::CountNames(Fid directory) {
  size_t name_count = 0;
  for (std::string last_name;; co_await Sleep(kPagePause)) {
    const size_t page_end = name_count + kNamesPerPage;
    core_.GetState().ScanEntries(directory, std::string(last_name), [&](pb::DirectoryEntry& entry) {
      last_name = std::move(*entry.mutable_name());
      return ++name_count < page_end;
    });
    if (name_count < page_end || name_count > kMaxSplitNameCount) co_return name_count;
  }
}

Task<Status> DirectorySplitter::RunSplit(Fid directory, size_t min_name_count) {
  while (running_splits_.contains(directory)) co_await running_splits_[directory].Wait();
  running_splits_.try_emplace(directory);
  const absl::Cleanup end_split = [&] { running_splits_.erase(directory); };
  FIRN_CO_RETURN_IF_ERROR(CheckSplit(directory));
  const size_t name_count = co_await CountNames(directory);
  if (name_count < min_name_count) co_return Status();
  const pb::PartitionRange range = ChoosePartitionRange(directory, core_.GetRouter().GetMap().open_shard_count());
  Status status = pb::FILE_TOO_LARGE;
  if (name_count <= kMaxSplitNameCount) status = co_await transactions_.SplitDirectory(directory, range);
  if (status.code() == pb::FILE_TOO_LARGE)
    co_return Status(status.code(), fmt::format("A directory with over {} names cannot be split", kMaxSplitNameCount));
  if (status.ok())
    spdlog::info("shard {}: split directory {:#x} into {} partitions", core_.GetShardId(), directory, range.count());
  co_return status;
}

Task<> ReportOwnerOfSplitDirectory(LeaderCore& core, const pb::Command& command) {
  const pb::UpdateDirectory& update = command.mutate().steps(0).update_partition().update();
  if (!update.set_attributes().has_uid() && !update.set_attributes().has_gid()) co_return;
  pb::ReportOwnerChangeRequest request;
  request.set_fid(update.fid());
  request.set_client_id(core.GetRequester(command).origin.client_id());
  // The change is committed, whether or not that shard answers.
  std::ignore = co_await core.GetRouter().Call(GetShard(update.fid()), methods::kReportOwnerChange, request,
                                               GetNow() + kRequestTimeout / 2, kRequestTimeout / 4);
}

}  // namespace firn::meta
