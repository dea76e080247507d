#pragma once

#include <list>
#include <memory>
#include <optional>

#include "rpc/frame.h"
#include "runtime/network_context.h"
#include "runtime/send_limiter.h"
#include "runtime/system_loop.h"
#include "runtime/tls_stream.h"

namespace firn {

// Frames over a TlsStream, driven by one event loop at a time. All frames queued in one iteration of the loop leave
// together.
class Connection final : public FrameSink, public std::enable_shared_from_this<Connection> {
 public:
  // Its methods run only from the loop, never inside a method of the connection. They may call Detach.
  class Owner {
   public:
    // An error closes the connection.
    virtual Status HandleFrame(const FrameHeader& header, std::string_view payload) = 0;
    virtual void HandleKeepalive() {}
    // Further bytes of a large frame have arrived.
    virtual void HandleBulkReceive() {}
    // The connection is already detached.
    virtual void HandleClose(const Status& reason) = 0;

   protected:
    ~Owner() = default;
  };

  // Create it with std::make_shared. The socket may still be connecting. `context` must outlive every owner.
  Connection(UniqueDescriptor socket, const NetworkContext& context, TlsStream::Side side)
      : context_(context),
        stream_(std::move(socket), context.credentials->GetCredentials()->tls.get(), side),
        side_(side) {}

  // Starts I/O on the current loop. `owner` must call Detach before it is destroyed.
  void Attach(Owner& owner);
  // Stops I/O. Another loop may attach the connection once this loop has run its idle callbacks.
  void Detach();

  char* AppendFrame(const FrameHeader& header, size_t payload_size) override;

  // Sends the queued frames now, instead of when the loop is idle. Does nothing if it has already run in this iteration
  // of the loop, so a burst still leaves together. An error is reported later.
  void TransmitEarly();

  // A paused acceptor leaves further bytes in its socket, so TCP slows the caller down.
  void SetPaused(bool is_paused);

  size_t GetQueuedSize() const { return queued_size_; }
  // Includes the bytes that wait in the socket, because a busy loop may be seconds behind.
  uint64_t GetReceivedSize() const { return received_size_ + GetUnreadSize(); }
  size_t GetUnreadSize() const;
  SegmentCounts GetSegmentCounts() const;
  // The bytes that TCP has delivered in both directions. It makes a system call.
  uint64_t GetDeliveredSize() const;
  // How long TCP may deliver nothing on this link while it repeats lost segments. It makes a system call.
  Duration GetMaxRecoveryDuration() const;
  // Checks the peer's first frame. The connection closes once the process requires a level that the peer lacks.
  Result<Hello> AcceptHello(Role peer_role, const FrameHeader& header, std::string_view payload);
  Result<Identity> GetPeerIdentity() const { return ReadIdentity(stream_.GetPeerCertificate()); }

 private:
  // Plaintext in [begin, end) awaits encryption.
  struct Buffer {
    std::unique_ptr<char[]> data;
    size_t capacity = 0;
    size_t begin = 0;
    size_t end = 0;
  };

  void ScheduleFlush();
  void HandleEvent();
  Status RecheckPeer();
  Status Receive();
  void Flush();
  Status Transmit();
  // How many bytes of a large frame may be sent now. If none, it starts limiter_timer_.
  size_t UpdateSendAllowance();
  bool ShouldReceive() const;
  void Close(const Status& reason);

  const NetworkContext& context_;
  TlsStream stream_;
  const TlsStream::Side side_;
  FrameDecoder decoder_;
  Owner* owner_ = nullptr;
  std::optional<DescriptorWatch> watch_;
  std::list<Buffer> queue_;
  size_t queued_size_ = 0;
  std::unique_ptr<SendLimiter> limiter_;  // Null until a client or mover sends a large frame.
  std::optional<EventLoop::TimerId> limiter_timer_;
  uint64_t received_size_ = 0;
  TimePoint keepalive_time_ = kNoDeadline;  // From then on, received bytes are answered with a keepalive.
  bool is_flush_posted_ = false;
  bool has_transmitted_early_ = false;  // Since the last flush.
  bool is_paused_ = false;

  TimePoint peer_check_time_ = GetNow();
  std::shared_ptr<const Credentials> checked_credentials_;  // Their authorities gave peer_expiry_time_.
  std::optional<std::chrono::sys_seconds> peer_expiry_time_;
  std::optional<Result<Identity>> peer_identity_;
  std::optional<FeatureLevel> peer_highest_level_;
};

// Fails unless a caller may send a frame of this kind after its hello.
Status CheckRequestKind(const FrameHeader& header);

// Logs the end of an accepted connection if `reason` needs an operator.
void LogInboundClose(const CallContext& caller, const Status& reason);

}  // namespace firn
