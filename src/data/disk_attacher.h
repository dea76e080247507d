#pragma once

#include <map>
#include <set>
#include <string>

#include "data/disk_set.h"

namespace firn {

// Watches the paths of a data node's disks, attaches the disk that each holds, and applies the operator's changes.
//
// A disk is recognized by the name of its top directory, which has the cluster, the node and a random id. A path is
// formatted only on the operator's command, or if the index has never seen a disk there and has not been lost.
class DiskAttacher {
 public:
  DiskAttacher(const Environment& environment, ChunkIndex& index, DiskSet& disks);

  // Returns once the disks that answer have been replayed. Fails only for the data directory.
  Task<Status> Start();

  pb::DiskList ListDisks();
  Task<Status> ChangeDisk(const pb::ChangeDiskRequest& request);

 private:
  struct Slot {
    bool may_add_disk = false;
    Status error;  // Of the last attempt to attach.
    bool has_finished_attempt = false;
    TimePoint deadline;  // Nothing waits longer for the path to answer.
    TaskScope tasks;
  };

  // If `directory` of `disk`, which the index does not know, has segments, records each new path as a missing disk.
  Task<Status> DetectLostIndex(Disk& disk, std::string directory);
  bool HasRecord(uint64_t id) const;
  bool HasRecord(const std::string& path) const;
  Task<> WaitForAttempts();
  void StartSlot(const std::string& path, bool may_add_disk);
  Task<> WatchPath(std::string path, Slot& slot);
  Task<Status> AttachDisk(const std::string& path, bool may_add_disk);
  // The node's disk that has one of the directories `names`, if any. Updates its path.
  Result<DataDisk*> FindKnownDisk(const std::string& path, const std::vector<std::string>& names);
  std::optional<uint64_t> FindOwnId(const std::vector<std::string>& names) const;
  // The id of the disk at `path`, which is formatted if `names` is empty.
  Task<Result<uint64_t>> ClaimDisk(const std::string& path, const std::vector<std::string>& names);
  std::string GetDirectoryName(uint64_t id) const { return fmt::format("{}{:016x}", name_prefix_, id); }
  Status RequireLevel() const;
  Status StoreLevel() const;

  Task<Status> AddDisk(std::string path);
  Task<Status> ReplaceDisk(std::string path);
  Status DrainDisk(DataDisk& disk);
  Status RemoveDisk(DataDisk& disk, bool is_forced);
  Status CheckOtherDiskIsActive(const DataDisk& disk);
  pb::DiskStatus DescribeDisk(DataDisk& disk);

  const Environment& environment_;
  ChunkIndex& index_;
  DiskSet& disks_;
  const std::string name_prefix_;
  bool may_format_ = false;  // Not before the start knows whether the index was lost.
  bool has_started_ = false;
  std::set<uint64_t> claimed_directories_;  // The ids of those that are being formatted.
  Notifier attempt_finished_;
  std::map<std::string, Slot> slots_;  // By path, without the data directory.
};

}  // namespace firn
