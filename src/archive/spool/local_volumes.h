#pragma once

#include <map>
#include <set>

#include <absl/cleanup/cleanup.h>

#include "archive/catalog.h"
#include "archive/volume_device.h"
#include "io/task_scope.h"

namespace firn {

// The volumes on the disk of a node that has a back end, and that disk's space. A *spooled* volume is the node's only
// replica and stays until it is stored. A *cached* one is stored too, and goes when it is idle or its space is needed.
class LocalVolumes {
 public:
  struct Volume {
    uint64_t size = 0;
    uint64_t sequence = 0;  // In the order of arrival.
    bool is_cached = false;
    bool may_be_remote = false;  // The back end may have an object of it.
    bool is_uploading = false;
    bool is_replacement = false;  // Of a file that Discard has removed.
    int reader_count = 0;
    std::optional<TimePoint> last_use_time;
    std::optional<uint64_t> verified_checksum;  // Of a site volume, which is always a cached one.
  };

  LocalVolumes(VolumeDevice& files, Catalog& catalog, Duration cache_duration);

  const std::map<VolumeId, Volume>& GetAll() const { return volumes_; }
  Volume* Find(VolumeId volume);
  // Returns the existing entry, if there is one.
  Volume& Add(VolumeId volume);
  void Forget(VolumeId volume) {
    volumes_.erase(volume);
    discarded_volumes_.erase(volume);
  }
  uint64_t GetNextSequence() const { return next_sequence_; }

  // Removes the file of a cached volume.
  Task<> Evict(VolumeId volume);
  // Evicts a cached file that has given wrong bytes, and returns whether the volume has no file now. Its replacement
  // stays, so that a copy which is wrong in each download is found to be bad.
  bool Discard(VolumeId volume);
  // Call it once the catalog durably calls a spooled volume stored.
  Task<> MarkStored(VolumeId volume);

  uint64_t SumSizes(bool is_cached) const;
  // The size of the largest copy that would fit once the spool is empty.
  Task<Result<DiskSpace>> GetSpace(VolumeDevice::Use use);
  // Whether `byte_count` more bytes can be spooled, and the largest volume can then still be downloaded for its
  // verification.
  Task<Result<bool>> HasSpoolSpace(uint64_t byte_count);

  enum class Purpose { kVerification, kRecall };

  // Runs `download` once the disk has `byte_count` bytes for it and `may_start` holds. Concurrent recalls leave a part
  // of the disk to the spool.
  template <typename T>
  Task<T> RunWithSpace(
      uint64_t byte_count, Purpose purpose, Task<T> download, Function<bool()> may_start = [] { return true; }) {
    co_await WaitForSpace(byte_count, purpose, may_start);
    reserved_bytes_ += byte_count;
    const absl::Cleanup release = [&] { reserved_bytes_ -= byte_count; };
    co_return co_await download;
  }

 private:
  // Evicts idle volumes as needed.
  Task<Result<bool>> MakeSpace(uint64_t byte_count);
  Task<> WaitForSpace(uint64_t byte_count, Purpose purpose, Function<bool()>& may_start);
  // The least recently used cached volume that may be evicted for its space, or 0.
  VolumeId FindIdleVolume() const;
  Task<> RunEviction();

  VolumeDevice& files_;
  Catalog& catalog_;
  const Duration cache_duration_;
  std::map<VolumeId, Volume> volumes_;
  std::set<VolumeId> discarded_volumes_;
  uint64_t next_sequence_ = 0;
  uint64_t reserved_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
