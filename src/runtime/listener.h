#pragma once

#include <map>

#include "io/future.h"
#include "io/task_scope.h"
#include "runtime/connection.h"
#include "runtime/network_context.h"

namespace firn {

// Accepts connections on the current loop and authenticates them. A handshake costs as much as hundreds of requests,
// so that loop should not be a reactor. Several listeners, each on its own loop, may share a socket.
class Listener {
 public:
  // Receives a detached connection whose caller awaits the answer to its hello.
  using Consumer = Function<void(std::shared_ptr<Connection> connection, const CallContext& caller)>;

  // `context` and `socket` must outlive the listener.
  Listener(const NetworkContext& context, int socket, Consumer consumer);

 private:
  struct RunningHandshake {
    TimePoint start_time;
    Future<Result<CallContext>> caller;
  };

  void AcceptConnection();
  // Ends the oldest handshake if it has stalled and none has completed lately. Returns whether it has freed a slot.
  bool EvictStalledHandshake();
  Task<> PauseAccepting();
  Task<> Authenticate(UniqueDescriptor socket);
  void LogWarning(std::string_view message);

  const NetworkContext& context_;
  const int socket_;
  Consumer consumer_;
  DescriptorWatch watch_;
  TimePoint next_warning_time_;
  std::map<uint64_t, RunningHandshake> handshakes_;  // By id, so the oldest is first.
  uint64_t last_handshake_id_ = 0;
  TimePoint completion_time_;  // Of the last successful handshake.
  TaskScope tasks_;
};

}  // namespace firn
