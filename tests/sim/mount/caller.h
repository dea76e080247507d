#pragma once

#include "sim/kernel/kernel_model.h"
#include "sim/mount/file_history.h"
#include "sim/mount/name_history.h"
#include "sim/mount/scenario.h"
#include "sim/mount/shared_content.h"
#include "sim/mount/time_history.h"

namespace firn::sim {

// The directories in which many callers queue. The last ones need long path walks.
inline constexpr auto kQueueDirectories =
    std::to_array<const char*>({"q", "r", "q/1", "q/1/2", "q/1/2/3", "r/1", "r/1/2"});

// What the callers of one run share.
struct WorkloadState {
  const MountScenario& scenario;
  Random& random;
  TimePoint end_time;
  TimePoint slow_mount_end_time;  // Until then, an outage or a high latency can make a shard count a mount as slow.
  TimePoint outage_end_time;
  Duration total_outage_duration{};  // Until `outage_end_time`.
  std::deque<FileHistory> files;
  std::deque<std::vector<NameCall>> name_calls;
  std::map<std::string, TimeHistory> directory_times;
  SharedContent content;
  uint32_t last_stamp = 0;
  uint64_t call_count = 0;
  uint64_t failed_call_count = 0;
  uint64_t long_call_count = 0;  // Of over 10 s.

  // For how long the metadata servers have run.
  Duration GetUptime() const { return std::max(GetNow(), outage_end_time).time_since_epoch() - total_outage_duration; }
  // For a change that ends now. A shard does not wait for a slow mount, which gets the revocation with its next poll.
  Duration GetAnnouncementDeadline() const { return GetUptime() + (GetNow() < slow_mount_end_time ? 1s : 0s); }
};

// One thread of an application. Each Run function makes random calls until the end of the run.
class SimulatedCaller {
 public:
  SimulatedCaller(WorkloadState& state, KernelModel& model, KernelThread& thread)
      : state_(state), random_(state.random), model_(model), thread_(thread) {}

  // Competes for kContestedPaths.
  Task<> RunNameCalls();
  // Reads and changes the inodes of WorkloadState::files.
  Task<> RunFileCalls();
  // Changes its own names in kQueueDirectories.
  Task<> RunQueueCalls();
  // Maps, writes and appends to the file of WorkloadState::content. The other two precede and follow all such calls.
  Task<> RunContentCalls();
  Task<> PrepareContent();
  Task<> CheckFinalContent();

 private:
  // Returns false at the end of the run.
  Task<bool> Think();
  // Checks the duration of `call`, and that its result is in `expected_errors` or is allowed by the scenario.
  Task<int> MakeCall(std::string description, Task<int> call, std::vector<int> expected_errors = {});
  std::string Describe(std::string_view call, std::string_view path) const;

  Task<int> MakeNameCall(NameCall& call);
  Task<int> CreateFile(std::string path, uint64_t& inode);

  Task<> ReadDirectoryTime(std::string path);
  Task<> ReadStatus(const FileHistory& history, const KernelModel::File* file);
  Task<> CheckAccess(const FileHistory& history);
  Task<> ReadBlock(const FileHistory& history, const KernelModel::File& file);
  Task<> ChangeMode(FileHistory& history);
  Task<> ChangeContent(FileHistory& history, KernelModel::File& file);

  SharedContent::Value DrawValue();
  // Runs an fsync or a close.
  Task<int> SyncStores(std::string_view call_name, Task<int> call);
  Task<> UseBlock(const KernelModel::File& file);
  Task<> StoreBlock(const KernelModel::File& file, uint64_t block);
  Task<> WriteBlock(const KernelModel::File& file, uint64_t block);
  Task<> AppendRecord(const KernelModel::File& file);

  WorkloadState& state_;
  Random& random_;
  KernelModel& model_;
  KernelThread& thread_;
  std::vector<SharedContent::Store> unsynced_stores_;
};

}  // namespace firn::sim
