#include "runtime/lane_acceptor.h"

#include <utility>

#include "runtime/socket.h"

namespace firn {
namespace {

// A client is busy if its frames to and from the lane reach this weight within kLoadWindow. A frame weighs 1, and 1
// more for each kBytesPerWeight, so 16 small calls or 1 MiB suffice.
constexpr size_t kBusyWeight = 32;
constexpr size_t kBytesPerWeight = 32 * kKiB;
constexpr Duration kLoadWindow = 1s;
// Limits the handshakes of clients that arrive after the last free slot was taken.
constexpr Duration kMinOfferInterval = 20ms;

}  // namespace

class LaneAcceptor::DirectFlow final : public InboundFlow, private Connection::Owner {
 public:
  DirectFlow(LaneAcceptor& acceptor, std::shared_ptr<Connection> connection, const CallContext& caller)
      : InboundFlow(acceptor.dispatcher_, caller), acceptor_(acceptor), connection_(std::move(connection)) {
    connection_->Attach(*this);
  }
  ~DirectFlow() { connection_->Detach(); }

 private:
  Status HandleFrame(const FrameHeader& header, std::string_view payload) override {
    FIRN_RETURN_IF_ERROR(CheckRequestKind(header));
    if (header.lane_key % acceptor_.lane_count_ != acceptor_.lane_) {
      return {pb::CORRUPTED, fmt::format("lane key {} belongs to another lane", header.lane_key)};
    }
    HandleRequest(header, payload);
    return {};
  }

  void HandleClose(const Status& reason) override {
    LogInboundClose(GetCaller(), reason);
    if (GetCaller().role == kClientRole) --acceptor_.direct_client_count_;
    acceptor_.direct_flows_.erase(std::static_pointer_cast<DirectFlow>(shared_from_this()));
  }

  void SendResponse(uint64_t call_id, const Status& status, const google::protobuf::MessageLite* response) override {
    connection_->QueueResponse(call_id, status, response);
  }

  void SendProgress(uint64_t last_call_id) override {
    connection_->QueueFrame({.kind = FrameKind::kProgress, .lane_key = acceptor_.lane_, .call_id = last_call_id});
  }

  LaneAcceptor& acceptor_;
  const std::shared_ptr<Connection> connection_;
};

class LaneAcceptor::SharedFlow final : public InboundFlow, private FrameSink {
 public:
  SharedFlow(LaneAcceptor& acceptor, FramePipe& responses, FramePipe::ConnectionId connection)
      : InboundFlow(acceptor.dispatcher_, {.role = kClientRole}),
        acceptor_(acceptor),
        responses_(responses),
        connection_(connection) {}

  // Offers a direct connection if the request makes the client busy.
  void RecordRequest(size_t payload_size) {
    RecordFrame(payload_size);
    if (weight_ < kBusyWeight) return;
    weight_ = 0;
    const TimePoint now = GetNow();
    if (now - std::exchange(window_start_, now) < kLoadWindow && acceptor_.TryReserveOffer(now)) {
      QueueFrame({.kind = FrameKind::kDirectOffer, .lane_key = acceptor_.lane_});
    }
  }

 private:
  void RecordFrame(size_t payload_size) { weight_ += 1 + payload_size / kBytesPerWeight; }

  char* AppendFrame(const FrameHeader& header, size_t payload_size) override {
    RecordFrame(payload_size);
    return responses_.AppendFrame(connection_, header, payload_size);
  }

  void SendResponse(uint64_t call_id, const Status& status, const google::protobuf::MessageLite* response) override {
    QueueResponse(call_id, status, response);
  }

  void SendProgress(uint64_t last_call_id) override {
    QueueFrame({.kind = FrameKind::kProgress, .lane_key = acceptor_.lane_, .call_id = last_call_id});
  }

  LaneAcceptor& acceptor_;
  FramePipe& responses_;
  const FramePipe::ConnectionId connection_;
  size_t weight_ = 0;  // Since window_start_.
  TimePoint window_start_ = GetNow();
};

LaneAcceptor::LaneAcceptor(const NetworkContext& context, RequestDispatcher& dispatcher, uint32_t lane,
                           uint32_t lane_count, const std::vector<LanePipes>& pipes, size_t max_direct_client_count)
    : context_(context),
      dispatcher_(dispatcher),
      lane_(lane),
      lane_count_(lane_count),
      max_direct_client_count_(max_direct_client_count),
      io_threads_(pipes.size()) {
  for (size_t index = 0; index < pipes.size(); ++index) {
    io_threads_[index].pipes = pipes[index];
    pipes[index].requests->SetConsumer(
        std::bind_front(&LaneAcceptor::HandleSharedFrame, this, std::ref(io_threads_[index])));
  }
}

LaneAcceptor::~LaneAcceptor() {
  for (const IoThreadState& io_thread : io_threads_) io_thread.pipes.requests->SetConsumer(nullptr);
}

void LaneAcceptor::AdoptConnection(std::shared_ptr<Connection> connection, const CallContext& caller) {
  if (caller.role == kClientRole) {
    if (direct_client_count_ >= max_direct_client_count_) return;
    ++direct_client_count_;
  }
  direct_flows_.insert(std::make_shared<DirectFlow>(*this, connection, caller));
  connection->QueueFrame({.kind = FrameKind::kHello}, context_.EncodeOwnHello(lane_count_));
}

void LaneAcceptor::HandleSharedFrame(IoThreadState& io_thread, FramePipe::ConnectionId connection,
                                     const FrameHeader& header, std::string_view payload, Duration wait_time) {
  if (header.kind == FrameKind::kError) {
    io_thread.flows.erase(connection);
  } else if (header.kind != FrameKind::kKeepalive) {
    std::shared_ptr<SharedFlow>& flow = io_thread.flows[connection];
    if (!flow) flow = std::make_shared<SharedFlow>(*this, *io_thread.pipes.responses, connection);
    flow->RecordRequest(payload.size());
    flow->HandleRequest(header, payload, wait_time);
  }
}

bool LaneAcceptor::TryReserveOffer(TimePoint now) {
  if (direct_client_count_ >= max_direct_client_count_ || now < next_offer_time_) return false;
  next_offer_time_ = now + kMinOfferInterval;
  return CanOpenConnection();
}

}  // namespace firn
