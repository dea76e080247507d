#include "runtime/corrupt_store.h"

#include <fcntl.h>

#include <tuple>

#include <spdlog/spdlog.h>

#include "runtime/local_file.h"

namespace firn {
namespace {

constexpr const char* kMarkerName = "CORRUPT";

bool HasSpaceForRebuild(const std::filesystem::path& directory) {
  uint64_t store_bytes = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (const uint64_t size = entry->file_size(error); !error) store_bytes += size;
  }
  return std::filesystem::space(directory, error).available > 2 * store_bytes;  // Compactions need space too.
}

}  // namespace

// If the marker is lost, the next process finds the corruption again.
void MarkStoreCorrupt(const std::filesystem::path& directory) {
  std::ignore = OpenLocalFile(directory / kMarkerName, O_WRONLY | O_CREAT);
}

bool IsStoreMarkedCorrupt(const std::filesystem::path& directory) {
  std::error_code error;
  return std::filesystem::exists(directory / kMarkerName, error);
}

Status DiscardCorruptStore(const std::filesystem::path& directory) {
  const std::string retained_directory = directory.native() + ".corrupt";
  std::error_code error;
  std::filesystem::remove_all(retained_directory, error);
  if (!error) std::filesystem::rename(directory, retained_directory, error);
  if (error) return MakeErrnoStatus(error.value(), "cannot move a corrupt store to " + retained_directory);
  FIRN_RETURN_IF_ERROR(SyncLocalDirectory(directory.parent_path()));
  if (HasSpaceForRebuild(retained_directory)) {
    spdlog::warn("{} has the corrupt store; delete it once this node is repaired", retained_directory);
  } else {
    std::filesystem::remove_all(retained_directory, error);
  }
  FIRN_RETURN_IF_ERROR(CreateLocalDirectory(directory));
  return SyncLocalDirectory(directory.parent_path());
}

}  // namespace firn
