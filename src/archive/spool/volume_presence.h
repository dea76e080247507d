#pragma once

#include <map>
#include <set>

#include "archive/spool/local_volumes.h"
#include "archive/spool/remote_store.h"
#include "archive/task_limits.h"

namespace firn {

// Keeps the catalog's record of whether the back end still has each stored volume, and at which size.
class VolumePresence {
 public:
  VolumePresence(RemoteStore& remote, LocalVolumes& local, Catalog& catalog);

  // Asks for the sizes of the volumes that `listing` lacks, the damaged ones and a few others.
  Task<Status> CheckAllVolumes(const Result<RemoteStore::Listing>& listing, TimePoint listing_start_time);
  // Why the last such check has failed, or which stored volume the listings keep omitting.
  const Status& GetError() const { return error_.ok() ? omission_error_ : error_; }

  // Asks for the sizes of the stored ones among `volumes`; see VolumeDevice::ConfirmVolumes. Without `min_query_time`,
  // a slow answer is replaced by a recent one, unless the volume is suspect.
  Task<std::map<VolumeId, Status>> ConfirmVolumes(std::set<VolumeId> volumes, std::optional<TimePoint> min_query_time);

  // The stored volumes whose index the back end has lost.
  const std::set<VolumeId>& GetUnindexedVolumes() const { return unindexed_volumes_; }
  void ForgetUnindexedVolume(VolumeId volume) { unindexed_volumes_.erase(volume); }

  // `size` comes from RemoteStore. A lost volume that is still cached is spooled again.
  void RecordSize(VolumeId volume, uint64_t size);

  // A download that differs from its upload makes the stored `volume` an altered one, until its RecordVerification.
  void RecordDownload(VolumeId volume, bool matches_upload);
  // The contracts are those of VolumeDevice.
  void RecordVerification(VolumeId volume);
  const std::set<VolumeId>& GetUnverifiedVolumes() const { return unverified_volumes_; }

 private:
  struct Query {
    bool is_running = false;
    std::optional<TimePoint> answer_time;
    TimePoint answered_query_time;  // When the last answer was asked for.
    Status error;
  };

  Task<Status> CompareListing(const RemoteStore::Listing& listing);
  void RecordOmissions(std::set<VolumeId> unlisted_volumes);
  Task<Status> QuerySize(VolumeId volume);
  Task<Status> QueryIndex(VolumeId volume);
  static bool IsAnsweredSince(const Query& query, TimePoint time);
  Task<> RunQuery(VolumeId volume);

  RemoteStore& remote_;
  LocalVolumes& local_;
  Catalog& catalog_;
  ConcurrencyLimit calls_;
  Status error_;
  Status omission_error_;
  std::set<VolumeId> unlisted_volumes_;    // Those of the last listing's omissions that were not known to be lost.
  std::optional<TimePoint> listing_time_;  // The start of the last successful check of all volumes.
  VolumeId sample_cursor_ = 0;
  std::map<VolumeId, Query> queries_;
  std::set<VolumeId> suspect_volumes_;  // The back end has given a new size or absence, and has not repeated it yet.
  std::set<VolumeId> unindexed_volumes_;
  std::set<VolumeId> unverified_volumes_;  // After a start, the check of all volumes finds the altered ones again.
  Notifier query_ended_;
  TaskScope tasks_;
};

}  // namespace firn
