#pragma once

#include <list>

#include "common/function.h"
#include "io/disk.h"
#include "io/future.h"
#include "io/task_scope.h"

namespace firn {

// The top directory of one of a data node's disks, as a Disk that may fail without harm to the others. It occupies a
// bounded number of threads, and disconnects if an operation hangs or the directory is gone. So nothing is written to a
// bare mount point or to another disk, and a file is absent only in a directory that is present. While disconnected,
// each operation fails at once with IO_ERROR. It has no key-value stores, and only one event loop may use it.
class GuardedDisk final : public Disk {
 public:
  explicit GuardedDisk(Function<void()> handle_disconnection);

  // Only while IsIdle. The files of an earlier connection stay unusable.
  void Connect(Disk& target, std::string directory);
  // Does nothing while disconnected.
  void Disconnect(std::string reason);

  bool IsConnected() const { return target_ != nullptr; }
  // Of the last disconnection.
  const Status& GetError() const { return error_; }
  // False while the target runs an operation, even one that has been given up.
  bool IsIdle() const { return running_jobs_.empty(); }
  // Whether an operation has been running for much longer than a healthy disk needs.
  bool IsStalled() const;

  // Disconnects unless the directory can be listed.
  Task<Status> CheckDirectory();

  Task<Result<std::shared_ptr<File>>> OpenFile(std::string path, OpenMode mode) override;
  Task<Status> RemoveFile(std::string path) override;
  Task<Status> RenameFile(std::string source_path, std::string target_path) override;
  Task<Status> CreateDirectory(std::string path) override;
  Task<Result<std::vector<std::string>>> ListDirectory(std::string path) override;
  Task<Status> SyncDirectory(std::string path) override;
  Task<Result<DiskSpace>> GetSpace() override;
  Task<Result<std::unique_ptr<KeyValueStore>>> OpenStore(std::string path, StoreOptions options) override;
  Task<Status> RemoveStore(std::string path) override;

 private:
  class GuardedFile;
  struct Job {
    Task<> task;
    Function<void(const Status&)> fail;
    std::shared_ptr<File> file;  // Which `task` uses.
    TimePoint start_time;
    int tick_count = 0;
  };

  // Fails unless the connection is still that of `epoch`.
  template <typename T>
  Task<T> RunOperation(uint64_t epoch, Task<T> operation, std::shared_ptr<File> file = nullptr);
  // `start` gets the target. NOT_FOUND is returned only if the directory is present.
  template <typename Start>
  std::invoke_result_t<Start, Disk&> RunOnTarget(Start start);
  std::string GetTargetPath(const std::string& path) const { return directory_ + "/" + path; }
  void StartJobs();
  Task<> RunJob(std::list<Job>::iterator job);
  Task<> RunWatchdog();

  Function<void()> handle_disconnection_;
  Disk* target_ = nullptr;
  std::string directory_;
  uint64_t epoch_ = 0;  // Counts the disconnections.
  Status error_{pb::IO_ERROR, "the disk has not answered since the start"};
  std::list<Job> queued_jobs_;
  std::list<Job> running_jobs_;  // The oldest first.
  Notifier job_started_;
  TaskScope tasks_;
};

}  // namespace firn
