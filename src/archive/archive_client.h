#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/config.h"
#include "io/task.h"
#include "proto/archive.pb.h"
#include "rpc/network.h"

namespace firn {

// Whether a code from ArchiveClient::ConfirmCopies proves that the node has no intact copy. An error does not.
inline bool IsCopyLost(ErrorCode code) { return code == pb::NOT_FOUND || code == pb::CORRUPTED; }

// The copy of an object that starts at `offset` in a reader's volume.
struct CopyToRead {
  ObjectId id;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;  // Any content matches kUnknownChecksum.
};

// A part of a copy's content: kMaxChunkSize bytes at a multiple of that size, except at the end.
struct CopyPiece {
  ObjectId id;
  uint64_t offset = 0;
  std::string data;
  // Each enqueued copy ends with exactly one such piece, an empty copy too. If its status is ok, all the pieces
  // together have matched the checksum. Until then they are unverified.
  bool is_last = false;
  // NOT_FOUND, CORRUPTED or IO_ERROR, only in a last piece: discard the earlier pieces and use another location.
  Status status;
  std::optional<pb::CopyDescriptor> descriptor;  // In the first piece, unless the stored one is damaged.
  uint64_t checksum = 0;                         // Of all the pieces together, in a last piece whose status is ok.
};

// A drive that holds one volume for reading. It renews its lease in the background and releases the drive when it
// is destroyed. The lease lapses within seconds if the process dies or pauses. One task at a time may wait in it.
class VolumeReader {
 public:
  virtual ~VolumeReader() = default;

  // Returns once the volume is in the drive. Errors are those of ReadNext.
  virtual Task<Status> WaitUntilMounted() = 0;

  // Appends to the queue of copies to read; ascending offsets avoid seeks. Reading starts at once and runs a bounded
  // distance ahead of ReadNext, so enqueue more before the queue is empty to keep the drive streaming.
  virtual void Enqueue(std::vector<CopyToRead> copies) = 0;

  // Drops what has not been requested yet of an enqueued copy. Pieces already requested still arrive, and if anything
  // was dropped the last one has the status CANCELED.
  virtual void Skip(const ObjectId& id) = 0;

  // The next pieces in queue order: a few MiB, or up to some hundred small copies. Empty if the queue is empty.
  // An error means that the drive is lost, and every later call fails too.
  virtual Task<Result<std::vector<CopyPiece>>> ReadNext() = 0;
};

// A drive for appending; its lease is as for a VolumeReader. The archive chooses the volumes. Any error means that
// the drive and the unflushed copies are lost, and every later call fails too. One task at a time may wait in it.
class VolumeWriter {
 public:
  virtual ~VolumeWriter() = default;

  // The size of the volume when the writer was opened.
  virtual uint64_t GetStartOffset() const = 0;
  // The node's space for copies at that time.
  virtual uint64_t GetAvailableBytes() const = 0;

  // Adds the next bytes (at most kMaxChunkSize) of the copy `descriptor`; a different id starts a new copy. An empty
  // object takes one call without data. A copy that is left short of its size is abandoned. Small pieces are batched
  // and requests are pipelined, so this waits only while too much is in flight.
  virtual Task<Status> Append(const pb::CopyDescriptor& descriptor, std::string data) = 0;

  struct FlushedCopy {
    ObjectId id;
    // CORRUPTED if the read-back did not match or the copy was left short; STALE if the object has been purged.
    Status status;
    uint64_t checksum = 0;  // XXH3-64 of the bytes given to Append.
    pb::ArchiveLocation location;
  };

  // Makes the copies appended since the last flush (at most kMaxBatchSize) durable, and reads them back against their
  // checksums. Returns them in the order of appending. Only a copy whose status is ok exists.
  virtual Task<Result<std::vector<FlushedCopy>>> Flush() = 0;
};

// The archive nodes as movers, shards and tools see them, whatever their VolumeDevice. `node` is an archive node. Calls
// do not retry a node that fails: they return UNAVAILABLE, UNREACHABLE or TIMED_OUT, and all may be repeated. The
// client must outlive its readers and writers.
class ArchiveClient {
 public:
  static std::unique_ptr<ArchiveClient> Create(Network& network, const ClusterConfig& config);

  virtual ~ArchiveClient() = default;

  // These return as soon as a drive is assigned; the mount delays the first transfer. They fail with BUSY if no drive
  // is free (or another drive holds `volume`) by `wait_deadline`. A deadline in the past tries once without waiting,
  // which is the only form allowed while the caller holds another drive.
  // OpenReader fails with NOT_FOUND if the node has no such volume, and OpenWriter with NO_SPACE.
  virtual Task<Result<std::unique_ptr<VolumeReader>>> OpenReader(NodeId node, uint64_t volume,
                                                                 TimePoint wait_deadline) = 0;
  virtual Task<Result<std::unique_ptr<VolumeWriter>>> OpenWriter(NodeId node, TimePoint wait_deadline) = 0;

  // As OpenReader, but it waits for an idle drive, and loses it to any other reader or writer.
  virtual Task<Result<std::unique_ptr<VolumeReader>>> OpenRepackingReader(NodeId node, uint64_t volume,
                                                                          TimePoint wait_deadline) = 0;

  // For the second copies of what `first` will write. Does not wait. It prefers a volume of the same size, so that
  // volumes stay in pairs with the same objects, either of which serves a restore.
  virtual Task<Result<std::unique_ptr<VolumeWriter>>> OpenMirrorWriter(NodeId node, const VolumeWriter& first) = 0;

  // For each of `objects` (at most kMaxBatchSize), in order: OK and the current location if the running process of
  // `node` has a copy with that size and checksum on its disk that was read back and is not known to be bad;
  // NOT_FOUND or CORRUPTED if it certainly has none; otherwise UNAVAILABLE. Needs no drive.
  // `max_answer_age` is that of pb::ConfirmCopiesRequest.
  virtual Task<Result<std::vector<pb::CopyResult>>> ConfirmCopies(
      NodeId node, std::vector<pb::ArchiveObject> objects, Duration timeout,
      std::optional<Duration> max_answer_age = std::nullopt) = 0;

  // Durably removes the node's copies of `ids` (at most kMaxBatchSize), present or not, and refuses later copies
  // with these ids. They belong to one shard, whose `position` must continue the history that the node has seen.
  // Needs no drive.
  virtual Task<Status> PurgeObjects(NodeId node, std::vector<ObjectId> ids, pb::HistoryPosition position,
                                    Duration timeout) = 0;

  // The drives with their mounted volumes, the limits and the statistics.
  virtual Task<Result<pb::ArchiveNodeStatus>> GetNodeStatus(NodeId node, Duration timeout) = 0;

  // The length of the volume in bytes, or 0 if the node does not have it. Needs no drive.
  virtual Task<Result<uint64_t>> GetVolumeSize(NodeId node, uint64_t volume, Duration timeout) = 0;

  // A page of the node's copies with ids above `after`, checked against the volume files. Start with ObjectId{}.
  virtual Task<Result<pb::ListCopiesResponse>> ListCopies(NodeId node, ObjectId after, Duration timeout) = 0;
};

}  // namespace firn
