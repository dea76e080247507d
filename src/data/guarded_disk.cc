#include "data/guarded_disk.h"

namespace firn {
namespace {

constexpr size_t kMaxRunningJobCount = 4;
constexpr Duration kStallDuration = 500ms;
// The timeout counts ticks, so that a pause of the whole process does not disconnect its disks.
constexpr Duration kTickInterval = 1s;
constexpr int kTimeoutTickCount = 20;

template <typename T>
Task<> SetFuture(Task<T> operation, Future<T> future) {
  future.Set(co_await operation);
}

}  // namespace

template <typename T>
Task<T> GuardedDisk::RunOperation(uint64_t epoch, Task<T> operation, std::shared_ptr<File> file) {
  if (epoch != epoch_) co_return error_;
  const Future<T> future;
  queued_jobs_.push_back(
      {SetFuture(std::move(operation), future), [future](const Status& error) { future.Set(error); }, std::move(file)});
  StartJobs();
  T result = co_await future.Take();
  if (epoch != epoch_) co_return error_;
  co_return result;
}

template <typename Start>
std::invoke_result_t<Start, Disk&> GuardedDisk::RunOnTarget(Start start) {
  if (!IsConnected()) co_return error_;
  auto result = co_await RunOperation(epoch_, start(*target_));
  if (result.code() == pb::NOT_FOUND) FIRN_CO_RETURN_IF_ERROR(co_await CheckDirectory());
  co_return result;
}

class GuardedDisk::GuardedFile final : public File {
 public:
  GuardedFile(GuardedDisk& disk, std::shared_ptr<File> file) : disk_(disk), file_(std::move(file)) {}

  Task<Result<std::string>> Read(uint64_t offset, uint64_t length) override {
    return RunOperation(file_->Read(offset, length));
  }
  Task<Result<std::string>> ReadFromMedium(uint64_t offset, uint64_t length) override {
    return RunOperation(file_->ReadFromMedium(offset, length));
  }
  Task<Status> Write(uint64_t offset, std::string data) override {
    return RunOperation(file_->Write(offset, std::move(data)));
  }
  Task<Status> Sync() override { return RunOperation(file_->Sync()); }
  Task<Status> WriteAndSync(uint64_t offset, std::string data) override {
    return RunOperation(file_->WriteAndSync(offset, std::move(data)));
  }
  Task<Status> Truncate(uint64_t size) override { return RunOperation(file_->Truncate(size)); }
  Task<Result<uint64_t>> GetSize() override { return RunOperation(file_->GetSize()); }

 private:
  template <typename T>
  Task<T> RunOperation(Task<T> operation) {
    return disk_.RunOperation(epoch_, std::move(operation), file_);
  }

  GuardedDisk& disk_;
  const uint64_t epoch_ = disk_.epoch_;
  const std::shared_ptr<File> file_;
};

GuardedDisk::GuardedDisk(Function<void()> handle_disconnection)
    : handle_disconnection_(std::move(handle_disconnection)) {
  tasks_.Spawn(RunWatchdog());
}

void GuardedDisk::Connect(Disk& target, std::string directory) {
  target_ = &target;
  directory_ = std::move(directory);
}

void GuardedDisk::Disconnect(std::string reason) {
  if (!IsConnected()) return;
  target_ = nullptr;
  ++epoch_;
  error_ = {pb::IO_ERROR, std::move(reason)};
  for (Job& job : running_jobs_) job.fail(error_);
  for (Job& job : std::exchange(queued_jobs_, {})) job.fail(error_);
  handle_disconnection_();
}

bool GuardedDisk::IsStalled() const {
  return !running_jobs_.empty() && GetNow() - running_jobs_.front().start_time > kStallDuration;
}

Task<Status> GuardedDisk::CheckDirectory() {
  if (!IsConnected()) co_return error_;
  const Result<std::vector<std::string>> names = co_await RunOperation(epoch_, target_->ListDirectory(directory_));
  if (names.ok()) co_return Status();
  Disconnect(names.status().message());
  co_return error_;
}

Task<Result<std::shared_ptr<File>>> GuardedDisk::OpenFile(std::string path, OpenMode mode) {
  Result<std::shared_ptr<File>> file =
      co_await RunOnTarget([&](Disk& target) { return target.OpenFile(GetTargetPath(path), mode); });
  FIRN_CO_RETURN_IF_ERROR(file);
  co_return std::shared_ptr<File>(std::make_shared<GuardedFile>(*this, *std::move(file)));
}

Task<Status> GuardedDisk::RemoveFile(std::string path) {
  return RunOnTarget([this, path](Disk& target) { return target.RemoveFile(GetTargetPath(path)); });
}

Task<Status> GuardedDisk::RenameFile(std::string source_path, std::string target_path) {
  return RunOnTarget([this, source_path, target_path](Disk& target) {
    return target.RenameFile(GetTargetPath(source_path), GetTargetPath(target_path));
  });
}

Task<Status> GuardedDisk::CreateDirectory(std::string path) {
  FIRN_CO_RETURN_IF_ERROR(co_await CheckDirectory());  // The target would create it too.
  co_return co_await RunOnTarget([&](Disk& target) { return target.CreateDirectory(GetTargetPath(path)); });
}

Task<Result<std::vector<std::string>>> GuardedDisk::ListDirectory(std::string path) {
  return RunOnTarget([this, path](Disk& target) { return target.ListDirectory(GetTargetPath(path)); });
}

Task<Status> GuardedDisk::SyncDirectory(std::string path) {
  return RunOnTarget([this, path](Disk& target) { return target.SyncDirectory(GetTargetPath(path)); });
}

// A bare mount point would report the space of another file system.
Task<Result<DiskSpace>> GuardedDisk::GetSpace() {
  const Result<DiskSpace> space = co_await RunOnTarget([](Disk& target) { return target.GetSpace(); });
  FIRN_CO_RETURN_IF_ERROR(co_await CheckDirectory());
  co_return space;
}

Task<Result<std::unique_ptr<KeyValueStore>>> GuardedDisk::OpenStore(std::string /*path*/, StoreOptions /*options*/) {
  co_return pb::NOT_SUPPORTED;
}

Task<Status> GuardedDisk::RemoveStore(std::string /*path*/) { co_return pb::NOT_SUPPORTED; }

void GuardedDisk::StartJobs() {
  while (!queued_jobs_.empty() && running_jobs_.size() < kMaxRunningJobCount) {
    const auto job = queued_jobs_.begin();
    running_jobs_.splice(running_jobs_.end(), queued_jobs_, job);
    job->start_time = GetNow();
    job_started_.NotifyAll();
    tasks_.Spawn(RunJob(job));
  }
}

Task<> GuardedDisk::RunJob(std::list<Job>::iterator job) {
  co_await job->task;
  running_jobs_.erase(job);
  StartJobs();
}

Task<> GuardedDisk::RunWatchdog() {
  while (true) {
    while (running_jobs_.empty()) co_await job_started_.Wait();
    co_await Sleep(kTickInterval);
    for (Job& job : running_jobs_) {
      if (++job.tick_count > kTimeoutTickCount)
        Disconnect(fmt::format("an operation has not returned for {} s", kTimeoutTickCount * kTickInterval / 1s));
    }
  }
}

}  // namespace firn
