#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "client/namespace_reader.h"
#include "client/upload_window.h"
#include "client/write_budget.h"
#include "data/chunk_client.h"

namespace firn {

// How long written data waits for space that the tiering policy is freeing. A write or a flush that waits for the data
// must get its NO_SPACE, and not time out first.
inline constexpr Duration kSpaceTimeout = 8s;
inline constexpr Duration kSpaceRetryDelay = 200ms;
static_assert(kSpaceTimeout + kSpaceRetryDelay < kRequestTimeout);

// Stores new chunks under current epochs, and tracks whether the data nodes are running out of space.
class ChunkUploader {
 public:
  ChunkUploader(ChunkClient& chunks, SessionPool& sessions, NamespaceReader& reader, WriteBudget& write_budget)
      : chunks_(chunks), sessions_(sessions), reader_(reader), write_budget_(write_budget) {}

  // Retries until the chunk is durable or has failed permanently. Fails with NO_SPACE if the disks are full and
  // the tiering policy does not free enough of them within kSpaceTimeout. The default nonce is random.
  Task<Result<ChunkId>> Store(Fid fid, std::shared_ptr<const std::string> data, std::optional<uint64_t> nonce = {});

  // No later call of Store uses a lower placement version; see CommitWrite.placement_version.
  uint64_t GetPlacementVersion() const { return sessions_.GetRouter().GetMap().chunk_placement_version(); }

  // The latest time at which an upload has succeeded, has ended a pause, or was known to be on its way.
  TimePoint GetProgressTime() const;
  bool IsMakingProgress() const { return GetNow() < GetProgressTime() + kRequestTimeout; }
  bool IsUploading(Fid fid) const { return uploading_files_.contains(fid); }
  // For a write that must not fail: waits while the backlog is full and uploads succeed, for up to kRequestTimeout.
  Task<> WaitForBacklog();
  bool IsBacklogFull() const { return window_.IsBacklogFull(); }

  // After EPOCH_FENCED: makes later calls of Store use an epoch that is not fenced.
  Task<Status> RefreshEpoch(Fid fid);

  // Counts a buffered write, and returns true if it might not fit. Starts a check of the capacity if the last is old.
  bool RecordWrite(uint64_t byte_count);

 private:
  Task<Result<ChunkId>> Upload(Fid fid, std::shared_ptr<const std::string> data, uint64_t nonce);
  Task<> PostponeFences();
  Task<> CheckCapacity();
  Task<bool> WaitForDiskSpace(Fid fid, uint64_t byte_count, TimePoint deadline);

  ChunkClient& chunks_;
  SessionPool& sessions_;
  NamespaceReader& reader_;
  WriteBudget& write_budget_;
  UploadWindow window_;
  struct UploadingFile {
    TimePoint start_time = GetNow();
    size_t chunk_count = 0;
  };
  std::map<Fid, UploadingFile> uploading_files_;
  TimePoint progress_time_;
  std::multiset<TimePoint> deadlines_;  // Of the running uploads.
  uint64_t written_total_ = 0;
  uint64_t safe_total_ = UINT64_MAX;  // Up to this written_total_, the last check found enough space.
  bool has_failed_for_space_ = false;
  TimePoint refusal_time_;  // Since when has_failed_for_space_ is set.
  TimePoint next_check_time_;
  TaskScope tasks_;
  TaskScope postponement_;
};

}  // namespace firn
