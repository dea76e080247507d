#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "runtime/channel.h"

namespace firn {

// One network's calls to one node. A server has a direct Channel to each reactor that it calls. A client has one shared
// Channel, and a direct one only while a reactor that has offered it is in frequent use.
class RemoteNode final : private Channel::Owner {
 public:
  RemoteNode(const NetworkContext& context, NodeId node);
  ~RemoteNode();

  void Call(MethodId method, uint32_t reactor_key, const google::protobuf::MessageLite& request, CallOptions options,
            Network::ResponseCallback callback);
  void Send(MethodId method, uint32_t reactor_key, const google::protobuf::MessageLite& message);
  SegmentCounts GetSegmentCounts(uint32_t reactor_key);

 private:
  struct TransferProgress {
    Duration timeout;
    TimePoint deadline;
    uint64_t delivered_size = 0;  // Of the connection, at the latest check.
  };
  struct PendingCall {
    Network::ResponseCallback callback;
    EventLoop::TimerId timer = 0;
    TimePoint latest_deadline;
    uint32_t reactor_key = 0;
    bool is_long_poll = false;
    Channel* channel = nullptr;  // Null unless the request may have been sent.
    std::optional<TransferProgress> transfer;
  };
  // A request or one-way message whose channel is not established yet.
  struct WaitingFrame {
    FrameHeader header;
    std::string payload;
  };

  Status Submit(const FrameHeader& header, const google::protobuf::MessageLite& message, size_t max_queued_size);
  Channel& SelectChannel(uint32_t reactor_key);
  Channel& GetDirectChannel(uint32_t reactor_key);
  void RecordTransmission(const FrameHeader& header, Channel& channel);
  void DispatchWaitingFrames();
  bool IsAbandoned(const WaitingFrame& frame) const;
  // Returns the time of the next check, which is not after now if the timeout has passed.
  TimePoint CheckProgress(PendingCall& call);
  void ExpireCall(uint64_t call_id);
  void FailCall(uint64_t call_id, ErrorCode code, std::string_view reason);
  void FailSentCalls(const Channel& channel, std::string_view reason);
  void CompleteCall(uint64_t call_id, Result<std::string_view> result);

  void HandleEstablished(Channel& channel, uint32_t reactor_count) override;
  void HandleResponse(uint64_t call_id, Result<std::string_view> result) override;
  void HandleFailure(Channel& channel) override;
  void HandleSilence() override;
  void HandleDirectOffer(uint32_t reactor) override;
  void HandleReactorStall(Channel& channel, uint32_t reactor) override;
  bool HasPendingCalls(const Channel& channel, bool counts_long_polls) const override;

  const NetworkContext& context_;
  const NodeId node_;
  EventLoop& loop_ = EventLoop::GetCurrent();
  std::unique_ptr<Channel> shared_channel_;  // Null in a server.
  // Indexed by reactor, and created on first use. Until a handshake tells the node's reactor count, it is taken to
  // be 1.
  std::vector<std::unique_ptr<Channel>> direct_channels_;
  std::unique_ptr<Channel> log_channel_;  // For kLogReactorKey.
  std::vector<WaitingFrame> waiting_frames_;
  size_t waiting_size_ = 0;
  absl::flat_hash_map<uint64_t, PendingCall> calls_;
  uint64_t next_call_id_ = 1;
};

}  // namespace firn
