#include "control/stage_creator.h"

#include <algorithm>
#include <list>

#include "cluster/hsm_methods.h"
#include "cluster/stage_methods.h"
#include "cluster/units.h"
#include "common/transient_errors.h"
#include "control/stage_requests.h"

namespace firn {
namespace {

constexpr int kMaxAttemptCount = 8;
constexpr int kPinCallsPerShard = 2;
constexpr int kFilesPerStatusCall = 256;
// A call waits for two reports to the first shard, and then for several log entries.
constexpr Duration kPinAttemptTimeout = 4s;
constexpr Duration kPinTimeout = 30s;
constexpr Duration kCapacityPollInterval = 200ms;

Task<> ReleaseInBackground(ShardRouter& router, pb::StageRecord record) {
  std::ignore = co_await ReleaseStage(router, std::move(record));  // Unless it is committed, it times out anyway.
}

Status DescribePinError(const Status& error) {
  if (error.code() == pb::ACCESS_DENIED) return {error.code(), "The read permission of a file has been removed"};
  if (error.code() == pb::TOO_MANY_LINKS) return {error.code(), "A file is already in too many staging requests"};
  return error;
}

}  // namespace

StageCreator::~StageCreator() {
  if (record_) cleanup_tasks_.Spawn(ReleaseInBackground(router_, *std::move(record_)));
}

bool StageCreator::AddFile(const pb::Attributes& file, Fid parent, std::string name) {
  Files& files = files_by_shard_[GetShard(file.fid())];
  if (files.contains(file.fid())) return true;
  if (file_count_ == kMaxFileCount) return false;
  files.try_emplace(file.fid(), File{parent, file.size(), file.uid(), std::move(name)});
  ++file_count_;
  byte_count_ += std::min(file.size(), UINT64_MAX - byte_count_);
  return true;
}

// Two requests that fit only one at a time can each get a part of the space. Both then give theirs up, and try again
// after a random delay. A refusal is final only if the request held no pin when it found the space taken.
Task<Result<pb::StageRecord>> StageCreator::CreateRequest(pb::Credentials caller, pb::StageCreation creation) {
  caller_ = std::move(caller);
  for (int attempt = 1;; ++attempt) {
    const TimePoint start_time = GetNow();
    const Status status = co_await RunAttempt(creation);
    if (status.ok()) break;
    if (record_) FIRN_CO_RETURN_IF_ERROR(co_await ReleaseStage(router_, *record_));
    record_.reset();
    if (status.code() != pb::SPACE_PENDING) co_return status;
    if (attempt == kMaxAttemptCount)
      co_return Status(pb::UNAVAILABLE, "Concurrent requests keep taking the space under the limits on pins");
    co_await Sleep(GetRandomDuration(0s, 2 * attempt * (GetNow() - start_time)));
  }
  files_by_shard_.clear();
  co_await SyncStageShares(router_, *record_);
  co_return *record_;
}

Task<Status> StageCreator::RunAttempt(const pb::StageCreation& creation) {
  pb::BeginStageRequest begin;
  begin.set_duration_ms(creation.duration_ms());
  begin.mutable_record()->mutable_key()->set_uid(caller_.uid());
  begin.mutable_record()->mutable_key()->set_name(creation.name());
  begin.mutable_record()->set_token(GetRandom());
  for (const auto& [shard, files] : files_by_shard_) (*begin.mutable_record()->mutable_added_counts())[shard] = 0;
  Result<pb::StageRecord> record =
      co_await router_.Call(kStageRegistryShard, methods::kBeginStage, begin, GetNow() + kRequestTimeout);
  if (record.code() == pb::ALREADY_EXISTS) co_return Status(record.code(), "A staging request of this name exists");
  if (record.code() == pb::BUSY)
    co_return Status(pb::UNAVAILABLE, "Another command is creating a staging request of this name");
  FIRN_CO_RETURN_IF_ERROR(record);
  record_ = *std::move(record);
  TaskScope renewal;
  renewal.Spawn(RenewRequest(record_->key()));
  FIRN_CO_RETURN_IF_ERROR(co_await CheckBudget());

  progress_.set_done_count(0);
  progress_.set_total_count(file_count_);
  Status first_error;
  std::list<Files::const_iterator> next_files;
  TaskScope calls;
  for (const auto& [shard, files] : files_by_shard_) {
    next_files.push_back(files.begin());
    for (int index = 0; index < kPinCallsPerShard; ++index)
      calls.Spawn(PinFiles(shard, next_files.back(), first_error));
  }
  co_await calls.WaitUntilAtMost(0);
  if (first_error.code() == pb::PIN_LIMIT_EXCEEDED) co_return pb::SPACE_PENDING;
  FIRN_CO_RETURN_IF_ERROR(DescribePinError(first_error));

  const Result<pb::Empty> commit =
      co_await router_.Call(kStageRegistryShard, methods::kCommitStage, *record_, GetNow() + kRequestTimeout);
  if (commit.code() == pb::NOT_FOUND)
    co_return Status(pb::CANCELED, "The request was released, expired or timed out during its creation");
  record_->set_is_committed(commit.ok());
  co_return commit.status();
}

Task<> StageCreator::RenewRequest(pb::StageKey key) {
  while (true) {
    co_await Sleep(kStageRenewInterval);
    // If the request has ended, its commit fails.
    std::ignore = co_await router_.Call(kStageRegistryShard, methods::kRenewStage, key, GetNow() + kRequestTimeout);
  }
}

// A request that cannot fit must take no pin at all, because those would get other requests refused meanwhile.
Task<Status> StageCreator::CheckBudget() {
  Result<PinBudget> budget = co_await PinBudget::Fetch(router_, caller_);
  for (const TimePoint deadline = GetNow() + kRequestTimeout; IsTransient(budget.code()) && GetNow() < deadline;) {
    co_await Sleep(kCapacityPollInterval);
    budget = co_await PinBudget::Fetch(router_, caller_);
  }
  FIRN_CO_RETURN_IF_ERROR(budget);
  const uint64_t free_bytes = budget->GetFreeBytes();
  if (byte_count_ <= free_bytes) co_return Status();
  // Holes and the files that are pinned already need no space.
  for (const auto& [shard, files] : files_by_shard_) {
    const Result<bool> do_files_fit = co_await AddToBudget(shard, files, *budget);
    FIRN_CO_RETURN_IF_ERROR(do_files_fit);
    if (*do_files_fit) continue;
    co_return Status(
        pb::PIN_LIMIT_EXCEEDED,
        fmt::format("The {} files of {} do not fit: {} is left under the limits on pins; see `firn status`",
                    file_count_, FormatApproximateSize(byte_count_), FormatApproximateSize(free_bytes)));
  }
  co_return Status();
}

Task<Result<bool>> StageCreator::AddToBudget(ShardId shard, const Files& files, PinBudget& budget) {
  for (auto next = files.begin(); next != files.end();) {
    pb::GetHsmStatusRequest request;
    for (; next != files.end() && request.fids_size() < kFilesPerStatusCall; ++next) request.add_fids(next->first);
    const Result<pb::GetHsmStatusResponse> response =
        co_await router_.Call(shard, methods::kGetHsmStatus, request, GetNow() + kRequestTimeout);
    FIRN_CO_RETURN_IF_ERROR(response);
    for (const pb::HsmFileStatus& status : response->files()) {
      if (!budget.AddPin(files.at(status.fid()).owner, status)) co_return false;
    }
  }
  co_return true;
}

Task<> StageCreator::PinFiles(ShardId shard, Files::const_iterator& next_file, Status& first_error) {
  const Files::const_iterator end = files_by_shard_.at(shard).end();
  pb::AddStageFiles request;
  *request.mutable_key() = record_->key();
  *request.mutable_caller() = caller_;
  request.set_end_ms(record_->end_ms());
  while (next_file != end && first_error.ok()) {
    request.clear_files();
    for (; next_file != end && request.files_size() < kMaxStageFilesPerCall; ++next_file) {
      pb::HsmFile& file = *request.add_files();
      file.set_fid(next_file->first);
      file.set_parent(next_file->second.parent);
      file.set_name(next_file->second.name);
    }
    const Result<pb::AddStageFilesResponse> response =
        co_await router_.Call(shard, methods::kAddStageFiles, request, GetNow() + kPinTimeout, kPinAttemptTimeout);
    if (!response.ok() && first_error.ok()) first_error = response.status();
    if (!response.ok()) co_return;
    uint64_t& added_count = (*record_->mutable_added_counts())[shard];
    added_count = std::max(added_count, response->added_count());
    progress_.set_done_count(progress_.done_count() + request.files_size());
  }
}

}  // namespace firn
