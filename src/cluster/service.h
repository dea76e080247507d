#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/config.h"
#include "common/versions.h"
#include "io/disk.h"
#include "io/event_loop.h"
#include "rpc/network.h"

namespace firn {

// An event loop with its network endpoint.
struct Reactor {
  EventLoop* loop = nullptr;
  Network* network = nullptr;
};

// Everything outside a server that it may touch. The real runtime and the simulator each provide one, and it
// outlives the service. Only metadata and data servers have more than one reactor.
struct Environment {
  ClusterConfig config;
  NodeId node = 0;
  std::vector<Reactor> reactors;
  Disk* disk = nullptr;
  // Of a data server: the disk at one of NodeConfig::disks. Does no I/O. The disk outlives the service.
  std::function<Disk&(const std::string& path)> get_data_disk;
  // Of a metadata server. It receives, writes and acknowledges log entries. Its calls of File::WriteAndSync must
  // append, one at a time: they may block it, and may zero the rest of the last block.
  std::optional<Reactor> log_reactor;
  std::string data_directory;  // The root of `disk`, for other programs. Empty in the simulator.
  FeatureLevel highest_feature_level = GetHighestFeatureLevel();
  // Makes this node and its data directory refuse all programs below a level, durably. Optional.
  std::function<Status(FeatureLevel)> require_feature_level;
};

// A running server role. There is no shutdown protocol: a real process exits, and recovery handles the rest. The
// simulator destroys the service to model a crash, so its destructor must cancel its tasks and timers.
class Service {
 public:
  virtual ~Service() = default;
};

// Each role has a function of this type. It runs on the first reactor.
using ServiceFactory = Task<Result<std::unique_ptr<Service>>> (*)(Environment& environment);

}  // namespace firn
