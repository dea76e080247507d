#include "archive/spool/transfer_directory.h"

#include <set>
#include <tuple>

#include "common/checksum.h"
#include "common/limits.h"
#include "io/event_loop.h"
#include "io/notifier.h"

namespace firn {
namespace {

constexpr uint64_t kPieceSize = 1 * kMiB;
constexpr Duration kCleanupDelay = 2s;  // A cancelled call of the back end may create its file until it notices.
constexpr size_t kNameLength = 16;

bool ContainsAnyName(std::string_view text, const std::set<std::string_view>& names) {
  for (; text.size() >= kNameLength; text.remove_prefix(1)) {
    if (names.contains(text.substr(0, kNameLength))) return true;
  }
  return false;
}

}  // namespace

Task<Result<FileDigest>> ComputeFileDigest(Disk& disk, std::string path, Function<void(std::string_view)> visitor) {
  const Result<std::shared_ptr<File>> file = co_await disk.OpenFile(std::move(path), Disk::OpenMode::kReadOnly);
  if (!file.ok()) co_return Status(pb::IO_ERROR, file.status().message());
  FileChecksum checksum;
  for (uint64_t size = 0;;) {
    const Result<std::string> piece = co_await (*file)->Read(size, kPieceSize);
    FIRN_CO_RETURN_IF_ERROR(piece);
    checksum.Update(*piece);
    visitor(*piece);
    size += piece->size();
    if (piece->size() < kPieceSize) co_return FileDigest{size, checksum.GetDigest()};
  }
}

Task<Status> CopyFileTail(Disk& disk, std::string source_path, std::string target_path, uint64_t offset) {
  const Result<std::shared_ptr<File>> source =
      co_await disk.OpenFile(std::move(source_path), Disk::OpenMode::kReadOnly);
  FIRN_CO_RETURN_IF_ERROR(source);
  const Result<std::shared_ptr<File>> target =
      co_await disk.OpenFile(std::move(target_path), Disk::OpenMode::kExisting);
  FIRN_CO_RETURN_IF_ERROR(target);
  for (;; offset += kPieceSize) {
    Result<std::string> piece = co_await (*source)->Read(offset, kPieceSize);
    FIRN_CO_RETURN_IF_ERROR(piece);
    if (piece->empty()) co_return co_await (*target)->Sync();
    FIRN_CO_RETURN_IF_ERROR(co_await (*target)->Write(offset, *std::move(piece)));
  }
}

Task<Status> TransferDirectory::Reset() {
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.CreateDirectory(path_));
  const Result<std::vector<std::string>> names = co_await disk_.ListDirectory(path_);
  FIRN_CO_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) co_await RemoveFile(fmt::format("{}/{}", path_, name));
  co_return Status();
}

std::string TransferDirectory::MakePath() const { return fmt::format("{}/{:0{}x}", path_, GetRandom(), kNameLength); }

Task<Result<std::string>> TransferDirectory::CreateFile(std::string content) {
  const std::string path = MakePath();
  const Result<std::shared_ptr<File>> file = co_await disk_.OpenFile(path, Disk::OpenMode::kCreate);
  FIRN_CO_RETURN_IF_ERROR(file);
  const Status status = co_await (*file)->Write(0, std::move(content));
  if (status.ok()) co_return path;
  co_await RemoveFile(path);
  co_return status;
}

Task<> TransferDirectory::RemoveFile(std::string path) { std::ignore = co_await disk_.RemoveFile(std::move(path)); }

std::shared_ptr<void> TransferDirectory::GuardFile(std::string path) {
  return {nullptr, [this, path = std::move(path)](void* /*unused*/) { unguarded_paths_.push_back(path); }};
}

Task<> TransferDirectory::RunCleanup() {
  while (true) {
    std::vector<std::string> paths = std::exchange(unguarded_paths_, {});
    co_await Sleep(kCleanupDelay);
    if (paths.empty()) continue;
    std::set<std::string_view> names;
    for (const std::string& path : paths) {
      co_await RemoveFile(path);
      names.insert(std::string_view(path).substr(path_.size() + 1));
    }
    const Result<std::vector<std::string>> listing = co_await disk_.ListDirectory(path_);
    if (!listing.ok()) continue;
    for (const std::string& name : *listing) {
      if (ContainsAnyName(name, names)) co_await RemoveFile(fmt::format("{}/{}", path_, name));
    }
  }
}

}  // namespace firn
