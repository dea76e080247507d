#pragma once

#include <memory>

#include <absl/container/flat_hash_map.h>

#include "rpc/admission_queue.h"
#include "rpc/frame.h"

// The serving half of a Network, without a transport. The real runtime and the simulator both use it.
namespace firn {

// The handlers and the admission queue of one reactor.
class RequestDispatcher {
 public:
  explicit RequestDispatcher(EventLoop& loop) : loop_(loop), admission_queue_(loop) {}

  // See Network for both.
  void SetHandler(MethodId method, Network::RequestHandler handler);
  void YieldToBacklog(TimePoint arrival_time);

  // See Network::GetBulkReceiveTime.
  void RecordBulkReceive(NodeId node, TimePoint connection_time) {
    bulk_receives_[node] = {connection_time, loop_.GetNow()};
  }
  TimePoint GetBulkReceiveTime(NodeId node, TimePoint since) const {
    const auto entry = bulk_receives_.find(node);
    return entry != bulk_receives_.end() && entry->second.connection_time <= since ? entry->second.time : TimePoint();
  }

  AdmissionQueue& GetAdmissionQueue() { return admission_queue_; }

  // Bypasses admission.
  void RunHandler(MethodId method, const CallContext& context, std::string_view payload, Network::Responder responder);

 private:
  friend class InboundFlow;

  struct BulkReceive {
    TimePoint connection_time;
    TimePoint time;
  };

  EventLoop& loop_;
  // Shared, because a handler may unregister itself.
  absl::flat_hash_map<MethodId, std::shared_ptr<Network::RequestHandler>> handlers_;
  AdmissionQueue admission_queue_;
  absl::flat_hash_map<NodeId, BulkReceive> bulk_receives_;
};

// The requests of one connection to one reactor. It limits and admits them, and reports progress from the reactor's
// loop, so a report proves that the reactor runs. Create it with std::make_shared. Its destruction drops the queued
// requests and the responses of started ones.
class InboundFlow : public std::enable_shared_from_this<InboundFlow> {
 public:
  // `dispatcher` must outlive the flow.
  InboundFlow(RequestDispatcher& dispatcher, const CallContext& caller)
      : dispatcher_(dispatcher), caller_(caller), queued_requests_(/*has_many_clients=*/caller.role != kClientRole) {}
  InboundFlow(const InboundFlow&) = delete;
  InboundFlow& operator=(const InboundFlow&) = delete;

  // Takes a kRequest or kOneWay frame that has waited in this process for at least `wait_time`.
  void HandleRequest(const FrameHeader& header, std::string_view payload, Duration wait_time = 0s);

  const CallContext& GetCaller() const { return caller_; }

 protected:
  ~InboundFlow() { dispatcher_.loop_.CancelTimer(progress_timer_); }

  // `response` is null exactly when `status` is an error.
  virtual void SendResponse(uint64_t call_id, const Status& status, const google::protobuf::MessageLite* response) = 0;
  // Each request up to `last_call_id` is answered, queued or running.
  virtual void SendProgress(uint64_t last_call_id) = 0;

 private:
  class PendingRequest;

  Network::Responder CreateResponder(const FrameHeader& header, size_t payload_size, Duration wait_time);
  void ScheduleProgressReport(TimePoint time);
  void Enqueue(const FrameHeader& header, std::string_view payload, Duration wait_time, Network::Responder responder);
  void RunHandler(const FrameHeader& header, std::string_view payload, Duration wait_time,
                  Network::Responder responder);

  RequestDispatcher& dispatcher_;
  const CallContext caller_;
  size_t pending_charge_ = 0;
  size_t queueable_count_ = 0;   // Unanswered requests, queued or started.
  TimePoint first_report_time_;  // Follows the arrival that last raised queueable_count_ from 0.
  uint64_t last_call_id_ = 0;
  EventLoop::TimerId progress_timer_ = 0;
  AdmissionQueue::Flow queued_requests_;
};

}  // namespace firn
