#include "runtime/connection_multiplexer.h"

#include <algorithm>
#include <utility>

namespace firn {
namespace {

// A connection that adds to a lane's backlog of this size is not read until the backlog is smaller.
constexpr size_t kMaxBacklogSize = 32 * kMiB;
constexpr Duration kResumeCheckInterval = 2ms;

// A stall is counted in checks, not in time, so that a pause of the whole process is not attributed to a lane.
constexpr Duration kStallCheckInterval = 500ms;
// From then on a full lane refuses requests, so that the connections can go on with other lanes.
constexpr int kChecksBeforeUnblocking = 2;
// From then on the lane's calls fail, as those on a silent connection do after the same time.
constexpr int kChecksBeforeFailure = 8;

}  // namespace

class ConnectionMultiplexer::SharedConnection final : private Connection::Owner {
 public:
  SharedConnection(ConnectionMultiplexer& multiplexer, ConnectionId id, std::shared_ptr<Connection> connection)
      : multiplexer_(multiplexer),
        id_(id),
        connection_(std::move(connection)),
        is_lane_used_(multiplexer.lanes_.size()) {
    connection_->Attach(*this);
  }
  ~SharedConnection() { connection_->Detach(); }

  Connection& GetConnection() { return *connection_; }
  bool HasUsedLane(size_t lane) const { return is_lane_used_[lane]; }

 private:
  Status HandleFrame(const FrameHeader& header, std::string_view payload) override {
    FIRN_RETURN_IF_ERROR(CheckRequestKind(header));
    const size_t lane = header.lane_key % is_lane_used_.size();
    const LaneState& state = multiplexer_.lanes_[lane];
    if (!state.RefusesRequests()) {
      is_lane_used_[lane] = true;
      multiplexer_.ForwardFrame(id_, lane, header, payload);
      if (state.IsFull()) multiplexer_.PauseConnection(id_, lane);
    } else if (header.kind == FrameKind::kRequest) {
      connection_->QueueResponse(header.call_id, {pb::UNAVAILABLE, fmt::format("event loop {} is stalled", lane)},
                                 nullptr);
    }
    return {};
  }

  // The caller misses an answer, perhaps from a lane that stalled after it had consumed the request.
  void HandleKeepalive() override {
    for (size_t lane = 0; lane < is_lane_used_.size(); ++lane) {
      if (is_lane_used_[lane] && multiplexer_.lanes_[lane].pipes.requests->GetBacklogSize() == 0) {
        multiplexer_.ForwardFrame(id_, lane, {.kind = FrameKind::kKeepalive});
      }
    }
  }

  void HandleClose(const Status& reason) override {
    LogInboundClose({}, reason);
    for (size_t lane = 0; lane < is_lane_used_.size(); ++lane) {
      if (is_lane_used_[lane]) multiplexer_.ForwardFrame(id_, lane, {.kind = FrameKind::kError});
    }
    multiplexer_.full_lane_by_paused_connection_.erase(id_);
    multiplexer_.connections_.erase(ConnectionId{id_});
  }

  ConnectionMultiplexer& multiplexer_;
  const ConnectionId id_;
  const std::shared_ptr<Connection> connection_;
  std::vector<bool> is_lane_used_;
};

bool ConnectionMultiplexer::LaneState::IsFull() const { return pipes.requests->GetBacklogSize() >= kMaxBacklogSize; }

bool ConnectionMultiplexer::LaneState::RefusesRequests() const {
  return stall_count > 0 && GetStallCount() >= (IsFull() ? kChecksBeforeUnblocking : kChecksBeforeFailure);
}

ConnectionMultiplexer::ConnectionMultiplexer(const NetworkContext& context, const std::vector<LanePipes>& pipes)
    : context_(context) {
  for (const LanePipes& lane_pipes : pipes) {
    lanes_.push_back({lane_pipes});
    lane_pipes.responses->SetConsumer(
        [this](ConnectionId id, const FrameHeader& header, std::string_view payload, Duration /*wait_time*/) {
          const auto entry = connections_.find(id);
          if (entry != connections_.end()) entry->second->GetConnection().QueueFrame(header, payload);
        });
  }
}

ConnectionMultiplexer::~ConnectionMultiplexer() {
  loop_.CancelTimer(stall_timer_);
  loop_.CancelTimer(resume_timer_);
  for (const LaneState& lane : lanes_) lane.pipes.responses->SetConsumer(nullptr);
}

void ConnectionMultiplexer::AdoptConnection(std::shared_ptr<Connection> connection) {
  const ConnectionId id = ++last_connection_id_;
  connections_[id] = std::make_unique<SharedConnection>(*this, id, connection);
  connection->QueueFrame({.kind = FrameKind::kHello}, context_.EncodeOwnHello(lanes_.size()));
}

void ConnectionMultiplexer::ForwardFrame(ConnectionId connection, size_t lane, const FrameHeader& header,
                                         std::string_view payload) {
  std::ranges::copy(payload, lanes_[lane].pipes.requests->AppendFrame(connection, header, payload.size()));
  if (stall_timer_ == 0) ScheduleStallCheck();
}

void ConnectionMultiplexer::ScheduleStallCheck() {
  stall_timer_ = loop_.StartTimer(loop_.GetNow() + kStallCheckInterval, [this] { CheckStalls(); });
}

void ConnectionMultiplexer::CheckStalls() {
  stall_timer_ = 0;
  for (uint32_t index = 0; index < lanes_.size(); ++index) {
    LaneState& lane = lanes_[index];
    const int previous_count = lane.GetStallCount();
    lane.checked_size = lane.pipes.requests->GetConsumedSize();
    lane.stall_count = lane.pipes.requests->GetBacklogSize() == 0 ? 0 : previous_count + 1;
    if (lane.stall_count > 0 && stall_timer_ == 0) ScheduleStallCheck();
    if (lane.stall_count != kChecksBeforeFailure) continue;
    for (const auto& [id, connection] : connections_) {
      if (connection->HasUsedLane(index)) {
        connection->GetConnection().QueueFrame({.kind = FrameKind::kLaneStall, .lane_key = index});
      }
    }
  }
}

void ConnectionMultiplexer::PauseConnection(ConnectionId connection, size_t full_lane) {
  connections_.at(connection)->GetConnection().SetPaused(true);
  full_lane_by_paused_connection_[connection] = full_lane;
  if (resume_timer_ == 0) ResumeConnections();
}

void ConnectionMultiplexer::ResumeConnections() {
  absl::erase_if(full_lane_by_paused_connection_, [this](const auto& entry) {
    const LaneState& lane = lanes_[entry.second];
    if (lane.IsFull() && !lane.RefusesRequests()) return false;
    connections_.at(entry.first)->GetConnection().SetPaused(false);
    return true;
  });
  resume_timer_ = full_lane_by_paused_connection_.empty()
                      ? 0
                      : loop_.StartTimer(loop_.GetNow() + kResumeCheckInterval, [this] { ResumeConnections(); });
}

}  // namespace firn
