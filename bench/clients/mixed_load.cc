// The phases of a run. mixed_operations.cc has the operations.
#include "mixed_load.h"

#include <cmath>

#include <spdlog/spdlog.h>

#include "common/permissions.h"

namespace firn::load {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr size_t kSetupConcurrency = 64;
constexpr Duration kStepPause = 1s;

Duration ToDuration(double seconds) { return std::chrono::duration_cast<Duration>(Seconds(seconds)); }

}  // namespace

MixedLoad::MixedLoad(const MixOptions& options, const SyntheticNamespace& tree, ClientGroup& group)
    : options_(options), tree_(tree), group_(group), directories_(options.directory_count) {
  std::vector<double> weights;
  for (size_t index = 0; index < directories_.size(); ++index) {
    directories_[index].index = options.first_directory + index;
    weights.push_back(std::pow(index + 1, -options.zipf_exponent));
  }
  zipf_ = {weights.begin(), weights.end()};
}

Task<> MixedLoad::Run() {
  co_await RunConcurrently(directories_.size(), kSetupConcurrency, [this](size_t index) {
    return PrepareDirectory(directories_[(index + group_.index() * kSetupConcurrency) % directories_.size()]);
  });
  if (!report_.HasPassed()) co_return;
  co_await RunConcurrently(group_.GetShare(options_.restore_count), kSetupConcurrency, [this](size_t index) {
    return AddRestoredFile(index * group_.group_count() + group_.index());
  });
  std::vector<Fid> directory_fids(directories_.size());
  std::ranges::transform(directories_, directory_fids.begin(), &Directory::fid);
  co_await group_.OpenSessions(directory_fids);

  load_start_time_ = GetNow();
  if (options_.start_time != 0) {
    const Duration delay = ToDuration(options_.start_time) - Duration(GetWallTime());
    if (delay < 0s) spdlog::warn("the setup ended {} ms after start_time", ToMilliseconds(-delay));
    load_start_time_ += delay;
  }
  co_await SleepUntil(load_start_time_);
  TaskScope tasks;
  tasks.Spawn(RunRestores());
  report_.steps.resize(options_.rates.size());
  for (size_t index = 0; index < options_.rates.size(); ++index) {
    report_.steps[index].offered_rate = options_.rates[index] / group_.group_count();
    const TimePoint start_time = load_start_time_ + index * (ToDuration(options_.step_seconds) + kStepPause);
    co_await RunStep(report_.steps[index], start_time);
  }
  co_await tasks.WaitUntilAtMost(0);

  std::vector<File> files = std::move(uniform_files_);
  for (const Directory& directory : directories_) {
    files.insert(files.end(), directory.scratch_files.begin(), directory.scratch_files.end());
    files.insert(files.end(), directory.restored_files.begin(), directory.restored_files.end());
  }
  std::ranges::shuffle(files, group_.random());
  co_await RunConcurrently(directories_.size(), kSetupConcurrency,
                           [this](size_t index) { return VerifyRemovedNames(directories_[index]); });
  co_await RunConcurrently(files.size(), kSetupConcurrency,
                           [&](size_t index) { return VerifyAndRemove(files[index]); });
}

Task<> MixedLoad::PrepareDirectory(Directory& directory) {
  const std::string path = tree_.GetDirectoryPath(directory.index);
  const Result<Fid> fid = co_await group_.CreateDirectories(path);
  if (!report_.CheckStatus(fid.status(), "mkdir", path)) co_return;
  directory.fid = *fid;
  const size_t file_count = 1 + options_.max_calls_per_client * group_.client_count() / directories_.size();
  for (size_t index = 0; index < file_count; ++index) {
    co_await RunCreate(group_.GetClient(0), *fid, directory.scratch_files);
  }
}

// Each directory has restores of many groups.
Task<> MixedLoad::AddRestoredFile(uint64_t restore_index) {
  const uint64_t files_per_directory = (options_.restore_count + directories_.size() - 1) / directories_.size();
  Directory& directory = directories_[restore_index / files_per_directory];
  const uint64_t index = directory.index * SyntheticNamespace::kFilesPerDirectory + restore_index % files_per_directory;
  const std::string name = tree_.GetFile(index).name;
  const Fid fid = co_await CheckImportedFile(group_.GetClient(0), directory.fid, name, index);
  if (fid == 0) co_return;
  directory.restored_files.push_back({directory.fid, name, fid, index});
  restore_requests_.emplace_back().set_fid(fid);
}

Task<> MixedLoad::RunRestores() {
  const std::vector<pb::ItemResult> results =
      co_await group_.GetClient(0).RequestHsm(group_.caller, pb::HSM_RESTORE, restore_requests_);
  TaskScope waits;
  for (size_t index = 0; index < results.size(); ++index) {
    const Fid fid = restore_requests_[index].fid();
    if (results[index].error() == pb::STALE) {
      ++report_.restores_cancelled;
    } else if (report_.CheckStatus(results[index].error(), "restore", fmt::format("FID {:#x}", fid))) {
      if (results[index].action_id() == 0) report_.AddWrongAnswer(fmt::format("FID {:#x} was not released", fid));
      waits.Spawn(WaitForRestore(fid, results[index].action_id()));
    }
  }
  co_await waits.WaitUntilAtMost(0);
  if (!results.empty()) report_.restore_seconds = Seconds(GetNow() - load_start_time_).count();
}

Task<> MixedLoad::WaitForRestore(Fid fid, uint64_t action_id) {
  const Status status = co_await group_.GetClient(0).WaitForAction(fid, action_id);
  if (status.code() == pb::STALE) {
    ++report_.restores_cancelled;
  } else if (report_.CheckStatus(status, "restore", fmt::format("FID {:#x}", fid))) {
    ++report_.restores_completed;
  }
}

Task<> MixedLoad::RunStep(Step& step, TimePoint start_time) {
  const TimePoint end_time = start_time + ToDuration(options_.step_seconds);
  const size_t max_call_count = options_.max_calls_per_client * group_.client_count();
  std::exponential_distribution<double> gap(step.offered_rate);
  TaskScope calls;
  for (TimePoint arrival_time = start_time; (arrival_time += ToDuration(gap(group_.random()))) < end_time;) {
    if (arrival_time > GetNow()) co_await SleepUntil(arrival_time);
    if (calls.GetTaskCount() < max_call_count) {
      calls.Spawn(RunArrival(step, start_time, arrival_time));
    } else {
      ++step.dropped_count;
    }
  }
  co_await calls.WaitUntilAtMost(0);
  step.duration_seconds = options_.step_seconds;
}

Task<> MixedLoad::RunArrival(Step& step, TimePoint start_time, TimePoint arrival_time) {
  step.start_delay.Record(GetNow() - arrival_time);
  Client& client = group_.PickClient();
  const bool is_uniform = Draw(options_.uniform_share);
  campaign::Operation operation = campaign::DrawOperation(group_.random());
  operation = co_await (is_uniform ? RunUniformOperation(client, operation) : RunZipfOperation(client, operation));
  const TimePoint now = GetNow();
  step.operations[operation].Record(now - arrival_time);
  if (is_uniform) step.uniform.Record(now - arrival_time);
  const size_t second = (now - start_time) / 1s;
  step.completions_by_second.resize(std::max(step.completions_by_second.size(), second + 1));
  ++step.completions_by_second[second];
}

Task<> MixedLoad::VerifyRemovedNames(Directory& directory) {
  for (const std::string& name : directory.removed_names) {
    co_await CheckAbsence(group_.PickClient(), directory.fid, name);
  }
}

Task<> MixedLoad::VerifyAndRemove(File file) {
  Client& client = group_.GetClient(0);
  co_await CheckFile(client, file);
  if (file.imported_index) {
    const Result<OpenedFile> opened = co_await client.Open(group_.caller, file.fid, kReadAccess);
    if (!report_.CheckStatus(opened.status(), "open", file.name)) co_return;
    const SyntheticCopy copy = tree_.GetFirstCopy(*file.imported_index);
    const Result<std::string> content = co_await client.Read(opened->handle, 0, copy.size + 1, RestoreMode::kFail);
    if (report_.CheckStatus(content.status(), "read", file.name) && *content != copy.ComputeContent(0, copy.size)) {
      report_.AddWrongAnswer(fmt::format("read {}: the content differs from the archive copy", file.name));
    }
    report_.CheckStatus(co_await client.Close(opened->handle), "close", file.name);
  }
  ++report_.verified_file_count;
  co_await RunUnlink(client, file);
}

}  // namespace firn::load
