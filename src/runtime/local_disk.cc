#include "runtime/local_disk.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <map>

#include "common/checksum.h"
#include "common/limits.h"
#include "runtime/corrupt_store.h"
#include "runtime/local_file.h"
#include "runtime/log_writer.h"
#include "runtime/rocksdb_store.h"
#include "runtime/worker_pool.h"
#include "runtime/write_back.h"

namespace firn {
namespace {

// A WriteAndSync up to this size is a log commit, and has threads of its own so that it never queues behind bulk I/O.
constexpr size_t kMaxLogWriteSize = 256 * kKiB;
constexpr size_t kLogThreadCount = 16;
constexpr size_t kBulkThreadCount = 64;
// For all other disks of a data node. Each occupies a few at most, so those that hang leave threads to the others.
constexpr size_t kDataDiskThreadCount = 256;
constexpr size_t kPageSize = 4 * kKiB;
constexpr size_t kDirectAlignment = 4 * kKiB;  // A multiple of the logical block sizes of disks.
// A log's sync waits for all that is queued at the device, so a larger write goes there one slice at a time.
constexpr size_t kMaxSliceSize = 256 * kKiB;
// For the zeros of a new log file, which are written while the log is busy.
constexpr size_t kPreparationSliceSize = 64 * kKiB;

struct DiskPools {
  WorkerPool& log;
  WorkerPool& bulk;
};

Status CheckCall(int result, std::string_view action, const std::string& path) {
  const int error_number = errno == EDQUOT ? ENOSPC : errno;
  return result == 0 ? Status() : MakeErrnoStatus(error_number, fmt::format("cannot {} {}", action, path));
}

// The blocking operations on an open file. Jobs share it, so it stays open until the last has finished.
struct BlockingFile {
  Result<std::string> Read(uint64_t offset, uint64_t length) const {
    // A length far beyond the end of the file must not be allocated.
    const Result<uint64_t> size = GetSize();
    FIRN_RETURN_IF_ERROR(size);
    std::string data(std::min(length, *size - std::min(offset, *size)), '\0');
    for (size_t read_size = 0; read_size < data.size();) {
      const ssize_t count =
          pread(descriptor.Get(), &data[read_size], data.size() - read_size, static_cast<off_t>(offset + read_size));
      if (count < 0) return CheckCall(-1, "read", path);
      if (count == 0) data.resize(read_size);
      read_size += count;
    }
    return data;
  }

  // Direct I/O, because POSIX_FADV_DONTNEED keeps a folio that the range covers only in part, and evicts hot data.
  Result<std::string> ReadFromMedium(uint64_t offset, uint64_t length) const {
    const UniqueDescriptor direct(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
    // A file system without direct I/O, such as tmpfs, has no medium behind its cache.
    if (!direct.IsOpen()) return errno == EINVAL ? Read(offset, length) : CheckCall(-1, "open", path);
    const Result<uint64_t> size = GetSize();
    FIRN_RETURN_IF_ERROR(size);
    length = std::min(length, *size - std::min(offset, *size));
    const uint64_t head_size = offset % kDirectAlignment;
    const uint64_t aligned_size = (head_size + length + kDirectAlignment - 1) / kDirectAlignment * kDirectAlignment;
    std::string data(aligned_size + kDirectAlignment, '\0');
    const size_t padding_size = -reinterpret_cast<uintptr_t>(data.data()) % kDirectAlignment;
    uint64_t read_size = 0;
    while (read_size < head_size + length) {
      const ssize_t count = pread(direct.Get(), &data[padding_size + read_size], aligned_size - read_size,
                                  static_cast<off_t>(offset - head_size + read_size));
      if (count < 0) return CheckCall(-1, "read", path);
      read_size += count;
      if (count == 0 || count % kDirectAlignment != 0) break;  // The end of the file.
    }
    data.resize(padding_size + std::clamp(read_size, head_size, head_size + length));
    data.erase(0, padding_size + head_size);
    return data;
  }

  Status Write(uint64_t offset, std::string_view data) const {
    return WriteFully(descriptor.Get(), offset, data, path);
  }

  // The kernel caches one large write in large folios, and a later small write then syncs slower. Zeros from offset 0
  // prepare a log file for small writes, so they are written page by page. See journal/disk.md.
  Status WriteAndSync(uint64_t offset, std::string_view data) const {
    const bool prepares_log = offset == 0 && data.find_first_not_of('\0') == data.npos;
    const size_t step = prepares_log ? kPageSize : kMaxSliceSize;
    while (!data.empty()) {
      // A slice ends at a multiple of `step` in the file, so that no page is written back twice.
      const std::string_view slice = data.substr(0, step - offset % step);
      data.remove_prefix(slice.size());
      FIRN_RETURN_IF_ERROR(Write(offset, slice));
      offset += slice.size();
      if (data.empty() || (prepares_log && offset % kPreparationSliceSize != 0)) continue;
      const uint64_t unwritten_size = prepares_log ? kPreparationSliceSize : slice.size();
      FIRN_RETURN_IF_ERROR(WriteBack(offset - unwritten_size, unwritten_size));
    }
    return Sync();
  }

  // A later sync does not report the error again.
  Status WriteBack(uint64_t offset, uint64_t size) const {
    constexpr unsigned kFlags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    return CheckCall(sync_file_range(descriptor.Get(), static_cast<off_t>(offset), static_cast<off_t>(size), kFlags),
                     "write back", path);
  }

  Status Sync() const { return CheckCall(fdatasync(descriptor.Get()), "sync", path); }
  Status Truncate(uint64_t size) const {
    return CheckCall(ftruncate(descriptor.Get(), static_cast<off_t>(size)), "truncate", path);
  }

  Result<uint64_t> GetSize() const {
    struct stat attributes{};
    FIRN_RETURN_IF_ERROR(CheckCall(fstat(descriptor.Get(), &attributes), "stat", path));
    return static_cast<uint64_t>(attributes.st_size);
  }

  UniqueDescriptor descriptor;
  std::string path;
};

class LocalFile final : public File {
 public:
  LocalFile(DiskPools& pools, BlockingFile file)
      : pools_(pools), file_(std::make_shared<const BlockingFile>(std::move(file))) {}

  Task<Result<std::string>> Read(uint64_t offset, uint64_t length) override {
    return pools_.bulk.Run([file = file_, offset, length] { return file->Read(offset, length); });
  }

  Task<Result<std::string>> ReadFromMedium(uint64_t offset, uint64_t length) override {
    return pools_.bulk.Run([file = file_, offset, length] { return file->ReadFromMedium(offset, length); });
  }

  Task<Status> Write(uint64_t offset, std::string data) override {
    return pools_.bulk.Run([file = file_, offset, data = std::move(data)] {
      Status status = file->Write(offset, data);
      StartWriteBack(file->descriptor.Get(), offset, data.size());
      return status;
    });
  }

  Task<Status> Sync() override {
    return pools_.bulk.Run([file = file_] { return file->Sync(); });
  }

  Task<Status> WriteAndSync(uint64_t offset, std::string data) override {
    if (LogWriter* writer = LogWriter::GetCurrent()) {
      const std::optional<Status> status = co_await writer->Append(file_, file_->path, offset, data);
      co_return status ? *status : file_->WriteAndSync(offset, data);
    }
    WorkerPool& pool = data.size() <= kMaxLogWriteSize ? pools_.log : pools_.bulk;
    co_return co_await pool.Run(
        [file = file_, offset, data = std::move(data)] { return file->WriteAndSync(offset, data); });
  }

  Task<Status> Truncate(uint64_t size) override {
    return pools_.bulk.Run([file = file_, size] { return file->Truncate(size); });
  }

  Task<Result<uint64_t>> GetSize() override {
    return pools_.bulk.Run([file = file_] { return file->GetSize(); });
  }

 private:
  DiskPools& pools_;
  const std::shared_ptr<const BlockingFile> file_;
};

Result<std::vector<std::string>> ListLocalDirectory(const std::filesystem::path& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return MakeErrnoStatus(error.value(), "cannot list " + path.native());
  std::ranges::sort(names);
  return names;
}

// Syncs every level, because a directory that exists may be the unsynced work of a crashed process or another job.
Status CreateDirectoryBelow(std::filesystem::path parent, const std::filesystem::path& relative_path) {
  FIRN_RETURN_IF_ERROR(CreateLocalDirectory(parent / relative_path));
  for (const std::filesystem::path& name : relative_path) {
    FIRN_RETURN_IF_ERROR(SyncLocalDirectory(parent));
    parent /= name;
  }
  return {};
}

Status RemoveDirectoryAtomically(const std::filesystem::path& path) {
  const std::filesystem::path renamed_path = path.native() + ".removed";
  std::error_code error;
  std::filesystem::remove_all(renamed_path, error);  // Left by a crash.
  if (!error && std::filesystem::exists(path, error)) {
    FIRN_RETURN_IF_ERROR(CheckCall(rename(path.c_str(), renamed_path.c_str()), "rename", path.native()));
    FIRN_RETURN_IF_ERROR(SyncLocalDirectory(path.parent_path()));
    std::filesystem::remove_all(renamed_path, error);
  }
  return error ? MakeErrnoStatus(error.value(), "cannot remove " + path.native()) : Status();
}

// 0 if the file system has no projects. statvfs reports a project's quota as the space of its directories.
uint32_t GetProjectId(const std::filesystem::path& directory) {
  const Result<UniqueDescriptor> descriptor = OpenLocalFile(directory, O_RDONLY | O_DIRECTORY);
  fsxattr attributes{};
  return descriptor.ok() && ioctl(descriptor->Get(), FS_IOC_FSGETXATTR, &attributes) == 0 ? attributes.fsx_projid : 0;
}

Result<DiskSpace> MeasureSpace(const std::filesystem::path& directory) {
  struct statvfs space{};
  struct stat status{};
  FIRN_RETURN_IF_ERROR(CheckCall(statvfs(directory.c_str(), &space), "get the free space of", directory.native()));
  FIRN_RETURN_IF_ERROR(CheckCall(stat(directory.c_str(), &status), "get the status of", directory.native()));
  return DiskSpace{.total_bytes = space.f_blocks * space.f_frsize,
                   .available_bytes = space.f_bavail * space.f_frsize,
                   .pool_id = MixBits(status.st_dev) + GetProjectId(directory),
                   .directory_id = MixBits(status.st_dev) + status.st_ino};
}

// The files of a directory, without key-value stores. The pools must finish their jobs before it is destroyed.
class DirectoryDisk : public Disk {
 public:
  DirectoryDisk(std::filesystem::path root, DiskPools pools) : root_(std::move(root)), pools_(pools) {}

  Task<Result<std::shared_ptr<File>>> OpenFile(std::string path, OpenMode mode) override {
    return pools_.bulk.Run([this, path = root_ / path, mode]() -> Result<std::shared_ptr<File>> {
      const int flags = (mode == OpenMode::kReadOnly ? O_RDONLY : O_RDWR) | (mode == OpenMode::kCreate ? O_CREAT : 0);
      Result<UniqueDescriptor> descriptor = OpenLocalFile(path, flags);
      FIRN_RETURN_IF_ERROR(descriptor);
      return std::shared_ptr<File>(std::make_shared<LocalFile>(pools_, BlockingFile{*std::move(descriptor), path}));
    });
  }

  Task<Status> RemoveFile(std::string path) override {
    return pools_.bulk.Run([path = root_ / path] { return CheckCall(unlink(path.c_str()), "remove", path.native()); });
  }

  Task<Status> RenameFile(std::string source_path, std::string target_path) override {
    return pools_.bulk.Run([source = root_ / source_path, target = root_ / target_path] {
      return CheckCall(rename(source.c_str(), target.c_str()), "rename", source.native());
    });
  }

  Task<Status> CreateDirectory(std::string path) override {
    return pools_.bulk.Run([this, path] { return CreateDirectoryBelow(root_, path); });
  }

  Task<Result<std::vector<std::string>>> ListDirectory(std::string path) override {
    return pools_.bulk.Run([path = root_ / path] { return ListLocalDirectory(path); });
  }

  Task<Status> SyncDirectory(std::string path) override {
    return pools_.bulk.Run([path = root_ / path] { return SyncLocalDirectory(path); });
  }

  Task<Result<DiskSpace>> GetSpace() override {
    return pools_.bulk.Run([this] { return MeasureSpace(root_); });
  }

  Task<Result<std::unique_ptr<KeyValueStore>>> OpenStore(std::string /*path*/, StoreOptions /*options*/) override {
    co_return pb::NOT_SUPPORTED;
  }
  Task<Status> RemoveStore(std::string /*path*/) override { co_return pb::NOT_SUPPORTED; }

 protected:
  const std::filesystem::path root_;
  DiskPools pools_;
};

class LocalDisk final : public DirectoryDisk {
 public:
  LocalDisk(std::filesystem::path root, uint64_t store_memory_limit)
      : DirectoryDisk(std::move(root), {log_pool_, bulk_pool_}), store_factory_(store_memory_limit) {}

  Task<Result<DiskSpace>> GetSpace() override {
    const Result<DiskSpace> space = co_await DirectoryDisk::GetSpace();
    if (space.ok()) store_factory_.SetDiskSpace(*space);
    co_return space;
  }

  Task<Result<std::unique_ptr<KeyValueStore>>> OpenStore(std::string path, StoreOptions options) override {
    return pools_.bulk.Run([this, path, options]() -> Result<std::unique_ptr<KeyValueStore>> {
      FIRN_RETURN_IF_ERROR(CreateDirectoryBelow(root_, path));
      return store_factory_.OpenStore(root_ / path, options);
    });
  }

  Task<Status> RemoveStore(std::string path) override {
    return pools_.bulk.Run([path = root_ / path] { return RemoveDirectoryAtomically(path); });
  }

  Task<Status> DiscardStore(std::string path) override {
    return pools_.bulk.Run([path = root_ / path] {
      std::error_code error;
      return std::filesystem::exists(path, error) || error ? DiscardCorruptStore(path) : Status();
    });
  }

 private:
  const RocksDbFactory store_factory_;
  // Last, because their destructors wait for jobs that use the other members.
  WorkerPool log_pool_{"firn-disk-log", kLogThreadCount, LoopOptions::GetDefaultPollDuration() / 5};
  WorkerPool bulk_pool_{"firn-disk", kBulkThreadCount, LoopOptions::GetDefaultPollDuration() / 20};
};

struct DataDisks {
  std::map<std::string, DirectoryDisk> disks;
  WorkerPool pool{"firn-data-disk", kDataDiskThreadCount};
};

}  // namespace

std::unique_ptr<Disk> CreateLocalDisk(std::filesystem::path root, uint64_t store_memory_limit) {
  return std::make_unique<LocalDisk>(std::move(root), store_memory_limit);
}

std::function<Disk&(const std::string& path)> CreateDataDiskSource(std::filesystem::path data_directory) {
  return [data_directory, state = std::make_shared<DataDisks>()](const std::string& path) -> Disk& {
    return state->disks.try_emplace(path, data_directory / path, DiskPools{state->pool, state->pool}).first->second;
  };
}

}  // namespace firn
