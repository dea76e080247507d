#pragma once

#include "fuse/device_reader.h"
#include "fuse/kernel/abort_watchdog.h"
#include "fuse/mount.h"
#include "fuse/takeover/handover.h"
#include "fuse/takeover/takeover_socket.h"
#include "proto/takeover.pb.h"
#include "runtime/system_loop.h"

namespace firn {

// The running mount's side of proto/takeover.proto. After a takeover it ends the process, without unmounting.
class TakeoverService {
 public:
  struct Mount {
    MountOptions& options;
    fuse_session* session;
    const Dispatcher& dispatcher;
    Handover& handover;
    AbortWatchdog& watchdog;
    int signal_descriptor;  // Readable after a request to end the process.
  };

  // `listener` is from TakeoverSocket::Listen.
  TakeoverService(Mount mount, DeviceReader& reader, UniqueDescriptor listener);
  ~TakeoverService();

 private:
  using Socket = std::shared_ptr<const TakeoverSocket>;

  void AcceptConnection();
  Task<> RefuseConnection(Socket socket, Status error);
  Task<> ServeConnection(Socket socket);
  // Returns the version of the state's format.
  Result<uint32_t> CheckRequest(const pb::TakeoverRequest& request) const;
  // These return only after a failure.
  Task<Status> RunSuccessor(Socket socket, std::string program);
  Task<Status> RunTakeover(Socket socket, uint32_t version);
  Status HandOver(const TakeoverSocket& socket, uint32_t version);

  Mount mount_;
  DeviceReader& reader_;
  UniqueDescriptor listener_;
  std::optional<DescriptorWatch> watch_{std::in_place, listener_.Get(), [this] { AcceptConnection(); }};
  std::optional<pid_t> successor_;
  std::map<pid_t, Socket> reload_sockets_;  // By the successor that each has asked for.
  TaskScope tasks_;
};

}  // namespace firn
