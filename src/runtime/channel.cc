#include "runtime/channel.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "runtime/socket.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kMinBackoff = 5ms;
constexpr Duration kMaxBackoff = 200ms;
// After a failed attempt, messages wait for the next one only while it is younger than this.
constexpr Duration kMaxReconnectWait = 250ms;

// Silence is counted in timer intervals, not in time, so that a pause of this process is not attributed to the peer.
constexpr Duration kLivenessInterval = 500ms;
constexpr int kIntervalsBeforeKeepalive = 3;  // Longer than kLongPollDuration.
constexpr int kIntervalsBeforeClose = 8;

constexpr Duration kUnreadDataDelay = 50ms;

// For each direct_connection_interval. It is above the polls of an idle session, and below the rate that earns an
// offer.
constexpr size_t kMinDirectUseCount = 20;

constexpr uint32_t kMaxReactorCount = 65536;

}  // namespace

std::string DescribeNode(const NetworkContext& context, NodeId node) {
  const std::optional<NodeConfig> config = context.LookUpNode(node);
  return !config ? fmt::format("node {}", node) : fmt::format("{} at {}", config->name, config->address);
}

Status Channel::EnsureConnecting() {
  if (state_ == State::kEstablished) return {};
  const TimePoint now = loop_.GetNow();
  if (state_ == State::kDisconnected && now >= connect_time_) {
    state_ = State::kConnecting;
    connect_time_ = now;
    ExpectResponse();
    tasks_.Spawn(Connect());
  }
  if (state_ == State::kConnecting && (backoff_ == 0s || now - connect_time_ < kMaxReconnectWait)) return {};
  return {pb::UNREACHABLE, last_error_};
}

Task<> Channel::Connect() {
  const Status status = co_await OpenConnection();
  if (status.ok()) co_return;
  // From a timer, because the owner must not be called inside EnsureConnecting, and HandleClose cancels this task.
  loop_.CancelTimer(liveness_timer_);
  liveness_timer_ = loop_.StartTimer(loop_.GetNow(), [this, status] { HandleClose(status); });
}

Task<Status> Channel::OpenConnection() {
  const std::optional<NodeConfig> node = context_.LookUpNode(node_, connect_failure_count_);
  if (!node) co_return Status(pb::NOT_FOUND, "not in the configuration");
  Result<SocketAddress> address = ResolveAddress(node->address, NameLookup::kForbidden);
  if (!address.ok()) {
    address = co_await RunBlocking([name = node->address] { return ResolveAddress(name, NameLookup::kAllowed); });
  }
  FIRN_CO_RETURN_IF_ERROR(address);
  Result<UniqueDescriptor> socket = StartConnect(*address);
  FIRN_CO_RETURN_IF_ERROR(socket);
  connection_ = std::make_shared<Connection>(*std::move(socket), context_, TlsStream::Side::kCaller);
  connection_->Attach(*this);
  connection_->QueueFrame({.kind = FrameKind::kHello, .reactor_key = reactor_key_}, context_.EncodeOwnHello(0));
  co_return Status();
}

Status Channel::HandleFrame(const FrameHeader& header, std::string_view payload) {
  if (state_ != State::kEstablished) return FinishHandshake(header, payload);
  if (header.kind == FrameKind::kResponse) {
    owner_.HandleResponse(header.call_id, payload);
  } else if (header.kind == FrameKind::kError) {
    owner_.HandleResponse(header.call_id, DecodeError(payload));
  } else if (header.kind == FrameKind::kProgress) {
    progress_reports_[header.reactor_key % progress_reports_.size()] = {header.call_id, loop_.GetNow()};
  } else if (header.kind == FrameKind::kDirectOffer && reactor_key_ == kAllReactors) {
    owner_.HandleDirectOffer(header.reactor_key);
  } else if (header.kind == FrameKind::kReactorStall && reactor_key_ == kAllReactors) {
    owner_.HandleReactorStall(*this, header.reactor_key);
  } else {
    return {pb::CORRUPTED, fmt::format("unexpected frame kind {}", static_cast<int>(header.kind))};
  }
  return {};
}

Status Channel::FinishHandshake(const FrameHeader& header, std::string_view payload) {
  const Result<Identity> peer = connection_->GetPeerIdentity();
  FIRN_RETURN_IF_ERROR(context_.CheckIdentity(peer));
  if (peer->node != node_) {
    return {pb::NOT_PERMITTED, fmt::format("the certificate is for node {}, not {}", peer->node, node_)};
  }
  const Result<Hello> hello = connection_->AcceptHello(peer->role, header, payload);
  FIRN_RETURN_IF_ERROR(hello);
  if (hello->reactor_count == 0 || hello->reactor_count > kMaxReactorCount) {
    return {pb::CORRUPTED, fmt::format("invalid reactor count {}", hello->reactor_count)};
  }
  state_ = State::kEstablished;
  progress_reports_.assign(reactor_key_ == kAllReactors ? hello->reactor_count : 1, {});
  use_count_ = 0;
  is_draining_ = false;
  backoff_ = 0s;
  last_error_.clear();
  // Servers are few, and a new connection between two would delay an election.
  if (context_.identity.role == kClientRole) ScheduleIdleCheck();
  owner_.HandleEstablished(*this, hello->reactor_count);
  return {};
}

void Channel::HandleClose(const Status& reason) {
  // An unreachable node is the caller's to report. A refusal needs an operator.
  const bool is_refusal = reason.code() == pb::NOT_PERMITTED || reason.code() == pb::NOT_SUPPORTED;
  if (reason.message() != last_error_) {
    spdlog::log(is_refusal ? spdlog::level::warn : spdlog::level::debug, "connection to {}: {}",
                DescribeNode(context_, node_), reason.message());
  }
  last_error_ = reason.message();
  if (state_ != State::kEstablished) ++connect_failure_count_;
  if (state_ != State::kEstablished || reason.code() == pb::TIMED_OUT) {
    backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  }
  connect_time_ = loop_.GetNow() + GetRandomDuration(backoff_ / 2, backoff_);
  Disconnect();
  owner_.HandleFailure(*this);
}

void Channel::Disconnect() {
  state_ = State::kDisconnected;
  tasks_.CancelAll();
  if (connection_) std::exchange(connection_, nullptr)->Detach();
  loop_.CancelTimer(std::exchange(liveness_timer_, 0));
  loop_.CancelTimer(std::exchange(idle_timer_, 0));
  silent_interval_count_ = 0;
}

void Channel::ScheduleIdleCheck() {
  const bool is_direct = reactor_key_ != kAllReactors;
  const Duration interval = is_direct ? context_.direct_connection_interval : context_.idle_connection_timeout;
  idle_timer_ = loop_.StartTimer(loop_.GetNow() + interval, [this, is_direct] {
    is_draining_ = is_direct && use_count_ < kMinDirectUseCount;
    if (std::exchange(use_count_, 0) > 0 || owner_.HasPendingCalls(*this, /*counts_long_polls=*/true)) {
      ScheduleIdleCheck();
    } else {
      Disconnect();
    }
  });
}

TimePoint Channel::GetExtendedDeadline(uint32_t reactor_key, uint64_t call_id) const {
  const TimePoint now = loop_.GetNow();
  const TimePoint deadline = progress_reports_[reactor_key % progress_reports_.size()].GetExtendedDeadline(call_id);
  if (deadline > now) return deadline;
  return connection_ && connection_->GetUnreadSize() > 0 ? now + kUnreadDataDelay : now;
}

void Channel::ExpectResponse() {
  if (liveness_timer_ != 0) return;
  checked_received_size_ = connection_ ? connection_->GetReceivedSize() : 0;
  liveness_timer_ = loop_.StartTimer(loop_.GetNow() + kLivenessInterval, [this] { CheckLiveness(); });
}

void Channel::CheckLiveness() {
  liveness_timer_ = 0;
  const bool has_received = connection_ && connection_->GetReceivedSize() != checked_received_size_;
  silent_interval_count_ = has_received ? 0 : silent_interval_count_ + 1;
  const Duration silence = silent_interval_count_ * kLivenessInterval;
  if (silent_interval_count_ >= kIntervalsBeforeClose &&
      (!connection_ || silence >= connection_->GetMaxRecoveryDuration())) {
    return HandleClose({pb::TIMED_OUT, fmt::format("silent for {} ms", ToMilliseconds(silence))});
  }
  if (state_ == State::kEstablished) {
    if (has_received && !owner_.HasPendingCalls(*this, /*counts_long_polls=*/false)) return;
    if (silent_interval_count_ >= kIntervalsBeforeKeepalive) connection_->QueueFrame({.kind = FrameKind::kKeepalive});
  }
  ExpectResponse();
  if (!has_received) owner_.HandleSilence();
}

}  // namespace firn
