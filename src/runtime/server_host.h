#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "runtime/connection_multiplexer.h"
#include "runtime/listener.h"
#include "runtime/log_writer.h"
#include "runtime/reactor_acceptor.h"
#include "runtime/runtime.h"
#include "runtime/tcp_network.h"

namespace firn {

// The threads, networks and disk of one node: all of RunService but the process-wide settings, so that a test or a
// benchmark can run several nodes in one process. Use it from a thread that is not one of its reactors.
class ServerHost {
 public:
  // Locks the data directory and starts to listen.
  static Result<std::unique_ptr<ServerHost>> Create(const ServerOptions& options);
  // Destroy any service first, on its reactors.
  ~ServerHost();

  Environment& GetEnvironment() { return environment_; }
  const LevelGuard& GetLevels() const { return *context_->levels; }
  LoopThread& GetReactorThread(size_t index) { return *reactors_[index].thread; }
  TcpNetwork& GetReactorNetwork(size_t index) { return reactors_[index].object->network; }
  LoopThread& GetIoThread(size_t index) { return *io_threads_[index].thread; }

 private:
  template <typename T>
  struct ThreadWith {
    std::unique_ptr<LoopThread> thread;
    std::unique_ptr<T> object;
  };

  struct ReactorEndpoint {
    ReactorEndpoint(const std::shared_ptr<const NetworkContext>& context, uint32_t reactor, uint32_t reactor_count,
                    const std::vector<ReactorPipes>& pipes, size_t max_direct_client_count)
        : network(context),
          acceptor(*context, network.GetDispatcher(), reactor, reactor_count, pipes, max_direct_client_count) {}

    TcpNetwork network;
    ReactorAcceptor acceptor;
  };

  struct LogEndpoint {
    explicit LogEndpoint(const std::shared_ptr<const NetworkContext>& context)
        : network(context),
          acceptor(*context, network.GetDispatcher(), /*reactor=*/0, /*reactor_count=*/1, /*pipes=*/{},
                   /*max_direct_client_count=*/0) {}

    LogWriter writer;
    TcpNetwork network;
    ReactorAcceptor acceptor;
  };

  ServerHost() = default;
  void StartThreads(uint32_t reactor_count, uint32_t io_thread_count, size_t max_direct_client_count);
  void StartListeners();
  void HandOver(std::shared_ptr<Connection> connection, const CallContext& caller);

  std::shared_ptr<const NetworkContext> context_;
  UniqueDescriptor directory_lock_;
  UniqueDescriptor socket_;
  std::unique_ptr<Disk> disk_;
  Environment environment_;
  ThreadWith<LogEndpoint> log_thread_;
  std::vector<ThreadWith<ReactorEndpoint>> reactors_;
  std::vector<ThreadWith<ConnectionMultiplexer>> io_threads_;
  std::atomic<size_t> shared_connection_count_ = 0;  // Since the start.
  std::vector<ThreadWith<Listener>> listeners_;
};

}  // namespace firn
