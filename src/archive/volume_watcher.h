#pragma once

#include <map>

#include "archive/copy_repairer.h"
#include "archive/volume_store.h"
#include "rpc/server.h"

namespace firn {

// Notices absent and truncated volumes. A pass costs one size for each volume, however many copies it has, and needs
// neither a drive nor a shard. Serves CheckVolumes.
class VolumeWatcher {
 public:
  VolumeWatcher(Network& network, VolumeStore& store, CopyRepairer& repairer, Duration min_pause);

  // Returns the result of a pass that begins after the call.
  Task<Status> CheckVolumes();

 private:
  struct Request {
    uint64_t pass = 0;  // The first one that began after the request's arrival.
    TimePoint last_poll_time;
  };

  Task<Result<pb::Empty>> WaitForPass(const pb::CheckVolumesRequest& request);
  void RequestPass(uint64_t pass);
  Task<> RunPasses();
  Task<Status> CheckAllVolumes();
  Task<Status> CheckVolume(VolumeEntry volume);

  VolumeStore& store_;
  CopyRepairer& repairer_;
  const Duration min_pause_;
  std::map<uint64_t, Request> requests_;  // By request_id.
  uint64_t requested_pass_ = 0;
  uint64_t started_pass_ = 0;
  uint64_t finished_pass_ = 0;
  Status last_result_;
  Notifier pass_requested_;
  Notifier pass_finished_;
  TaskScope tasks_;
  RpcServer server_;
};

}  // namespace firn
