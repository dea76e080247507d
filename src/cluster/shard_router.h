#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/congestion_detector.h"
#include "cluster/map_client.h"
#include "cluster/map_methods.h"
#include "cluster/reachability.h"
#include "proto/history.pb.h"
#include "proto/meta.pb.h"
#include "rpc/method.h"

namespace firn {

// Sends requests to the leaders of shards, and follows leadership and replicas as they move. A leader that this
// endpoint cannot reach is called through one of its followers.
class ShardRouter {
 public:
  static constexpr Duration kDefaultAttemptTimeout = 1s;
  // The detail of a TIMED_OUT from a live node whose term, or whose forwarded call, has ended during the request.
  static constexpr uint64_t kTermEnded = 1;
  // The detail of an UNAVAILABLE from a leader whose cold start waits only for its clients, and so ends within seconds.
  static constexpr uint64_t kColdStartEnding = UINT64_MAX;

  ShardRouter(Network& network, const ClusterConfig& config) : network_(network), maps_(network, config) {}

  // Repeats `request`, which must be idempotent, until a leader answers. At `deadline` it fails with UNAVAILABLE if
  // no attempt can have taken effect, and otherwise with TIMED_OUT. If an attempt may have taken effect before the
  // shard answered SESSION_EXPIRED, the detail of that error is 1. A long poll needs an `attempt_timeout` above
  // kLongPollDuration. An attempt lasts longer while its node reports progress, or this endpoint's link is congested.
  // `update_request` runs before each attempt, and a response for which `accept_response` is false causes another.
  template <typename Request, typename Response>
  Task<Result<Response>> Call(ShardId shard, Method<Request, Response> method,
                              const std::type_identity_t<Request>& request, TimePoint deadline,
                              Duration attempt_timeout = kDefaultAttemptTimeout,
                              Function<void()> update_request = nullptr,
                              Function<bool(const std::type_identity_t<Response>&)> accept_response = nullptr) {
    if (!HasShard(shard) && !methods::IsMapMethod(method.id))
      FIRN_CO_RETURN_IF_ERROR(co_await FindShard(shard, deadline));
    CallState call{.shard = shard, .deadline = deadline, .is_mutation = std::is_same_v<Request, pb::MutateRequest>};
    while (true) {
      ChooseRoute(call);
      const TimePoint now = GetNow();
      maps_.RecordUse(now);
      if (update_request) update_request();
      call.attempt_end = now + attempt_timeout;
      const Duration timeout = std::min(attempt_timeout + congestion_.GetExtraTimeout(now), deadline - now);
      Task<Result<Response>> attempt =
          call.follower == 0 ? CallNode(network_, {call.node, shard}, method, request, timeout, deadline - now)
                             : CallThroughFollower(call, method, request, timeout);
      if (congestion_.IsCongested(now)) attempt = RunExtendedAttempt(call, std::move(attempt));
      Result<Response> result = co_await attempt;
      if ((result.ok() && attempt_timeout <= kDefaultAttemptTimeout) || result.code() == pb::NOT_LEADER) {
        congestion_.RecordAnswer(GetNow() - now, GetNow());
      }
      if (result.ok()) ReportPosition(shard, *result);
      if (result.ok() && (!accept_response || accept_response(*result))) co_return result;
      if (result.ok() && GetNow() < deadline) continue;
      if (result.ok()) result = Status(pb::UNAVAILABLE, "the request arrived after its deadline");
      FIRN_CO_RETURN_IF_ERROR(co_await PrepareRetry(call, result.status()));
    }
  }

  // `callback` gets each position that a response carries; see cluster/response_trailer.h.
  void SetPositionCallback(Function<void(ShardId, const pb::HistoryPosition&)> callback) {
    report_position_ = std::move(callback);
  }

  // Stops calling `node` directly until it answers a probe, as after a call to it that has timed out.
  void AvoidNode(NodeId node);

  // How much longer attempts last at present. A caller with a short deadline of its own choice adds this to it.
  Duration GetExtraTimeout() const { return congestion_.GetExtraTimeout(GetNow()); }

  // When a shard has last answered with kColdStartEnding.
  TimePoint GetColdStartAnswerTime() const { return cold_start_answer_time_; }

  // Whether the known map has `shard`. A FID may name a shard that was added since.
  bool HasShard(ShardId shard) const { return shard >= kFirstShard && shard <= GetShardCount(GetMap()); }

  // Updates the map until it has `shard`. Fails with STALE if the latest map lacks it, or with UNAVAILABLE at
  // `deadline`.
  Task<Status> FindShard(ShardId shard, TimePoint deadline);

  const pb::ClusterMap& GetMap() const { return maps_.GetMap(); }
  MapClient& GetMapClient() { return maps_; }

 private:
  struct CallState {
    ShardId shard;
    TimePoint deadline;
    bool is_mutation = false;
    NodeId node = 0;
    NodeId follower = 0;    // If set, the attempt goes through this node.
    TimePoint attempt_end;  // Without any extension. An earlier failure is a refusal or a reset, not silence.
    int failure_count = 0;
    TimePoint first_failure_time;
    bool may_have_applied = false;
  };

  template <typename Request, typename Response>
  Task<Result<Response>> CallThroughFollower(const CallState& call, Method<Request, Response> method,
                                             const Request& request, Duration timeout) {
    const Result<pb::ForwardResponse> forwarded =
        co_await ForwardRequest(call, method.id, method.kind, request, timeout);
    FIRN_CO_RETURN_IF_ERROR(forwarded);
    Response response;
    if (response.ParseFromString(forwarded->payload())) co_return response;
    co_return Status(pb::CORRUPTED, fmt::format("malformed forwarded response to {}", method.name));
  }
  Task<Result<pb::ForwardResponse>> ForwardRequest(const CallState& call, MethodId method, MethodKind kind,
                                                   const google::protobuf::MessageLite& request, Duration timeout);

  // A partition looks like congestion. Once it has healed, an attempt that it lost must not wait for its extra timeout.
  template <typename Response>
  Task<Result<Response>> RunExtendedAttempt(const CallState& call, Task<Result<Response>> attempt) {
    std::optional<Result<Response>> result;
    TaskScope scope;
    scope.Spawn(internal::StoreResult(std::move(attempt), result));
    scope.Spawn(WaitUntilExtensionEnds(call));
    co_await scope.WaitUntilAtMost(1);
    if (result) co_return std::move(*result);
    co_return Status(pb::TIMED_OUT, "no response in time");
  }
  // Returns after `call.attempt_end`, once a fast answer has shown that the link has no queue. Probes the link
  // meanwhile.
  Task<> WaitUntilExtensionEnds(const CallState& call);

  void ReportPosition(ShardId shard, google::protobuf::Message& response);

  // Sets the node and the follower of the next attempt.
  void ChooseRoute(CallState& call);
  void UpdateRoute(const CallState& call, const Status& error);
  NodeId& GetLeader(ShardId shard);
  // Moves on to the next replica of `shard` if `node` is the one to try.
  void SkipNode(ShardId shard, NodeId node);

  // Updates the route and backs off. Returns the call's final error if there is to be no further attempt.
  Task<Status> PrepareRetry(CallState& call, const Status& error);

  Network& network_;
  MapClient maps_;
  Function<void(ShardId, const pb::HistoryPosition&)> report_position_;
  CongestionDetector congestion_;
  ReachabilityTable reachability_{network_, congestion_};
  std::vector<NodeId> leaders_;                                     // By group: the node to try next.
  std::map<std::pair<ShardId, NodeId>, uint64_t> failure_numbers_;  // Orders the last failures of the replicas.
  uint64_t failure_count_ = 0;
  TimePoint next_link_probe_time_ = TimePoint::min();
  TimePoint cold_start_answer_time_ = TimePoint::min();
};

}  // namespace firn
