#include "runtime/connection_multiplexer.h"

#include <algorithm>
#include <utility>

namespace firn {
namespace {

// A connection that adds to a reactor's backlog of this size is not read until the backlog is smaller.
constexpr size_t kMaxBacklogSize = 32 * kMiB;
constexpr Duration kResumeCheckInterval = 2ms;

// A stall is counted in checks, not in time, so that a pause of the whole process is not attributed to a reactor.
constexpr Duration kStallCheckInterval = 500ms;
// From then on a full reactor refuses requests, so that the connections can go on with other reactors.
constexpr int kChecksBeforeUnblocking = 2;
// From then on the reactor's calls fail, as those on a silent connection do after the same time.
constexpr int kChecksBeforeFailure = 8;

}  // namespace

class ConnectionMultiplexer::SharedConnection final : private Connection::Owner {
 public:
  SharedConnection(ConnectionMultiplexer& multiplexer, ConnectionId id, std::shared_ptr<Connection> connection)
      : multiplexer_(multiplexer),
        id_(id),
        connection_(std::move(connection)),
        is_reactor_used_(multiplexer.reactors_.size()) {
    connection_->Attach(*this);
  }
  ~SharedConnection() { connection_->Detach(); }

  Connection& GetConnection() { return *connection_; }
  bool HasUsedReactor(size_t reactor) const { return is_reactor_used_[reactor]; }

 private:
  Status HandleFrame(const FrameHeader& header, std::string_view payload) override {
    FIRN_RETURN_IF_ERROR(CheckRequestKind(header));
    const size_t reactor = header.reactor_key % is_reactor_used_.size();
    const ReactorState& state = multiplexer_.reactors_[reactor];
    if (!state.RefusesRequests()) {
      is_reactor_used_[reactor] = true;
      multiplexer_.ForwardFrame(id_, reactor, header, payload);
      if (state.IsFull()) multiplexer_.PauseConnection(id_, reactor);
    } else if (header.kind == FrameKind::kRequest) {
      connection_->QueueResponse(header.call_id, {pb::UNAVAILABLE, fmt::format("event loop {} is stalled", reactor)},
                                 nullptr);
    }
    return {};
  }

  // The caller misses an answer, perhaps from a reactor that stalled after it had consumed the request.
  void HandleKeepalive() override {
    for (size_t reactor = 0; reactor < is_reactor_used_.size(); ++reactor) {
      if (is_reactor_used_[reactor] && multiplexer_.reactors_[reactor].pipes.requests->GetBacklogSize() == 0) {
        multiplexer_.ForwardFrame(id_, reactor, {.kind = FrameKind::kKeepalive});
      }
    }
  }

  void HandleClose(const Status& reason) override {
    LogInboundClose({}, reason);
    for (size_t reactor = 0; reactor < is_reactor_used_.size(); ++reactor) {
      if (is_reactor_used_[reactor]) multiplexer_.ForwardFrame(id_, reactor, {.kind = FrameKind::kError});
    }
    multiplexer_.full_reactor_by_paused_connection_.erase(id_);
    multiplexer_.connections_.erase(ConnectionId{id_});
  }

  ConnectionMultiplexer& multiplexer_;
  const ConnectionId id_;
  const std::shared_ptr<Connection> connection_;
  std::vector<bool> is_reactor_used_;
};

bool ConnectionMultiplexer::ReactorState::IsFull() const { return pipes.requests->GetBacklogSize() >= kMaxBacklogSize; }

bool ConnectionMultiplexer::ReactorState::RefusesRequests() const {
  return stall_count > 0 && GetStallCount() >= (IsFull() ? kChecksBeforeUnblocking : kChecksBeforeFailure);
}

ConnectionMultiplexer::ConnectionMultiplexer(const NetworkContext& context, const std::vector<ReactorPipes>& pipes)
    : context_(context) {
  for (const ReactorPipes& reactor_pipes : pipes) {
    reactors_.push_back({reactor_pipes});
    reactor_pipes.responses->SetConsumer(
        [this](ConnectionId id, const FrameHeader& header, std::string_view payload, Duration /*wait_time*/) {
          const auto entry = connections_.find(id);
          if (entry != connections_.end()) entry->second->GetConnection().QueueFrame(header, payload);
        });
  }
}

ConnectionMultiplexer::~ConnectionMultiplexer() {
  loop_.CancelTimer(stall_timer_);
  loop_.CancelTimer(resume_timer_);
  for (const ReactorState& reactor : reactors_) reactor.pipes.responses->SetConsumer(nullptr);
}

void ConnectionMultiplexer::AdoptConnection(std::shared_ptr<Connection> connection) {
  const ConnectionId id = ++last_connection_id_;
  connections_[id] = std::make_unique<SharedConnection>(*this, id, connection);
  connection->QueueFrame({.kind = FrameKind::kHello}, context_.EncodeOwnHello(reactors_.size()));
}

void ConnectionMultiplexer::ForwardFrame(ConnectionId connection, size_t reactor, const FrameHeader& header,
                                         std::string_view payload) {
  std::ranges::copy(payload, reactors_[reactor].pipes.requests->AppendFrame(connection, header, payload.size()));
  if (stall_timer_ == 0) ScheduleStallCheck();
}

void ConnectionMultiplexer::ScheduleStallCheck() {
  stall_timer_ = loop_.StartTimer(loop_.GetNow() + kStallCheckInterval, [this] { CheckStalls(); });
}

void ConnectionMultiplexer::CheckStalls() {
  stall_timer_ = 0;
  for (uint32_t index = 0; index < reactors_.size(); ++index) {
    ReactorState& reactor = reactors_[index];
    const int previous_count = reactor.GetStallCount();
    reactor.checked_size = reactor.pipes.requests->GetConsumedSize();
    reactor.stall_count = reactor.pipes.requests->GetBacklogSize() == 0 ? 0 : previous_count + 1;
    if (reactor.stall_count > 0 && stall_timer_ == 0) ScheduleStallCheck();
    if (reactor.stall_count != kChecksBeforeFailure) continue;
    for (const auto& [id, connection] : connections_) {
      if (connection->HasUsedReactor(index)) {
        connection->GetConnection().QueueFrame({.kind = FrameKind::kReactorStall, .reactor_key = index});
      }
    }
  }
}

void ConnectionMultiplexer::PauseConnection(ConnectionId connection, size_t full_reactor) {
  connections_.at(connection)->GetConnection().SetPaused(true);
  full_reactor_by_paused_connection_[connection] = full_reactor;
  if (resume_timer_ == 0) ResumeConnections();
}

void ConnectionMultiplexer::ResumeConnections() {
  absl::erase_if(full_reactor_by_paused_connection_, [this](const auto& entry) {
    const ReactorState& reactor = reactors_[entry.second];
    if (reactor.IsFull() && !reactor.RefusesRequests()) return false;
    connections_.at(entry.first)->GetConnection().SetPaused(false);
    return true;
  });
  resume_timer_ = full_reactor_by_paused_connection_.empty()
                      ? 0
                      : loop_.StartTimer(loop_.GetNow() + kResumeCheckInterval, [this] { ResumeConnections(); });
}

}  // namespace firn
