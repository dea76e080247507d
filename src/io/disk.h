#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "io/key_value_store.h"
#include "io/task.h"

namespace firn {

// An open file. Operations that are in flight together complete in any order, and one whose task is cancelled may
// still take effect. Any event loop of the process may call, and the task resumes on that loop.
class File {
 public:
  virtual ~File() = default;

  // Short only at the end of the file.
  virtual Task<Result<std::string>> Read(uint64_t offset, uint64_t length) = 0;
  // As Read, but past the page cache, so that it shows what a power loss would leave. For synced data.
  virtual Task<Result<std::string>> ReadFromMedium(uint64_t offset, uint64_t length) = 0;
  virtual Task<Status> Write(uint64_t offset, std::string data) = 0;

  // fdatasync. After a failure, the writes since the last successful sync may be lost even if a later sync succeeds.
  virtual Task<Status> Sync() = 0;

  // Write and then Sync, with one handoff to the I/O thread.
  virtual Task<Status> WriteAndSync(uint64_t offset, std::string data) = 0;

  virtual Task<Status> Truncate(uint64_t size) = 0;
  virtual Task<Result<uint64_t>> GetSize() = 0;
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  // These are 0 if unknown, and may change with a remount.
  uint64_t pool_id = 0;       // Equal for disks that share this space.
  uint64_t directory_id = 0;  // Equal for disks that are one directory.
};

struct StoreOptions {
  // With its own log, Sync is one fdatasync. Without, Sync flushes the memory table: for data that another log covers.
  bool has_own_log = true;
  // The owner can rebuild the content, so a store that is known to be corrupt opens as an empty one.
  bool is_rebuildable = false;
};

// A process's data directory. Paths are relative to it, and "." is the directory itself. A created, renamed or
// removed name is durable only after SyncDirectory of its parent. Threading is as for File.
class Disk {
 public:
  enum class OpenMode { kExisting, kReadOnly, kCreate /* Creates the file if it is absent; does not truncate. */ };

  virtual ~Disk() = default;

  virtual Task<Result<std::shared_ptr<File>>> OpenFile(std::string path, OpenMode mode) = 0;
  virtual Task<Status> RemoveFile(std::string path) = 0;
  virtual Task<Status> RenameFile(std::string source_path, std::string target_path) = 0;

  // Creates `path` and its parents durably. Succeeds if it exists.
  virtual Task<Status> CreateDirectory(std::string path) = 0;
  // The names in `path`, sorted.
  virtual Task<Result<std::vector<std::string>>> ListDirectory(std::string path) = 0;
  virtual Task<Status> SyncDirectory(std::string path) = 0;

  virtual Task<Result<DiskSpace>> GetSpace() = 0;

  // Opens or creates the store in the directory `path`. One event loop uses it.
  virtual Task<Result<std::unique_ptr<KeyValueStore>>> OpenStore(std::string path, StoreOptions options) = 0;
  // Deletes a store that is not open. Succeeds if there is none. A crash leaves the whole store or none of it.
  virtual Task<Status> RemoveStore(std::string path) = 0;
  // The same for a damaged store, whose files may be kept for the operator under another name.
  virtual Task<Status> DiscardStore(std::string path) { return RemoveStore(std::move(path)); }
};

}  // namespace firn
