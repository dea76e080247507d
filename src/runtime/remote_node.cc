#include "runtime/remote_node.h"

#include <algorithm>

namespace firn {
namespace {

// A message is refused while this many bytes wait for its connection.
constexpr size_t kMaxQueuedRequestSize = 256 * kMiB;
constexpr size_t kMaxQueuedOneWaySize = 64 * kMiB;

// A transfer makes progress if its connection carries more than keepalives and probes in each interval.
constexpr Duration kProgressCheckInterval = 500ms;
constexpr uint64_t kMinProgressSize = 4 * kKiB;

}  // namespace

RemoteNode::RemoteNode(const NetworkContext& context, NodeId node)
    : context_(context), node_(node), direct_channels_(1) {
  if (context.identity.role != kClientRole) return;
  shared_channel_ = std::make_unique<Channel>(context, node, kAllReactors, static_cast<Channel::Owner&>(*this));
}

RemoteNode::~RemoteNode() {
  for (const auto& [call_id, call] : calls_) loop_.CancelTimer(call.timer);
}

void RemoteNode::Call(MethodId method, uint32_t reactor_key, const google::protobuf::MessageLite& request,
                      CallOptions options, Network::ResponseCallback callback) {
  const uint64_t call_id = next_call_id_++;
  const TimePoint now = loop_.GetNow();
  const bool is_transfer = options.kind == MethodKind::kTransfer;
  const Duration delay = is_transfer ? std::min(options.timeout, kProgressCheckInterval) : options.timeout;
  PendingCall& call = calls_[call_id] = {
      std::move(callback), loop_.StartTimer(AddTimeout(now, delay), [this, call_id] { ExpireCall(call_id); }),
      AddTimeout(now, options.max_timeout), reactor_key, options.kind == MethodKind::kLongPoll};
  if (is_transfer) call.transfer = {.timeout = options.timeout, .deadline = AddTimeout(now, options.timeout)};
  const Status status =
      Submit(MakeRequestHeader(method, reactor_key, call_id, options), request, kMaxQueuedRequestSize);
  if (!status.ok()) FailCall(call_id, status.code(), status.message());
}

void RemoteNode::Send(MethodId method, uint32_t reactor_key, const google::protobuf::MessageLite& message) {
  std::ignore = Submit({FrameKind::kOneWay, method, reactor_key}, message, kMaxQueuedOneWaySize);
}

SegmentCounts RemoteNode::GetSegmentCounts(uint32_t reactor_key) {
  const Connection* connection = GetDirectChannel(reactor_key).GetEstablishedConnection();
  return connection == nullptr ? SegmentCounts() : connection->GetSegmentCounts();
}

Status RemoteNode::Submit(const FrameHeader& header, const google::protobuf::MessageLite& message,
                          size_t max_queued_size) {
  const size_t size = message.ByteSizeLong();
  if (size > kMaxMessageSize) {
    return {pb::INVALID_ARGUMENT, fmt::format("request size {} exceeds the limit {}", size, kMaxMessageSize)};
  }
  Channel& channel = SelectChannel(header.reactor_key);
  FIRN_RETURN_IF_ERROR(channel.EnsureConnecting());
  Connection* connection = channel.GetEstablishedConnection();
  if ((connection != nullptr ? connection->GetQueuedSize() : waiting_size_) >= max_queued_size) {
    return {pb::UNREACHABLE, "the send queue is full"};
  }
  if (connection != nullptr) {
    connection->QueueMessage(header, message, size);
    // Raft sends its batch and then applies entries, which the followers' writes should overlap.
    if (header.kind == FrameKind::kOneWay) connection->TransmitEarly();
    RecordTransmission(header, channel);
  } else {
    waiting_frames_.push_back({header, message.SerializeAsString()});
    waiting_size_ += sizeof(WaitingFrame) + size;
  }
  return {};
}

Channel& RemoteNode::SelectChannel(uint32_t reactor_key) {
  if (!shared_channel_) return GetDirectChannel(reactor_key);
  const std::unique_ptr<Channel>& direct = direct_channels_[reactor_key % direct_channels_.size()];
  return direct && direct->AcceptsFrames() ? *direct : *shared_channel_;
}

Channel& RemoteNode::GetDirectChannel(uint32_t reactor_key) {
  std::unique_ptr<Channel>& channel =
      reactor_key == kLogReactorKey ? log_channel_ : direct_channels_[reactor_key % direct_channels_.size()];
  if (!channel) channel = std::make_unique<Channel>(context_, node_, reactor_key, static_cast<Channel::Owner&>(*this));
  return *channel;
}

void RemoteNode::RecordTransmission(const FrameHeader& header, Channel& channel) {
  channel.RecordUse();
  if (shared_channel_) shared_channel_->RecordUse();  // It stays open for when a direct connection ends.
  if (header.kind == FrameKind::kRequest) {
    PendingCall& call = calls_.at(header.call_id);
    call.channel = &channel;
    if (call.transfer) call.transfer->delivered_size = channel.GetEstablishedConnection()->GetDeliveredSize();
    if (call.is_long_poll) return;
  }
  channel.ExpectResponse();
}

// Sends, fails or keeps each waiting frame, by the state of its channel.
void RemoteNode::DispatchWaitingFrames() {
  std::erase_if(waiting_frames_, [this](const WaitingFrame& frame) {
    if (!IsAbandoned(frame)) {
      Channel& channel = SelectChannel(frame.header.reactor_key);
      if (const Status status = channel.EnsureConnecting(); !status.ok()) {
        FailCall(frame.header.call_id, status.code(), status.message());
      } else if (Connection* connection = channel.GetEstablishedConnection()) {
        connection->QueueFrame(frame.header, frame.payload);
        RecordTransmission(frame.header, channel);
      } else {
        return false;
      }
    }
    waiting_size_ -= sizeof(WaitingFrame) + frame.payload.size();
    return true;
  });
  waiting_frames_.shrink_to_fit();
}

// A request must never be sent once its call has reported UNREACHABLE.
bool RemoteNode::IsAbandoned(const WaitingFrame& frame) const {
  return frame.header.kind == FrameKind::kRequest && !calls_.contains(frame.header.call_id);
}

TimePoint RemoteNode::CheckProgress(PendingCall& call) {
  TransferProgress& progress = *call.transfer;
  const TimePoint now = loop_.GetNow();
  if (const Connection* connection = call.channel != nullptr ? call.channel->GetEstablishedConnection() : nullptr) {
    const uint64_t size = connection->GetDeliveredSize();
    if (size >= std::exchange(progress.delivered_size, size) + kMinProgressSize)
      progress.deadline = AddTimeout(now, std::max(progress.timeout, connection->GetMaxRecoveryDuration()));
  }
  return std::min(progress.deadline, now + kProgressCheckInterval);
}

void RemoteNode::ExpireCall(uint64_t call_id) {
  PendingCall& call = calls_.at(call_id);
  const bool may_be_sent = call.channel != nullptr;
  TimePoint deadline = call.transfer ? CheckProgress(call) : TimePoint();
  if (may_be_sent && deadline <= loop_.GetNow())
    deadline = call.channel->GetExtendedDeadline(call.reactor_key, call_id);
  deadline = std::min(deadline, call.latest_deadline);
  if (deadline > loop_.GetNow()) {
    call.timer = loop_.StartTimer(deadline, [this, call_id] { ExpireCall(call_id); });
    return;
  }
  if (may_be_sent && call.is_long_poll) call.channel->ExpectResponse();
  CompleteCall(call_id, may_be_sent
                            ? Status(pb::TIMED_OUT, DescribeNode(context_, node_) + ": no response in time")
                            : Status(pb::UNREACHABLE, DescribeNode(context_, node_) + ": not connected in time"));
}

// The callback runs from a timer, because it must not run inside Call and may destroy this object.
void RemoteNode::FailCall(uint64_t call_id, ErrorCode code, std::string_view reason) {
  const auto call = calls_.find(call_id);
  if (call == calls_.end()) return;
  call->second.channel = nullptr;
  loop_.CancelTimer(call->second.timer);
  Status error(code, fmt::format("{}: {}", DescribeNode(context_, node_), reason));
  call->second.timer =
      loop_.StartTimer(loop_.GetNow(), [this, call_id, error = std::move(error)] { CompleteCall(call_id, error); });
}

void RemoteNode::FailSentCalls(const Channel& channel, std::string_view reason) {
  for (const auto& [call_id, call] : calls_) {
    if (call.channel == &channel) FailCall(call_id, pb::TIMED_OUT, reason);
  }
}

void RemoteNode::CompleteCall(uint64_t call_id, Result<std::string_view> result) {
  auto call = calls_.extract(call_id);
  if (call.empty()) return;
  loop_.CancelTimer(call.mapped().timer);
  call.mapped().callback(std::move(result));
}

void RemoteNode::HandleEstablished(Channel& channel, uint32_t reactor_count) {
  if (&channel != log_channel_.get() && reactor_count != direct_channels_.size()) {
    // Any other connection leads to an earlier process of the node, or was chosen by the wrong reactor count.
    for (std::unique_ptr<Channel>& previous :
         std::exchange(direct_channels_, decltype(direct_channels_)(reactor_count))) {
      if (previous.get() == &channel) {
        direct_channels_[channel.GetReactorKey() % reactor_count] = std::move(previous);
      } else if (previous) {
        FailSentCalls(*previous, "the node has restarted");
      }
    }
  }
  DispatchWaitingFrames();
}

void RemoteNode::HandleResponse(uint64_t call_id, Result<std::string_view> result) {
  CompleteCall(call_id, std::move(result));
}

void RemoteNode::HandleFailure(Channel& channel) {
  FailSentCalls(channel, channel.GetLastError());
  DispatchWaitingFrames();
}

// If the whole node is silent, the shared connection then closes with the direct one, and not a timeout later.
void RemoteNode::HandleSilence() {
  if (shared_channel_ && shared_channel_->AcceptsFrames()) shared_channel_->ExpectResponse();
}

void RemoteNode::HandleDirectOffer(uint32_t reactor) {
  Channel& channel = GetDirectChannel(reactor);
  channel.StopDraining();
  std::ignore = channel.EnsureConnecting();
}

void RemoteNode::HandleReactorStall(Channel& channel, uint32_t reactor) {
  for (const auto& [call_id, call] : calls_) {
    if (call.channel == &channel && call.reactor_key % direct_channels_.size() == reactor) {
      FailCall(call_id, pb::TIMED_OUT, fmt::format("event loop {} is stalled", reactor));
    }
  }
}

bool RemoteNode::HasPendingCalls(const Channel& channel, bool counts_long_polls) const {
  return std::ranges::any_of(calls_, [&](const auto& entry) {
    return entry.second.channel == &channel && (counts_long_polls || !entry.second.is_long_poll);
  });
}

}  // namespace firn
