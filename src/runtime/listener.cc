#include "runtime/listener.h"

#include <cerrno>

#include <spdlog/spdlog.h>

#include "runtime/socket.h"

namespace firn {
namespace {

constexpr Duration kMaxStallDuration = 2s;
constexpr Duration kAcceptPause = 20ms;
constexpr Duration kWarningInterval = 1s;

// Owns a connection until its hello has arrived.
class Handshake final : private Connection::Owner {
 public:
  Handshake(const NetworkContext& context, Connection& connection) : context_(context), connection_(connection) {
    connection_.Attach(*this);
  }
  ~Handshake() { connection_.Detach(); }

  const Future<Result<CallContext>>& GetCaller() const { return caller_; }

 private:
  Status HandleFrame(const FrameHeader& header, std::string_view payload) override {
    const Result<Identity> peer = connection_.GetPeerIdentity();
    Status status = context_.CheckIdentity(peer);
    if (status.ok()) status = connection_.AcceptHello(peer->role, header, payload).status();
    if (status.ok() && header.reactor_key == kAllReactors && peer->role != kClientRole) {
      status = {pb::NOT_PERMITTED, "only a client may open a shared connection"};
    }
    if (status.ok()) {
      connection_.Detach();
      caller_.Set(CallContext{peer->role, peer->node, header.reactor_key});
    } else {
      connection_.QueueFrame({.kind = FrameKind::kError}, EncodeError(status));
    }
    return status;
  }

  void HandleClose(const Status& reason) override { caller_.Set(reason); }

  const NetworkContext& context_;
  Connection& connection_;
  Future<Result<CallContext>> caller_;
};

// Resumes after the idle callbacks posted so far, among them any flush of a connection.
Task<bool> WaitUntilIdle() {
  const Future<bool> is_idle;
  EventLoop::GetCurrent().PostWhenIdle([is_idle] { is_idle.Set(true); });
  return is_idle.Take();
}

}  // namespace

Listener::Listener(const NetworkContext& context, int socket, Consumer consumer)
    : context_(context),
      socket_(socket),
      consumer_(std::move(consumer)),
      watch_(socket, [this] { AcceptConnection(); }) {}

void Listener::AcceptConnection() {
  if (handshakes_.size() >= context_.max_handshake_count && !EvictStalledHandshake()) {
    return tasks_.Spawn(PauseAccepting());
  }
  UniqueDescriptor socket(accept4(socket_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  const int error_number = socket.IsOpen() ? (IsReservedDescriptor(socket.Get()) ? EMFILE : 0) : errno;
  if (error_number == 0) {
    tasks_.Spawn(Authenticate(std::move(socket)));
  } else if (error_number != EAGAIN && error_number != ECONNABORTED) {
    LogWarning(MakeErrnoStatus(error_number, "cannot accept a connection").message());
    tasks_.Spawn(PauseAccepting());
  }
}

// While handshakes complete, their slots become free, and the others may belong to a busy caller.
bool Listener::EvictStalledHandshake() {
  if (GetNow() < std::max(handshakes_.begin()->second.start_time, completion_time_) + kMaxStallDuration) return false;
  const auto oldest = handshakes_.extract(handshakes_.begin());
  oldest.mapped().caller.Set(Status(pb::TIMED_OUT, "it has stalled, and another connection needs its slot"));
  return true;
}

Task<> Listener::PauseAccepting() {
  watch_.SetInterest(false, false);
  co_await Sleep(kAcceptPause);
  watch_.SetInterest(true, false);
}

Task<> Listener::Authenticate(UniqueDescriptor socket) {
  const std::string address = GetPeerAddress(socket.Get());
  auto connection = std::make_shared<Connection>(std::move(socket), context_, TlsStream::Side::kAcceptor);
  std::optional<Result<CallContext>> caller;
  {
    const Handshake handshake(context_, *connection);
    const uint64_t handshake_id = ++last_handshake_id_;
    handshakes_[handshake_id] = {GetNow(), handshake.GetCaller()};
    caller = co_await handshake.GetCaller().TakeUntil(GetNow() + context_.handshake_timeout);
    handshakes_.erase(handshake_id);
  }
  if (caller && caller->ok()) {
    completion_time_ = GetNow();
    co_await WaitUntilIdle();
    consumer_(std::move(connection), **caller);
  } else if (!caller || caller->code() != pb::IO_ERROR) {  // A peer that only disconnects is not reported.
    LogWarning(fmt::format("handshake with {} failed: {}", address, caller ? caller->status().message() : "timeout"));
  }
}

void Listener::LogWarning(std::string_view message) {
  if (GetNow() < next_warning_time_) return;
  next_warning_time_ = GetNow() + kWarningInterval;
  spdlog::warn("{}", message);
}

}  // namespace firn
