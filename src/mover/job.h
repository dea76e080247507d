#pragma once

#include <algorithm>

#include "archive/archive_client.h"
#include "data/chunk_client.h"
#include "mover/claim_tracker.h"
#include "mover/temporary_file_writer.h"

namespace firn::mover {

// What a mover's jobs share.
struct JobContext {
  const ClusterConfig& config;
  ShardRouter& router;
  ArchiveClient& archive;
  ChunkClient& chunks;
  ClaimTracker& claims;
  TemporaryFileWriter& temporary_files;
};

// An assignment as the scheduler last sent it.
struct JobControl {
  bool IsDraining() const { return assignment.state() != pb::ASSIGNMENT_RUNNING; }

  pb::Assignment assignment;
  Notifier changed;  // Notified when the state changes, and by the job's own tasks when they make progress.
};

// How long a job waits for the drive that the scheduler has assigned: a dead mover's lease may have to lapse first.
inline constexpr Duration kDriveWaitTimeout = 10s;

// The bytes that one drive transfers in `duration`, within limits that bound memory and the number of calls.
inline uint64_t GetTransferSize(const ClusterConfig& config, std::chrono::duration<double> duration) {
  const double size = static_cast<double>(config.archive_bandwidth) * duration.count();
  return static_cast<uint64_t>(std::clamp<double>(size, 64 * kKiB, 256 * kMiB));
}

// Each runs one assignment to its end. Cancelling the task frees the drives and returns the claims.
Task<Status> RunRestoreJob(JobContext context, JobControl& control);
Task<Status> RunArchiveJob(JobContext context, JobControl& control);

}  // namespace firn::mover
