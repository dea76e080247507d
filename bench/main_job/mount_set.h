#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "dataset.h"
#include "options.h"

namespace firn::campaign {

// Calls are made relative to `descriptor`. With an absolute path, a call between the unmount of a dead mount and its
// restart would reach the empty directory underneath and get a false ENOENT.
struct Mount {
  size_t index = 0;
  int descriptor = -1;
};

// The mount points of one file system, each of which may die and come back. Thread-safe.
class MountSet {
 public:
  // A mount point is alive if it contains `marker_name`.
  MountSet(std::vector<std::string> paths, std::string marker_name);
  ~MountSet();

  size_t size() const { return paths_.size(); }

  Status ConnectAll(Clock::duration timeout);

  // Requires ConnectAll to have succeeded, and no ReportError since.
  Mount GetMount(size_t index) const { return {index % size(), states_[index % size()].descriptor}; }

  // A random mount that is not known to be dead, if there is one.
  std::optional<Mount> PickMount(Random& random);

  // Marks `mount` as dead if `error_number` says that its daemon is gone.
  void ReportError(Mount mount, int error_number);

 private:
  struct State {
    std::atomic<int> descriptor = -1;
    std::atomic<Clock::time_point> next_connect_time;
  };

  // Returns 0 or an errno.
  int Connect(size_t index);

  const std::vector<std::string> paths_;
  const std::string marker_name_;
  std::vector<State> states_;
};

}  // namespace firn::campaign
