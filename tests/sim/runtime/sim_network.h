#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "rpc/network.h"
#include "rpc/progress_report.h"
#include "rpc/request_dispatcher.h"
#include "sim/runtime/scheduler.h"

namespace firn::sim {

class Process;

// By default, the messages between two processes arrive once each and in order.
struct NetworkConditions {
  Duration min_latency = 50us;
  Duration max_latency = 200us;
  double loss_probability = 0;
  double duplication_probability = 0;
  // A delayed message takes up to `max_delay` longer, and later messages overtake it.
  double delay_probability = 0;
  Duration max_delay = 100ms;
};

// How servers treat queueable requests. By default they start each at once and no timeout is extended, which gives the
// protocols the most repeats.
struct QueueConditions {
  Duration request_cost{0};  // A reactor starts at most one queueable request of a client in this time.
  bool reports_progress = false;
};

// A request, one-way message or response at the time when it is sent.
struct Message {
  const Process& source;
  const Process& target;
  MethodId method;
  uint32_t reactor_key;
  const google::protobuf::MessageLite* body;  // Null for an error response.
  const Status* response_status;              // Null for a request.
  std::string_view request_payload;           // For a response, the serialized request.
  TimePoint handler_start_time{};             // For a response, in the scheduler's time.

  std::string ToString() const;
};

// The links between all processes of a world.
class Fabric {
 public:
  explicit Fabric(Scheduler& scheduler) : scheduler_(scheduler) {}

  NetworkConditions& GetConditions() { return conditions_; }
  QueueConditions& GetQueueConditions() { return queue_conditions_; }

  // `filter` sees every message, and drops it by returning false.
  void SetFilter(Function<bool(const Message&)> filter) { filter_ = std::move(filter); }

  // `get_delay` gives each message a further delay, during which later messages overtake it.
  void SetDelayFunction(Function<Duration(const Message&)> get_delay) { get_delay_ = std::move(get_delay); }

  // Blocks one direction.
  void Block(const Process& source, const Process& target) { blocked_links_.emplace(&source, &target); }
  void Unblock(const Process& source, const Process& target) { blocked_links_.erase({&source, &target}); }
  // Blocks both directions between the two sides.
  void Partition(const std::vector<Process*>& first_side, const std::vector<Process*>& second_side);
  // Blocks both directions between `process` and all others, also those added later.
  void Isolate(const Process& process) { isolated_processes_.insert(&process); }
  void Heal();

  // By this time, every message that has been sent so far has arrived.
  TimePoint GetLatestArrival() const { return latest_arrival_; }
  uint64_t GetMessageCount() const { return message_count_; }

 private:
  friend class SimNetwork;
  friend class World;
  using Link = std::pair<const Process*, const Process*>;

  bool IsBlocked(const Process& source, const Process& target) const;

  // Runs `deliver` on `loop` when the message arrives, unless it is lost.
  void Transmit(const Message& message, size_t payload_size, SimLoop& loop, Function<void()> deliver);
  void TransmitUnfiltered(const Message& message, SimLoop& loop, Function<void()> deliver);

  Scheduler& scheduler_;
  NetworkConditions conditions_;
  QueueConditions queue_conditions_;
  Function<bool(const Message&)> filter_;
  Function<Duration(const Message&)> get_delay_;
  absl::flat_hash_map<NodeId, Process*> nodes_;
  std::set<Link> blocked_links_;
  std::set<const Process*> isolated_processes_;
  absl::flat_hash_map<Link, TimePoint> last_arrivals_;
  TimePoint latest_arrival_;
  uint64_t message_count_ = 0;
};

// The endpoint of one reactor.
class SimNetwork final : public Network {
 public:
  SimNetwork(Fabric& fabric, Process& process, SimLoop& loop)
      : fabric_(fabric), process_(process), loop_(loop), dispatcher_(std::in_place, loop) {}

  void Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request, CallOptions options,
            ResponseCallback callback) override;
  void Send(Destination destination, MethodId method, const google::protobuf::MessageLite& message) override;
  void SetHandler(MethodId method, RequestHandler handler) override;
  void YieldToBacklog(TimePoint arrival_time) override { dispatcher_->YieldToBacklog(arrival_time); }
  bool CanAcceptClients() const override { return can_accept_clients_; }

  // Changes only the result of CanAcceptClients.
  void SetCanAcceptClients(bool can_accept_clients) { can_accept_clients_ = can_accept_clients; }

  // Fails the calls in flight to `node`, as a connection reset does.
  void BreakConnections(NodeId node);

  // Drops the handlers and the calls in flight.
  void Reset();

 private:
  class Flow;

  struct PendingCall {
    ResponseCallback callback;
    EventLoop::TimerId timer;
    NodeId node;
    TimePoint latest_deadline;
    ProgressReport progress_report;
  };
  struct Request {
    SimNetwork* caller;
    FrameHeader header;
    std::string payload;
    bool is_duplicated;
  };

  Process* FindRunningNode(NodeId node) const;
  void SendRequest(Process& target, const FrameHeader& header, const google::protobuf::MessageLite& body);
  void HandleRequest(const std::shared_ptr<const Request>& request);
  void SendResponse(const Request& request, TimePoint start_time, const Status& status,
                    const google::protobuf::MessageLite* body);
  void ExpireCall(uint64_t call_id);
  void FailCallLater(uint64_t call_id, Status status);
  void FinishCall(uint64_t call_id, Result<std::string_view> result);

  Fabric& fabric_;
  Process& process_;
  SimLoop& loop_;
  std::optional<RequestDispatcher> dispatcher_;  // Never empty. A restart replaces it.
  std::vector<std::pair<const SimNetwork*, std::shared_ptr<Flow>>> flow_by_caller_;
  bool can_accept_clients_ = true;
  std::map<uint64_t, PendingCall> pending_calls_;
  uint64_t last_call_id_ = 0;
};

}  // namespace firn::sim
