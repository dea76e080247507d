#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/disk.h"
#include "io/event_loop.h"

namespace firn {

enum class ReadSource { kCache, kMedium /* See File::ReadFromMedium. */ };

// Files that are named by a number: ROOT/HHHHHHHHHHHHH/HHHHHHHHHHHHHHHH in hexadecimal, 4,096 to a directory.
// Keeps a bounded number of them open.
class NumberedFiles {
 public:
  NumberedFiles(Disk& disk, std::string root, size_t max_open_count = 256)
      : disk_(disk), root_(std::move(root)), max_open_count_(max_open_count) {}
  virtual ~NumberedFiles() = default;

  virtual std::string GetPath(uint64_t number) const;

  // The numbers from `first` on, ascending. Reads only the directories that can hold them.
  Task<Result<std::vector<uint64_t>>> List(uint64_t first);

  // The name is durable only after SyncName.
  Task<Result<std::shared_ptr<File>>> Create(uint64_t number);
  Task<Status> SyncName(uint64_t number);

  Task<Result<std::shared_ptr<File>>> Open(uint64_t number);

  // The next Open looks up the name again.
  void Close(uint64_t number) { open_files_.erase(number); }
  void CloseAll() { open_files_.clear(); }

  // Exactly `length` bytes. Fails with CORRUPTED if the file is absent or too short.
  Task<Result<std::string>> Read(uint64_t number, uint64_t offset, uint64_t length,
                                 ReadSource source = ReadSource::kCache);

  // The size of what the name refers to now, bypassing the open files; 0 if it is absent.
  Task<Result<uint64_t>> GetSize(uint64_t number);

  // Tries every file, and returns the errors of those that are not durably absent afterwards. Until `pacing_deadline`
  // it pauses after each file, because freeing blocks can occupy the device and delay the syncs of a log. See
  // journal/restore-interference.md.
  Task<std::map<uint64_t, Status>> Remove(std::vector<uint64_t> numbers, TimePoint pacing_deadline = {});

 private:
  // A read-only file is not kept open, because its owner may remove or replace it at any time.
  virtual Disk::OpenMode GetOpenMode(uint64_t /*number*/) const { return Disk::OpenMode::kExisting; }
  std::string GetDirectory(uint64_t number) const;
  Task<Status> RemoveName(uint64_t number);

  Disk& disk_;
  const std::string root_;
  const size_t max_open_count_;
  std::string created_directory_;
  std::map<uint64_t, std::shared_ptr<File>> open_files_;
  uint64_t removal_count_ = 0;
};

// Returns `status`, and if it is an error first tries to cut `file` back to `durable_size`. After a failed sync the
// page cache shows bytes that may never reach the medium, and a recovery must not take them for stored.
Task<Status> TruncateOnError(Status status, File& file, uint64_t durable_size);

}  // namespace firn
