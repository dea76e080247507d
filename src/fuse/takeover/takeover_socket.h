#pragma once

#include <sys/socket.h>

#include <google/protobuf/message_lite.h>

#include "common/time.h"
#include "runtime/local_file.h"

namespace firn {

// One end of the connection that proto/takeover.proto describes. Its calls block.
class TakeoverSocket {
 public:
  // For the state, which can have hundreds of megabytes.
  static constexpr int kBufferSize = 128 * 1024;

  // The socket of the mount with `device`, in the abstract namespace. It is non-blocking. Its name ends in a random
  // number, so that no other user can occupy it.
  static Result<UniqueDescriptor> Listen(dev_t device);
  // Fails with NOT_FOUND if no process listens for `device`, and with NOT_PERMITTED if that is another user's.
  static Result<TakeoverSocket> Connect(dev_t device);

  explicit TakeoverSocket(UniqueDescriptor socket);

  int GetDescriptor() const { return socket_.Get(); }
  const ucred& GetPeer() const { return peer_; }
  // A call fails once it has made no progress for `timeout`.
  void SetTimeout(Duration timeout) const;

  // These fail with UNAVAILABLE. `descriptor` accompanies the message.
  Status SendMessage(const google::protobuf::MessageLite& message, int descriptor = -1) const;
  Status ReceiveMessage(google::protobuf::MessageLite& message, UniqueDescriptor* descriptor = nullptr) const;
  // For a pb::TakeoverStep. The second also returns the peer's error.
  Status SendStep(const Status& status = {}) const;
  Status ReceiveStep() const;
  // For a failed system call on the descriptor. `error_number` is 0 at the end of the stream.
  Status MakeError(int error_number) const;

 private:
  UniqueDescriptor socket_;
  ucred peer_ = {.pid = 0, .uid = static_cast<uid_t>(-1), .gid = static_cast<gid_t>(-1)};
};

}  // namespace firn
