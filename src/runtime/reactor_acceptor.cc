#include "runtime/reactor_acceptor.h"

#include <utility>

#include "runtime/socket.h"

namespace firn {
namespace {

// A client is busy if its frames to and from the reactor reach this weight within kLoadWindow. A frame weighs 1, and 1
// more for each kBytesPerWeight, so 16 small calls or 1 MiB suffice.
constexpr size_t kBusyWeight = 32;
constexpr size_t kBytesPerWeight = 32 * kKiB;
constexpr Duration kLoadWindow = 1s;
// Limits the handshakes of clients that arrive after the last free slot was taken.
constexpr Duration kMinOfferInterval = 20ms;

}  // namespace

class ReactorAcceptor::DirectFlow final : public InboundFlow, private Connection::Owner {
 public:
  DirectFlow(ReactorAcceptor& acceptor, std::shared_ptr<Connection> connection, const CallContext& caller)
      : InboundFlow(acceptor.dispatcher_, caller), acceptor_(acceptor), connection_(std::move(connection)) {
    connection_->Attach(*this);
  }
  ~DirectFlow() { connection_->Detach(); }

 private:
  Status HandleFrame(const FrameHeader& header, std::string_view payload) override {
    FIRN_RETURN_IF_ERROR(CheckRequestKind(header));
    if (header.reactor_key % acceptor_.reactor_count_ != acceptor_.reactor_) {
      return {pb::CORRUPTED, fmt::format("reactor key {} belongs to another reactor", header.reactor_key)};
    }
    HandleRequest(header, payload);
    return {};
  }

  void HandleBulkReceive() override { acceptor_.dispatcher_.RecordBulkReceive(GetCaller().node, start_time_); }

  void HandleClose(const Status& reason) override {
    LogInboundClose(GetCaller(), reason);
    if (GetCaller().role == kClientRole) --acceptor_.direct_client_count_;
    acceptor_.direct_flows_.erase(std::static_pointer_cast<DirectFlow>(shared_from_this()));
  }

  void SendResponse(uint64_t call_id, const Status& status, const google::protobuf::MessageLite* response) override {
    connection_->QueueResponse(call_id, status, response);
  }

  void SendProgress(uint64_t last_call_id) override {
    connection_->QueueFrame({.kind = FrameKind::kProgress, .reactor_key = acceptor_.reactor_, .call_id = last_call_id});
  }

  ReactorAcceptor& acceptor_;
  const std::shared_ptr<Connection> connection_;
  const TimePoint start_time_ = GetNow();
};

class ReactorAcceptor::SharedFlow final : public InboundFlow, private FrameSink {
 public:
  SharedFlow(ReactorAcceptor& acceptor, FramePipe& responses, FramePipe::ConnectionId connection)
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
      QueueFrame({.kind = FrameKind::kDirectOffer, .reactor_key = acceptor_.reactor_});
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
    QueueFrame({.kind = FrameKind::kProgress, .reactor_key = acceptor_.reactor_, .call_id = last_call_id});
  }

  ReactorAcceptor& acceptor_;
  FramePipe& responses_;
  const FramePipe::ConnectionId connection_;
  size_t weight_ = 0;  // Since window_start_.
  TimePoint window_start_ = GetNow();
};

ReactorAcceptor::ReactorAcceptor(const NetworkContext& context, RequestDispatcher& dispatcher, uint32_t reactor,
                                 uint32_t reactor_count, const std::vector<ReactorPipes>& pipes,
                                 size_t max_direct_client_count)
    : context_(context),
      dispatcher_(dispatcher),
      reactor_(reactor),
      reactor_count_(reactor_count),
      max_direct_client_count_(max_direct_client_count),
      io_threads_(pipes.size()) {
  for (size_t index = 0; index < pipes.size(); ++index) {
    io_threads_[index].pipes = pipes[index];
    pipes[index].requests->SetConsumer(
        std::bind_front(&ReactorAcceptor::HandleSharedFrame, this, std::ref(io_threads_[index])));
  }
}

ReactorAcceptor::~ReactorAcceptor() {
  for (const IoThreadState& io_thread : io_threads_) io_thread.pipes.requests->SetConsumer(nullptr);
}

void ReactorAcceptor::AdoptConnection(std::shared_ptr<Connection> connection, const CallContext& caller) {
  if (caller.role == kClientRole) {
    if (direct_client_count_ >= max_direct_client_count_) return;
    ++direct_client_count_;
  }
  direct_flows_.insert(std::make_shared<DirectFlow>(*this, connection, caller));
  connection->QueueFrame({.kind = FrameKind::kHello}, context_.EncodeOwnHello(reactor_count_));
}

void ReactorAcceptor::HandleSharedFrame(IoThreadState& io_thread, FramePipe::ConnectionId connection,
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

bool ReactorAcceptor::TryReserveOffer(TimePoint now) {
  if (direct_client_count_ >= max_direct_client_count_ || now < next_offer_time_) return false;
  next_offer_time_ = now + kMinOfferInterval;
  return CanOpenConnection();
}

}  // namespace firn
