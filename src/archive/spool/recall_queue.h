#pragma once

#include <map>

#include "archive/spool/local_volumes.h"
#include "archive/spool/remote_store.h"
#include "archive/spool/site_archive.h"
#include "archive/spool/volume_presence.h"
#include "archive/task_limits.h"

namespace firn {

// Downloads volumes to the node's disk. A recall holds no drive and no thread of the node's reactor. A download
// reserves its space even while it waits for a tape, so an overdue one that has no byte yet yields to a new recall.
class RecallQueue {
 public:
  using Installer = Function<Task<Status>(VolumeId volume, std::string path)>;

  // `install` durably renames a downloaded file to that of its volume.
  RecallQueue(RemoteStore& remote, SiteArchive& site, TransferDirectory& transfers, LocalVolumes& local,
              VolumePresence& presence, Catalog& catalog, Duration recall_latency, Installer install);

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
    bool is_waiting_to_download = false;
    int preemption_count = 0;
    std::string download_path;  // Empty unless a download is running.
    TimePoint download_start_time;
    Future<std::optional<Status>> download_result;  // No value for a preemption.
    TaskScope task;
  };

  Task<> RunRecall(VolumeId volume, Recall& recall);
  Task<Status> RecallVolume(VolumeId volume, Recall& recall);
  // Runs the task that `download` returns once it has space, and again after each preemption.
  Task<Status> RunDownload(Recall& recall, uint64_t byte_count, Function<Task<Status>()> download);
  Task<> WaitAndDownload(Recall& recall, uint64_t byte_count, Task<Status> download);
  Task<Status> CountDownload(Recall& recall, Task<Status> download);
  Task<Status> DownloadVolume(VolumeId volume, std::optional<pb::StoredVolume> stored);
  Task<Status> DownloadSiteVolume(pb::CopyRecord copy);
  DownloadObserver MakeObserver(VolumeId volume);
  LocalVolumes::Volume& AddLocalVolume(VolumeId volume, uint64_t size);
  Task<> RunPreemption();
  Task<bool> PreemptIfEmpty(VolumeId volume);
  Task<> RecordFailedDownload(VolumeId volume, Status error);
  Task<> DropEndedRecalls();

  RemoteStore& remote_;
  SiteArchive& site_;
  TransferDirectory& transfers_;
  LocalVolumes& local_;
  VolumePresence& presence_;
  Catalog& catalog_;
  const Duration recall_latency_;
  Installer install_;
  size_t download_count_ = 0;
  TimePoint resumption_time_;  // Until then, the space that a preemption has freed is only for new recalls.
  uint64_t completed_count_ = 0;
  Notifier recall_ended_;
  std::map<VolumeId, Status> medium_errors_;
  std::map<VolumeId, Recall> recalls_;
  TaskScope tasks_;
};

}  // namespace firn
