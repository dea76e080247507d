#pragma once

#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "rpc/request_dispatcher.h"
#include "runtime/connection.h"
#include "runtime/frame_pipe.h"

namespace firn {

// Feeds the dispatcher of one reactor from two sources: direct connections, whose sockets the reactor reads itself, and
// the shared connections of the I/O threads. A direct connection saves two handoffs between threads for each call, but
// costs a descriptor and the reactor's time. So other nodes have one, and a few busy clients are offered one. See
// journal/transport.md. It belongs to the loop on which it is constructed.
class ReactorAcceptor {
 public:
  // `context` and `dispatcher` must outlive the acceptor. `pipes` has an entry for each I/O thread.
  ReactorAcceptor(const NetworkContext& context, RequestDispatcher& dispatcher, uint32_t reactor,
                  uint32_t reactor_count, const std::vector<ReactorPipes>& pipes, size_t max_direct_client_count);
  ~ReactorAcceptor();

  // Answers the hello of `caller` and serves its requests, or closes the connection of a surplus client.
  void AdoptConnection(std::shared_ptr<Connection> connection, const CallContext& caller);

 private:
  class DirectFlow;
  class SharedFlow;

  struct IoThreadState {
    ReactorPipes pipes;
    absl::flat_hash_map<FramePipe::ConnectionId, std::shared_ptr<SharedFlow>> flows;
  };

  void HandleSharedFrame(IoThreadState& io_thread, FramePipe::ConnectionId connection, const FrameHeader& header,
                         std::string_view payload, Duration wait_time);
  bool TryReserveOffer(TimePoint now);

  const NetworkContext& context_;
  RequestDispatcher& dispatcher_;
  const uint32_t reactor_;
  const uint32_t reactor_count_;
  const size_t max_direct_client_count_;
  std::vector<IoThreadState> io_threads_;
  size_t direct_client_count_ = 0;
  TimePoint next_offer_time_;
  absl::flat_hash_set<std::shared_ptr<DirectFlow>> direct_flows_;
};

}  // namespace firn
