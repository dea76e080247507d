#include "mount_set.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include <fmt/core.h>

namespace firn::campaign {
namespace {

constexpr auto kConnectInterval = 100ms;

}  // namespace

MountSet::MountSet(std::vector<std::string> paths, std::string marker_name)
    : paths_(std::move(paths)), marker_name_(std::move(marker_name)), states_(paths_.size()) {}

MountSet::~MountSet() {
  for (const State& state : states_) {
    if (state.descriptor >= 0) close(state.descriptor);
  }
}

int MountSet::Connect(size_t index) {
  const int descriptor = open(paths_[index].c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return errno;
  struct stat attributes{};
  if (fstatat(descriptor, marker_name_.c_str(), &attributes, 0) != 0) {
    const int error_number = errno;
    close(descriptor);
    return error_number;
  }
  int dead_descriptor = -1;
  if (!states_[index].descriptor.compare_exchange_strong(dead_descriptor, descriptor)) close(descriptor);
  return 0;
}

Status MountSet::ConnectAll(Clock::duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  for (size_t index = 0; index < size(); ++index) {
    if (const int descriptor = states_[index].descriptor.exchange(-1); descriptor >= 0) close(descriptor);
    while (const int error_number = Connect(index)) {
      if (Clock::now() >= deadline) {
        return MakeErrnoStatus(error_number, fmt::format("stat {}/{}", paths_[index], marker_name_));
      }
      std::this_thread::sleep_for(kConnectInterval);
    }
  }
  return {};
}

std::optional<Mount> MountSet::PickMount(Random& random) {
  const size_t first_index = random() % size();
  for (size_t offset = 0; offset < size(); ++offset) {
    const size_t index = (first_index + offset) % size();
    State& state = states_[index];
    if (const int descriptor = state.descriptor; descriptor >= 0) return Mount{index, descriptor};
    const Clock::time_point now = Clock::now();
    Clock::time_point connect_time = state.next_connect_time;
    if (now >= connect_time && state.next_connect_time.compare_exchange_strong(connect_time, now + kConnectInterval)) {
      Connect(index);
    }
  }
  return std::nullopt;
}

void MountSet::ReportError(Mount mount, int error_number) {
  if (error_number != ENOTCONN && error_number != ECONNABORTED) return;
  // The descriptor stays open: other threads may be about to use it, so its number must not be reused.
  states_[mount.index].descriptor.compare_exchange_strong(mount.descriptor, -1);
}

}  // namespace firn::campaign
