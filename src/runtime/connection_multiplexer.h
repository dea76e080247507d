#pragma once

#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "runtime/connection.h"
#include "runtime/frame_pipe.h"

namespace firn {

// The work of one I/O thread: it owns shared connections, passes each request to the reactor of its key, and sends the
// reactors' frames back. It reports no progress itself. It belongs to the loop on which it is constructed.
class ConnectionMultiplexer {
 public:
  // `pipes` is indexed by reactor. `context` must outlive the multiplexer.
  ConnectionMultiplexer(const NetworkContext& context, const std::vector<ReactorPipes>& pipes);
  ~ConnectionMultiplexer();

  // Answers the hello of a client and serves its requests.
  void AdoptConnection(std::shared_ptr<Connection> connection);

 private:
  class SharedConnection;
  using ConnectionId = FramePipe::ConnectionId;

  struct ReactorState {
    // The number of consecutive checks in which the reactor has consumed nothing of a backlog, or 0 if it has since.
    int GetStallCount() const { return pipes.requests->GetConsumedSize() == checked_size ? stall_count : 0; }
    bool IsFull() const;
    bool RefusesRequests() const;

    ReactorPipes pipes;
    uint64_t checked_size = 0;
    int stall_count = 0;
  };

  void ForwardFrame(ConnectionId connection, size_t reactor, const FrameHeader& header, std::string_view payload = {});
  void ScheduleStallCheck();
  void CheckStalls();
  void PauseConnection(ConnectionId connection, size_t full_reactor);
  void ResumeConnections();

  const NetworkContext& context_;
  EventLoop& loop_ = EventLoop::GetCurrent();
  std::vector<ReactorState> reactors_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<SharedConnection>> connections_;
  absl::flat_hash_map<ConnectionId, size_t> full_reactor_by_paused_connection_;
  ConnectionId last_connection_id_ = 0;
  EventLoop::TimerId stall_timer_ = 0;
  EventLoop::TimerId resume_timer_ = 0;
};

}  // namespace firn
