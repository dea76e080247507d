#include "backup/backup_directory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "common/checksum.h"
#include "common/coding.h"
#include "meta/state/record_page.h"

namespace firn::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "FBAK";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kManifestPrefixSize = kMagic.size() + sizeof(uint32_t) + sizeof(uint64_t);
constexpr const char* kManifestPrefix = "backup-";
constexpr const char* kPageDirectory = "pages";
constexpr const char* kLockFile = "lock";
constexpr size_t kPageNameLength = 32;

Status DescribeDamage(const fs::path& path, std::string_view cause) {
  return {pb::CORRUPTED, fmt::format("{} is damaged: {}", path.native(), cause)};
}

// A backup has every name, and the content of small files.
Status CreatePrivateDirectory(const fs::path& path) {
  return mkdir(path.c_str(), 0700) == 0 || errno == EEXIST ? Status() : MakeErrnoStatus(errno, path.native());
}

// Also true for the temporary file of a page, which has a suffix.
bool IsPageFile(const fs::path& path) {
  const std::string name = path.stem();
  return name.size() == kPageNameLength && std::ranges::all_of(name, absl::ascii_isxdigit) &&
         path.parent_path().filename() == name.substr(0, 2);
}

}  // namespace

Result<BackupDirectory> BackupDirectory::Open(const fs::path& path, Mode mode) {
  if (mode == Mode::kWrite) FIRN_RETURN_IF_ERROR(CreateLocalDirectory(path));
  Result<UniqueDescriptor> descriptor = OpenLocalFile(path, O_RDONLY | O_DIRECTORY);
  FIRN_RETURN_IF_ERROR(descriptor);
  struct statfs file_system = {};
  if (fstatfs(descriptor->Get(), &file_system) != 0) return MakeErrnoStatus(errno, path.native());
  BackupDirectory directory;
  directory.ignores_syncfs_ = file_system.f_type == FUSE_SUPER_MAGIC;
  directory.path_ = path;
  directory.descriptor_ = *std::move(descriptor);
  FIRN_RETURN_IF_ERROR(directory.Lock(mode));
  FIRN_RETURN_IF_ERROR(directory.ListBackups());
  return directory;
}

// FUSE and NFS keep the lock on a directory within one host. Version 0.4.0 takes only that one.
Status BackupDirectory::Lock(Mode mode) {
  Result<UniqueDescriptor> file = OpenLocalFile(path_ / kLockFile, mode == Mode::kWrite ? O_RDWR | O_CREAT : O_RDONLY);
  if (mode == Mode::kWrite) FIRN_RETURN_IF_ERROR(file);
  if (file.ok()) lock_file_ = *std::move(file);
  for (const int descriptor : {descriptor_.Get(), lock_file_.Get()}) {
    if (flock(descriptor, LOCK_NB | (mode == Mode::kWrite ? LOCK_EX : LOCK_SH)) != 0 && errno == EWOULDBLOCK)
      return {pb::UNAVAILABLE, fmt::format("another `firn backup` is using {}", path_.native())};
  }
  return {};
}

Status BackupDirectory::ListBackups() {
  numbers_.clear();
  std::error_code error;
  for (fs::directory_iterator entry(path_, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    is_empty_ = false;
    uint64_t number = 0;
    if (absl::SimpleAtoi(absl::StripPrefix(name, kManifestPrefix), &number) &&
        GetManifestPath(number).filename() == name)
      numbers_.push_back(number);
  }
  std::ranges::sort(numbers_);
  return error ? MakeErrnoStatus(error.value(), path_.native()) : Status();
}

fs::path BackupDirectory::GetManifestPath(uint64_t number) const {
  return path_ / fmt::format("{}{:06}", kManifestPrefix, number);
}

fs::path BackupDirectory::GetPagePath(std::string_view hash) const {
  const std::string name = absl::BytesToHexString(std::string(hash));
  return path_ / kPageDirectory / name.substr(0, 2) / name;
}

Result<pb::BackupManifest> BackupDirectory::ReadManifest(uint64_t number) const {
  const fs::path path = GetManifestPath(number);
  const Result<std::string> content = ReadLocalFile(path);
  if (!content.ok()) return Status(pb::CORRUPTED, content.status().message());
  std::string_view bytes = *content;
  if (bytes.size() < kManifestPrefixSize || !bytes.starts_with(kMagic)) return DescribeDamage(path, "it has no header");
  bytes.remove_prefix(kMagic.size());
  if (const auto version = ConsumeBigEndian<uint32_t>(bytes); version != kFormatVersion) {
    return Status(pb::NOT_SUPPORTED, fmt::format("{} has format version {}; this program reads version {}",
                                                 path.native(), version, kFormatVersion));
  }
  const auto checksum = ConsumeBigEndian<uint64_t>(bytes);
  if (checksum != ComputeHash(bytes)) return DescribeDamage(path, "it does not match its checksum");
  return ParseStored<pb::BackupManifest>(bytes);
}

Result<std::string> BackupDirectory::ReadPage(std::string_view hash) const {
  const fs::path path = GetPagePath(hash);
  Result<std::string> compressed = ReadLocalFile(path);
  if (!compressed.ok()) return Status(pb::CORRUPTED, compressed.status().message());
  const Result<std::string> page = meta::DecompressPage(*compressed);
  if (!page.ok()) return DescribeDamage(path, page.status().message());
  if (meta::HashPage(*page) != hash) return DescribeDamage(path, "it does not match its hash");
  return compressed;
}

Status BackupDirectory::WritePage(std::string_view hash, std::string_view compressed) const {
  const fs::path path = GetPagePath(hash);
  // An earlier backup may name this file, and a crash must not leave it half written.
  if (access(path.c_str(), F_OK) == 0) return ReadPage(hash).ok() ? Status() : ReplaceLocalFile(path, compressed, 0600);
  FIRN_RETURN_IF_ERROR(CreatePrivateDirectory(path_ / kPageDirectory));
  FIRN_RETURN_IF_ERROR(CreatePrivateDirectory(path.parent_path()));
  if (ignores_syncfs_) return ReplaceLocalFile(path, compressed, 0600);
  const Result<UniqueDescriptor> file = OpenLocalFile(path, O_WRONLY | O_CREAT);
  FIRN_RETURN_IF_ERROR(file);
  return WriteFully(file->Get(), 0, compressed, path.native());
}

Result<uint64_t> BackupDirectory::AddManifest(const pb::BackupManifest& manifest) {
  if (syncfs(descriptor_.Get()) != 0) return MakeErrnoStatus(errno, fmt::format("cannot sync {}", path_.native()));
  if (ignores_syncfs_) {
    FIRN_RETURN_IF_ERROR(SyncLocalDirectory(path_ / kPageDirectory));
    FIRN_RETURN_IF_ERROR(SyncLocalDirectory(path_));
  }
  // A network file system can lose the lock, or have none.
  for (const pb::ShardBackup& shard : manifest.shards()) {
    for (const pb::BackupPage& page : shard.pages()) {
      if (const fs::path path = GetPagePath(page.hash()); access(path.c_str(), F_OK) != 0)
        return Status(pb::UNAVAILABLE, fmt::format("{} was removed during the backup", path.native()));
    }
  }
  FIRN_RETURN_IF_ERROR(ListBackups());
  const std::string message = manifest.SerializeAsString();
  std::string content(kMagic);
  AppendBigEndian(content, kFormatVersion);
  AppendBigEndian(content, ComputeHash(message));
  const uint64_t number = numbers_.empty() ? 1 : numbers_.back() + 1;
  FIRN_RETURN_IF_ERROR(ReplaceLocalFile(GetManifestPath(number), content + message, 0600));
  numbers_.push_back(number);
  return number;
}

Status BackupDirectory::RemoveOldBackups(size_t kept_count) {
  std::error_code error;
  for (; numbers_.size() > kept_count; numbers_.erase(numbers_.begin())) {
    const fs::path path = GetManifestPath(numbers_.front());
    if (fs::remove(path, error); error) return MakeErrnoStatus(error.value(), path.native());
  }
  return RemoveUnusedPages();
}

Status BackupDirectory::RemoveUnusedPages() {
  std::error_code error;
  if (!fs::exists(path_ / kPageDirectory, error)) return {};
  FIRN_RETURN_IF_ERROR(SyncLocalDirectory(path_));
  FIRN_RETURN_IF_ERROR(ListBackups());
  absl::flat_hash_set<std::string> kept_names;
  for (const uint64_t number : numbers_) {
    const Result<pb::BackupManifest> manifest = ReadManifest(number);
    if (!manifest.ok()) return {};  // It may only be unreadable for now, so no page is known to be unused.
    for (const pb::ShardBackup& shard : manifest->shards()) {
      for (const pb::BackupPage& page : shard.pages()) kept_names.insert(absl::BytesToHexString(page.hash()));
    }
  }
  fs::recursive_directory_iterator entry(path_ / kPageDirectory, error);
  for (; !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    if (entry.depth() == 1 && IsPageFile(entry->path()) && !kept_names.contains(entry->path().filename().native()))
      fs::remove(entry->path(), error);
    if (error) break;
  }
  return error ? MakeErrnoStatus(error.value(), (path_ / kPageDirectory).native()) : Status();
}

}  // namespace firn::backup
