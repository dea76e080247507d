#pragma once

#include <memory>
#include <vector>

#include "runtime/listener.h"
#include "runtime/runtime.h"
#include "runtime/tcp_network.h"

namespace firn {

// The threads, networks and disk of one node: all of RunService but the process-wide settings, so that a test or a
// benchmark can run several nodes in one process. Use it from a thread that is not one of its lanes.
class ServerHost {
 public:
  // Locks the data directory and starts to listen.
  static Result<std::unique_ptr<ServerHost>> Create(const ServerOptions& options);
  // Destroy any service first, on its lanes.
  ~ServerHost();

  Environment& GetEnvironment() { return environment_; }
  LoopThread& GetLaneThread(size_t index) { return *lanes_[index].thread; }
  TcpNetwork& GetLaneNetwork(size_t index) { return *lanes_[index].object; }

 private:
  template <typename T>
  struct ThreadWith {
    std::unique_ptr<LoopThread> thread;
    std::unique_ptr<T> object;
  };

  ServerHost() = default;
  void StartLanes(uint32_t lane_count);
  void StartListeners();
  void HandOver(std::shared_ptr<Connection> connection, const CallContext& caller);

  std::shared_ptr<const NetworkContext> context_;
  UniqueDescriptor directory_lock_;
  UniqueDescriptor socket_;
  std::unique_ptr<Disk> disk_;
  Environment environment_;
  std::vector<ThreadWith<TcpNetwork>> lanes_;
  std::vector<ThreadWith<Listener>> listeners_;
};

}  // namespace firn
