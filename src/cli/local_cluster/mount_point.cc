#include "cli/local_cluster/mount_point.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <thread>

#include "cli/mount_table.h"
#include "runtime/child_process.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

constexpr Duration kProbeRetryDelay = 20ms;

// The abort file of a connection belongs to the user who has mounted it.
bool DetachAsOrdinaryUser(const std::filesystem::path& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) == 0) {
    std::ofstream(fmt::format("/sys/fs/fuse/connections/{}/abort", attributes.stx_dev_minor)) << "1\n";
  }
  return RunProgram({"fusermount3", "-u", "-z", "-q", "--", path});
}

}  // namespace

Status CheckFuseAvailability() {
  const Result<UniqueDescriptor> device = OpenLocalFile("/dev/fuse", O_RDWR);
  if (device.ok()) return {};
  return {device.code(),
          fmt::format("FUSE is unavailable: {}. Install the fuse3 package and run `modprobe fuse`; in a container, add "
                      "`--device /dev/fuse --cap-add SYS_ADMIN`. `firn cluster up --mounts 0` starts only the servers.",
                      device.status().message())};
}

Status DetachMount(const std::filesystem::path& path) {
  while (IsMounted(path)) {
    if (umount2(path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) == 0) continue;
    const int error_number = errno;
    if (error_number == EPERM && DetachAsOrdinaryUser(path)) continue;
    // The daemon may have unmounted it meanwhile.
    if (IsMounted(path)) return MakeErrnoStatus(error_number, fmt::format("cannot unmount {}", path.string()));
  }
  return {};
}

Status ProbeMount(const std::filesystem::path& path, Duration timeout) {
  if (!IsMounted(path)) return {pb::IO_ERROR, fmt::format("nothing is mounted at {}", path.string())};
  std::packaged_task<Status()> probe([path] {
    struct stat attributes{};
    while (stat(path.c_str(), &attributes) != 0) {
      // After an outage the mount fails calls at once until it has reconnected.
      if (errno != EAGAIN && errno != ETIMEDOUT) return MakeErrnoStatus(errno, path.string());
      std::this_thread::sleep_for(kProbeRetryDelay);
    }
    return Status();
  });
  std::future<Status> result = probe.get_future();
  std::thread(std::move(probe)).detach();
  if (result.wait_for(timeout) == std::future_status::ready) return result.get();
  return {pb::TIMED_OUT, fmt::format("{} does not answer after {} ms", path.string(), ToMilliseconds(timeout))};
}

}  // namespace firn
