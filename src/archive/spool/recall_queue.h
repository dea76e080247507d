#pragma once

#include <map>

#include "archive/spool/local_volumes.h"
#include "archive/spool/remote_store.h"
#include "archive/spool/volume_presence.h"
#include "archive/task_limits.h"

namespace firn {

// Downloads volumes to the node's disk. A recall holds no drive and no thread of the node's reactor.
class RecallQueue {
 public:
  using Installer = Function<Task<Status>(VolumeId volume, std::string path)>;

  // `install` durably renames a downloaded file to that of its volume.
  RecallQueue(RemoteStore& remote, TransferDirectory& transfers, LocalVolumes& local, VolumePresence& presence,
              Catalog& catalog, Duration recall_latency, Installer install);

  // Does nothing if too many recalls are pending, so callers repeat it. After a failure, a recall goes on only while
  // they do. A volume that the catalog does not call stored arrives as a spooled one.
  void Start(VolumeId volume, bool is_background);
  void Cancel(VolumeId volume);
  // Of a volume that is not on the disk.
  pb::RecallState GetState(VolumeId volume) const;
  // IO_ERROR from the time at which the downloads of `volume` keep failing while the back end works, until one
  // succeeds.
  Status GetMediumError(VolumeId volume) const;

  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  struct Recall {
    TimePoint overdue_time;
    TimePoint request_time;
    bool is_background = false;
    Status error;
    // Of the consecutive downloads that have failed although the back end worked.
    int medium_failure_count = 0;
    TimePoint first_medium_failure_time;
    TaskScope task;
  };

  Task<> RunRecall(VolumeId volume, Recall& recall);
  Task<Status> RecallVolume(VolumeId volume);
  Task<Status> DownloadVolume(VolumeId volume, std::optional<pb::StoredVolume> stored);
  Task<> RecordFailedDownload(VolumeId volume, Status error);
  Task<> DropEndedRecalls();

  RemoteStore& remote_;
  TransferDirectory& transfers_;
  LocalVolumes& local_;
  VolumePresence& presence_;
  Catalog& catalog_;
  const Duration recall_latency_;
  Installer install_;
  ConcurrencyLimit downloads_;
  uint64_t completed_count_ = 0;
  Notifier recall_ended_;
  std::map<VolumeId, Status> medium_errors_;
  std::map<VolumeId, Recall> recalls_;
  TaskScope tasks_;
};

}  // namespace firn
