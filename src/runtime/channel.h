#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/task_scope.h"
#include "rpc/progress_report.h"
#include "runtime/connection.h"
#include "runtime/network_context.h"

namespace firn {

// The name and address of `node`, for messages.
std::string DescribeNode(const NetworkContext& context, NodeId node);

// The calling end of successive connections to a node, either direct to one reactor or shared by all: connects on
// demand, verifies the peer, backs off after failures and closes a connection that is unused or whose peer is silent.
class Channel final : private Connection::Owner {
 public:
  // Its methods run only from the loop, never inside a method of the channel.
  class Owner {
   public:
    virtual void HandleEstablished(Channel& channel, uint32_t reactor_count) = 0;
    // May destroy the channel.
    virtual void HandleResponse(uint64_t call_id, Result<std::string_view> result) = 0;
    // An attempt to connect has failed, or the connection is closed.
    virtual void HandleFailure(Channel& channel) = 0;
    // The peer has sent nothing for an interval in which an answer was expected.
    virtual void HandleSilence() = 0;
    virtual void HandleDirectOffer(uint32_t reactor) = 0;
    virtual void HandleReactorStall(Channel& channel, uint32_t reactor) = 0;
    virtual bool HasPendingCalls(const Channel& channel, bool counts_long_polls) const = 0;

   protected:
    ~Owner() = default;
  };

  // `reactor_key` is kAllReactors for a shared channel.
  Channel(const NetworkContext& context, NodeId node, uint32_t reactor_key, Owner& owner)
      : context_(context), node_(node), reactor_key_(reactor_key), owner_(owner) {}
  ~Channel() { Disconnect(); }

  // Starts to connect if there is no connection. Fails with UNREACHABLE if a message should not wait for one, because
  // the node is known to be down.
  Status EnsureConnecting();

  // A client's direct channel drains when it is hardly used: it takes no further frames, and closes after its calls.
  bool AcceptsFrames() const { return state_ == State::kEstablished && !is_draining_; }
  void StopDraining() { is_draining_ = false; }

  // Null until the handshake has finished.
  Connection* GetEstablishedConnection() { return state_ == State::kEstablished ? connection_.get() : nullptr; }

  // Call after queueing a frame.
  void RecordUse() { ++use_count_; }
  // Starts the detection of silence.
  void ExpectResponse();

  // Until when the call `call_id`, which was sent on the present connection, is worth waiting for although its timeout
  // has passed: the reactor of `reactor_key` has reported progress, or this loop has yet to read what the peer sent.
  TimePoint GetExtendedDeadline(uint32_t reactor_key, uint64_t call_id) const;

  uint32_t GetReactorKey() const { return reactor_key_; }
  const std::string& GetLastError() const { return last_error_; }

 private:
  enum class State { kDisconnected, kConnecting, kEstablished };

  Task<> Connect();
  Task<Status> OpenConnection();
  Status FinishHandshake(const FrameHeader& header, std::string_view payload);
  void CheckLiveness();
  void ScheduleIdleCheck();
  void Disconnect();

  Status HandleFrame(const FrameHeader& header, std::string_view payload) override;
  void HandleClose(const Status& reason) override;

  const NetworkContext& context_;
  const NodeId node_;
  const uint32_t reactor_key_;
  Owner& owner_;
  EventLoop& loop_ = EventLoop::GetCurrent();
  State state_ = State::kDisconnected;
  std::shared_ptr<Connection> connection_;

  std::string last_error_;
  uint32_t connect_failure_count_ = 0;
  Duration backoff_{0};     // Zero unless the latest attempt to connect has failed.
  TimePoint connect_time_;  // The start of the current attempt, or the earliest start of the next.

  std::vector<ProgressReport> progress_reports_;  // Indexed by reactor. A direct channel has one.

  EventLoop::TimerId idle_timer_ = 0;
  size_t use_count_ = 0;  // Since the last idle check.
  bool is_draining_ = false;

  EventLoop::TimerId liveness_timer_ = 0;
  uint64_t checked_received_size_ = 0;
  int silent_interval_count_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
