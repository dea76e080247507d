#include "runtime/connection.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>

#include <spdlog/spdlog.h>

namespace firn {
namespace {

constexpr size_t kMinBufferSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kMaxTransmitSize = 256 * kKiB;
constexpr size_t kMinLimitedFrameSize = 64 * kKiB;

// An acceptor reads no further requests while this many bytes of responses are queued.
constexpr size_t kMaxQueuedResponseSize = 64 * kMiB;

// An acceptor answers a keepalive with one. It also sends one when it has been silent for this long while receiving
// bytes that get no response: one-way messages, or a part of a large message on a slow link.
constexpr Duration kMaxAcceptorSilence = 500ms;

// No bytes are accepted from a peer whose certificate was last checked longer ago than this.
constexpr Duration kPeerCheckInterval = 1s;

// A segment that is lost three times takes 1 + 2 + 4 retransmission timeouts.
constexpr int kRecoveryTimeoutCount = 7;
constexpr Duration kMaxRecoveryDuration = 12s;

tcp_info ReadTcpInfo(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void Connection::Attach(Owner& owner) {
  owner_ = &owner;
  watch_.emplace(stream_.GetDescriptor(), [this] { HandleEvent(); });
  watch_->SetInterest(true, stream_.GetUnsentSize() > 0);
  stream_.AllowOffloading([this] { ScheduleFlush(); });
}

void Connection::Detach() {
  owner_ = nullptr;
  watch_.reset();
  if (limiter_timer_) EventLoop::GetCurrent().CancelTimer(*std::exchange(limiter_timer_, std::nullopt));
}

char* Connection::AppendFrame(const FrameHeader& header, size_t payload_size) {
  const size_t frame_size = kFrameHeaderSize + payload_size;
  if (queue_.empty() || queue_.back().capacity - queue_.back().end < frame_size) {
    const size_t capacity = std::max(frame_size, kMinBufferSize);
    queue_.push_back({std::make_unique_for_overwrite<char[]>(capacity), capacity});
  }
  char* frame = queue_.back().data.get() + queue_.back().end;
  queue_.back().end += frame_size;
  queued_size_ += frame_size;
  EncodeFrameHeader(header, payload_size, frame);
  ScheduleFlush();
  return frame + kFrameHeaderSize;
}

void Connection::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  ScheduleFlush();
}

void Connection::TransmitEarly() {
  if (is_flush_posted_ && !std::exchange(has_transmitted_early_, true)) std::ignore = Transmit();
}

void Connection::ScheduleFlush() {
  if (std::exchange(is_flush_posted_, true)) return;
  EventLoop::GetCurrent().PostWhenIdle([self = shared_from_this()] {
    self->is_flush_posted_ = self->has_transmitted_early_ = false;
    self->Flush();
  });
}

size_t Connection::GetUnreadSize() const {
  int unread_size = 0;
  ioctl(stream_.GetDescriptor(), FIONREAD, &unread_size);
  return unread_size;
}

SegmentCounts Connection::GetSegmentCounts() const {
  const tcp_info info = ReadTcpInfo(stream_.GetDescriptor());
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups)};
}

uint64_t Connection::GetDeliveredSize() const {
  const tcp_info info = ReadTcpInfo(stream_.GetDescriptor());
  return info.tcpi_bytes_acked + info.tcpi_bytes_received;
}

// Unlike tcpi_rto, this does not grow while the peer is cut off.
Duration Connection::GetMaxRecoveryDuration() const {
  const tcp_info info = ReadTcpInfo(stream_.GetDescriptor());
  if (info.tcpi_rtt == 0) return 0s;  // Before the first sample, tcpi_rttvar is a default.
  const std::chrono::microseconds timeout(info.tcpi_rtt + 4 * int64_t{info.tcpi_rttvar});
  return std::min<Duration>(kRecoveryTimeoutCount * timeout, kMaxRecoveryDuration);
}

void Connection::HandleEvent() {
  const std::shared_ptr<Connection> self = shared_from_this();  // The owner may release its reference.
  if (const Status status = ShouldReceive() ? Receive() : Status(); !status.ok()) {
    Close(status);
  } else if (!is_flush_posted_) {
    Flush();
  } else if (side_ == TlsStream::Side::kAcceptor && owner_ != nullptr) {
    TransmitEarly();  // A lookup is answered inside Receive, and need not wait for the loop's other work.
  }
}

Result<Hello> Connection::AcceptHello(Role peer_role, const FrameHeader& header, std::string_view payload) {
  Result<Hello> hello = context_.CheckHello(peer_role, header, payload);
  if (hello.ok()) peer_highest_level_ = hello->highest_level;
  return hello;
}

// Since the handshake, the certificate may have expired, or its authority or its node may have been removed.
Status Connection::RecheckPeer() {
  if (peer_highest_level_) FIRN_RETURN_IF_ERROR(context_.levels->CheckPeer(*peer_highest_level_));
  const TimePoint now = GetNow();
  if (now < peer_check_time_ + kPeerCheckInterval) return {};
  peer_check_time_ = now;
  if (!stream_.IsHandshakeDone()) return {};
  if (std::shared_ptr credentials = context_.credentials->GetCredentials(); credentials != checked_credentials_) {
    peer_expiry_time_ = GetExpiryTime(stream_.GetPeerCertificate(), credentials->authorities);
    checked_credentials_ = std::move(credentials);
  }
  if (!peer_expiry_time_) return {pb::NOT_PERMITTED, "the authority of the peer's certificate is no longer trusted"};
  if (*peer_expiry_time_ < std::chrono::system_clock::now()) {
    return {pb::NOT_PERMITTED, "the peer's certificate has expired"};
  }
  if (!peer_identity_) peer_identity_ = GetPeerIdentity();
  return context_.CheckIdentity(*peer_identity_);
}

Status Connection::Receive() {
  FIRN_RETURN_IF_ERROR(RecheckPeer());
  bool has_request = false;
  const Result<size_t> size = stream_.Receive([&](std::string_view plaintext) {
    return decoder_.Decode(plaintext, [&](const FrameHeader& header, std::string_view payload) {
      has_request |= header.kind == FrameKind::kRequest;
      if (owner_ == nullptr) return Status();
      if (header.kind != FrameKind::kKeepalive) return owner_->HandleFrame(header, payload);
      keepalive_time_ = TimePoint();
      owner_->HandleKeepalive();
      return Status();
    });
  });
  FIRN_RETURN_IF_ERROR(size);
  received_size_ += *size;
  if (owner_ != nullptr && *size > 0 && decoder_.GetPartialSize() >= kMinBufferSize) owner_->HandleBulkReceive();
  if (side_ == TlsStream::Side::kAcceptor && owner_ != nullptr && queue_.empty() && stream_.IsHandshakeDone()) {
    const TimePoint now = GetNow();
    if (now >= keepalive_time_) QueueFrame({.kind = FrameKind::kKeepalive});
    if (!has_request) keepalive_time_ = std::min(keepalive_time_, now + kMaxAcceptorSilence);
  }
  return {};
}

void Connection::Flush() {
  if (owner_ == nullptr) return;
  if (const Status status = Transmit(); !status.ok()) return Close(status);
  const bool can_encrypt = !queue_.empty() && stream_.IsHandshakeDone() && !limiter_timer_;
  watch_->SetInterest(ShouldReceive(), stream_.GetUnsentSize() > 0 || can_encrypt);
}

size_t Connection::UpdateSendAllowance() {
  if (limiter_timer_ || owner_ == nullptr) return 0;
  if (!limiter_) limiter_ = std::make_unique<SendLimiter>();
  int unacknowledged_size = 0;
  ioctl(stream_.GetDescriptor(), SIOCOUTQ, &unacknowledged_size);
  const tcp_info info = ReadTcpInfo(stream_.GetDescriptor());
  const TimePoint now = GetNow();
  const uint64_t allowance =
      limiter_->UpdateAllowance({.acknowledged_size = info.tcpi_bytes_acked,
                                 .unacknowledged_size = static_cast<uint64_t>(unacknowledged_size),
                                 .segment_size = info.tcpi_snd_mss,
                                 .round_trip_time = std::chrono::microseconds(info.tcpi_rtt),
                                 .min_round_trip_time = std::chrono::microseconds(info.tcpi_min_rtt)},
                                now);
  if (allowance > 0) return allowance;
  limiter_timer_ = EventLoop::GetCurrent().StartTimer(limiter_->GetRetryTime(now), [this] {
    limiter_timer_.reset();
    ScheduleFlush();
  });
  return 0;
}

Status Connection::Transmit() {
  size_t budget = stream_.GetUnsentSize() == 0 && stream_.IsHandshakeDone() ? kMaxTransmitSize : 0;
  // A client's polls and a mover's renewals of drive leases share the link with their uploads.
  bool needs_allowance = context_.identity.role == kClientRole || context_.identity.role == kMoverRole;
  while (budget > 0 && !queue_.empty()) {
    Buffer& buffer = queue_.front();
    if (buffer.capacity >= kMinLimitedFrameSize && std::exchange(needs_allowance, false)) {
      budget = std::min(budget, UpdateSendAllowance());
      continue;
    }
    const size_t size = std::min(budget, buffer.end - buffer.begin);
    FIRN_RETURN_IF_ERROR(stream_.Encrypt({buffer.data.get() + buffer.begin, size}));
    buffer.begin += size;
    queued_size_ -= size;
    budget -= size;
    if (buffer.begin == buffer.end) queue_.pop_front();
  }
  if (stream_.GetUnsentSize() > 0) keepalive_time_ = kNoDeadline;
  return stream_.Transmit();
}

// A caller always reads. If both sides could stop, they could wait for each other.
bool Connection::ShouldReceive() const {
  return side_ == TlsStream::Side::kCaller || (!is_paused_ && queued_size_ < kMaxQueuedResponseSize);
}

void Connection::Close(const Status& reason) {
  if (owner_ == nullptr) return;
  // A queued error frame or TLS alert tells the peer why it is refused.
  if (side_ == TlsStream::Side::kAcceptor) std::ignore = Transmit();
  Owner& owner = *owner_;
  Detach();
  owner.HandleClose(reason);
}

Status CheckRequestKind(const FrameHeader& header) {
  if (header.kind == FrameKind::kRequest || header.kind == FrameKind::kOneWay) return {};
  return {pb::CORRUPTED, fmt::format("unexpected frame kind {}", static_cast<int>(header.kind))};
}

void LogInboundClose(const CallContext& caller, const Status& reason) {
  if (reason.code() != pb::CORRUPTED && reason.code() != pb::NOT_PERMITTED) return;
  spdlog::warn("connection from {}: {}", caller.role == kClientRole ? "a client" : fmt::format("node {}", caller.node),
               reason.message());
}

}  // namespace firn
