#include "runtime/ballast_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "common/limits.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

constexpr const char* kFileName = "ballast";
constexpr uint64_t kMinFreeBytes = 4 * kMiB;
// Small, because the program that has filled the disk may take what the store does not use at once.
constexpr off_t kShrinkSize = 64 * kKiB;

}  // namespace

void GrowBallastFile(const std::filesystem::path& directory, uint64_t size) {
  const std::filesystem::path path = directory / kFileName;
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) == 0 && std::cmp_greater_equal(attributes.st_blocks * S_BLKSIZE, size)) return;
  struct statvfs space{};
  if (statvfs(directory.c_str(), &space) != 0 || space.f_bavail * space.f_frsize < size + kMinFreeBytes) return;
  // After a failure the next call tries again.
  const Result<UniqueDescriptor> descriptor = OpenLocalFile(path, O_WRONLY | O_CREAT);
  if (descriptor.ok()) posix_fallocate(descriptor->Get(), 0, static_cast<off_t>(size));
}

bool ShrinkBallastFile(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFileName;
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) return false;
  if (attributes.st_size == 0) return unlink(path.c_str()) == 0;
  return truncate(path.c_str(), std::max<off_t>(0, attributes.st_size - kShrinkSize)) == 0;
}

}  // namespace firn
