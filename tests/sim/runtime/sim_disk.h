#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/limits.h"
#include "io/disk.h"
#include "io/future.h"
#include "sim/runtime/file_content.h"
#include "sim/runtime/memory_store.h"

namespace firn::sim {

struct DiskConditions {
  // An operation takes between half of its latency and all of it.
  Duration latency = 100us;
  Duration sync_latency = 1ms;

  // Of IO_ERROR. A failed write may have taken effect in part. A failed store write aborts the process.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double sync_error_probability = 0;
  bool is_medium_unreadable = false;  // Only ReadFromMedium fails, as if the page cache held every file.

  // A write that would make the sizes of all files exceed this fails with NO_SPACE. Stores are not counted.
  uint64_t capacity_bytes = 1024 * kGiB;
};

// The durable content of a disk at one time.
struct DiskImage {
  std::set<std::string> directories{"."};
  std::map<std::string, FileContent> files;
  std::map<std::string, MemoryStore> stores;
};

// A disk in memory that keeps across a power loss only what the contract of Disk promises.
class SimDisk final : public Disk {
 public:
  explicit SimDisk(Random& random) : random_(random) {}

  Task<Result<std::shared_ptr<File>>> OpenFile(std::string path, OpenMode mode) override;
  Task<Status> RemoveFile(std::string path) override;
  Task<Status> RenameFile(std::string source_path, std::string target_path) override;
  Task<Status> CreateDirectory(std::string path) override;
  Task<Result<std::vector<std::string>>> ListDirectory(std::string path) override;
  Task<Status> SyncDirectory(std::string path) override;
  Task<Result<DiskSpace>> GetSpace() override;
  Task<Result<std::unique_ptr<KeyValueStore>>> OpenStore(std::string path, StoreOptions options) override;
  Task<Status> RemoveStore(std::string path) override;

  Random& GetRandomSource() { return random_; }
  DiskConditions& GetConditions() { return conditions_; }

  // Inspection and corruption, at any time. The Find methods return null for an absent path.
  std::vector<std::string> ListAllFiles() const;
  FileContent* FindFile(const std::string& path);
  MemoryStore* FindStore(const std::string& path);
  uint64_t GetUsedBytes() const;
  uint64_t GetSyncCount() const { return sync_count_; }
  void FlipBit(const std::string& path, uint64_t offset, int bit = 0);
  DiskImage TakeImage() const;

  // `observer` sees each batch after a store has applied it.
  using StoreObserver = Function<void(const std::string& path, const WriteBatch& batch)>;
  void SetStoreObserver(StoreObserver observer) { store_observer_ = std::move(observer); }
  // `observer` sees the path of each file just before RemoveFile removes it.
  void SetRemovalObserver(Function<void(const std::string& path)> observer) { removal_observer_ = std::move(observer); }

  // Only while no file or store is open, and no operation in flight. Process calls the first two.
  void DropUnsyncedBatches(UnsyncedFate fate);
  void LosePower(UnsyncedFate fate);
  void RestoreImage(DiskImage image);
  void Wipe() { RestoreImage({}); }

  // Whether the running process may have seen an injected error or a flipped bit.
  bool HasInjectedFault() const { return has_returned_error_ || has_flipped_bit_; }
  // Also before the last RestoreImage.
  bool HasEverFlippedBit() const { return has_ever_flipped_bit_; }

 private:
  class SimFile;
  class SimStore;
  using Names = std::map<std::string, std::shared_ptr<FileContent>>;

  // One atomic change of names. A null content removes the name.
  struct NameChange {
    uint64_t sequence;
    Names names;
  };

  // Runs `operation` after the latency, even if the task is cancelled meanwhile.
  template <typename T>
  Task<T> RunAfter(Duration latency, Function<T()> operation) {
    Future<T> future;
    EventLoop::GetCurrent().StartTimer(GetNow() + random_.GetDuration(latency / 2, latency),
                                       [future, run = std::move(operation)]() mutable { future.Set(run()); });
    co_return co_await future.Take();
  }

  Status DrawError(double probability, std::string_view operation);
  Status DrawSyncError();
  Status CheckSpace(const FileContent& content, uint64_t new_size);
  Status CheckDirectory(const std::string& path) const;
  void AddDirectories(std::string path);
  void ChangeNames(Names names);

  Random& random_;
  DiskConditions conditions_;
  std::set<std::string> directories_{"."};
  Names names_;
  Names durable_names_;
  std::vector<NameChange> unsynced_name_changes_;
  std::map<std::string, MemoryStore> stores_;
  std::map<std::string, uint64_t> store_removal_counts_;
  StoreObserver store_observer_;
  Function<void(const std::string&)> removal_observer_;
  uint64_t name_change_count_ = 0;
  uint64_t sync_count_ = 0;
  bool has_returned_error_ = false;
  bool has_flipped_bit_ = false;
  bool has_ever_flipped_bit_ = false;
};

}  // namespace firn::sim
