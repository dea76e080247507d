#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <google/protobuf/message_lite.h>

#include "common/function.h"
#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"
#include "io/notifier.h"

namespace firn {

namespace pb {
class ClusterMap;
}

// The role in a process's certificate. The values are bits, so that a method can allow several.
enum Role : uint32_t {
  kMetaRole = 1,
  kDataRole = 2,
  kArchiveRole = 4,
  kMoverRole = 8,
  kClientRole = 16,
};

using MethodId = uint16_t;

// A server calls this method on behalf of a client, so its requests are admitted as those of a client.
inline constexpr MethodId kForwardedClientMethod = 713;

// Where a request goes. The node handles it on event loop number `reactor_key % loop_count`.
// For a metadata server the reactor key is the shard id. A data node serves the reading and writing of chunks
// under any key, and clients spread large transfers over the keys from 1 to kTransferReactorCount.
struct Destination {
  NodeId node = 0;
  uint32_t reactor_key = 0;
};

inline constexpr uint32_t kTransferReactorCount = 4;

enum class MethodKind : uint8_t {
  kImmediate,  // Starts when it arrives, so other requests may depend on it.
  kQueueable,  // A busy metadata server queues it if a client sent it, and reports progress until it has answered.
  kLongPoll,   // Starts when it arrives. The destination's silence is no sign of a failure until the timeout.
  kTransfer,   // Starts when it arrives. Its timeout counts from the last time that its connection has carried data.
};

// A max_timeout for MethodKind::kTransfer. It ends a request that hangs while others keep its connection busy.
inline constexpr Duration kMaxTransferDuration = std::chrono::minutes(10);

struct CallOptions {
  Duration timeout{0};
  // If above `timeout`, the network may wait up to this long while the destination reports that it has the request,
  // or a transfer makes progress. A repeat would then only add to its load.
  Duration max_timeout{0};
  MethodKind kind = MethodKind::kImmediate;
  Duration age{0};  // Set by the network; see Network::SetAgeSource.
};

// The authenticated sender of a request.
struct CallContext {
  Role role = kClientRole;
  NodeId node = 0;  // 0 for a client.
  uint32_t reactor_key = 0;
  Duration queue_time{0};  // How long this node has queued the request.
};

// Totals of one connection.
struct SegmentCounts {
  uint32_t sent_count = 0;
  uint32_t lost_count = 0;  // Retransmissions that the peer did not report as duplicates.
};

// Measures the requests of one Network. It must not influence them.
class RequestObserver {
 public:
  enum class Side { kCaller, kServer };

  virtual ~RequestObserver() = default;
  // Runs on the network's loop when a request has ended. One-way messages and cancelled handlers are not reported.
  virtual void RecordRequest(Side side, MethodId method, std::string_view method_name, ErrorCode code,
                             Duration duration) = 0;
};

// One event loop's endpoint for messages. A message may be lost, delayed, reordered or duplicated, never altered.
// Use it through rpc/method.h and rpc/server.h.
class Network {
 public:
  using ResponseCallback = Function<void(Result<std::string_view> payload)>;
  // Call at most once, on the loop that received the request. `response` is null exactly when `status` is an error.
  using Responder = Function<void(const Status& status, const google::protobuf::MessageLite* response)>;
  using RequestHandler = Function<void(const CallContext& context, std::string_view payload, Responder responder)>;

  virtual ~Network() = default;

  // Serializes `request` before it returns. Later, never inside this call, runs `callback` once with the response,
  // the handler's error, or:
  //   UNREACHABLE  the request was certainly not delivered;
  //   OVERLOADED   it waited in the destination's queue for most of `max_timeout`, and was not started;
  //   TIMED_OUT    it may have been delivered, and the timeout passed or the connection broke.
  virtual void Call(Destination destination, MethodId method, const google::protobuf::MessageLite& request,
                    CallOptions options, ResponseCallback callback) = 0;

  // Sends without a response. Drops the message if the destination is unreachable or its send queue is full.
  virtual void Send(Destination destination, MethodId method, const google::protobuf::MessageLite& message) = 0;

  // An empty `handler` unregisters. A method without a handler answers UNAVAILABLE, as while the process starts.
  virtual void SetHandler(MethodId method, RequestHandler handler) = 0;

  // Tells the queue of a busy node that requests which arrived at `arrival_time` are resuming. For a moment it then
  // starts no younger ones.
  virtual void YieldToBacklog(TimePoint /*arrival_time*/) {}

  // False while this node has no file descriptors for further connections, so that a new client cannot reach it. It
  // makes a few system calls, so call it periodically and not for each request.
  virtual bool CanAcceptClients() const { return true; }

  // When bytes of a large request from the server `node` last arrived, on a connection that was open at `since`. Later
  // requests of that node wait behind it.
  virtual TimePoint GetBulkReceiveTime(NodeId /*node*/, TimePoint /*since*/) const { return {}; }

  // For a server's connection to `destination`; zero without one. It makes a system call.
  virtual SegmentCounts GetSegmentCounts(Destination /*destination*/) { return {}; }

  // The newest cluster map that this endpoint has learned, or null. It gives the addresses of added nodes. Use it
  // through cluster/map_client.h.
  const std::shared_ptr<const pb::ClusterMap>& GetClusterMap() const { return cluster_map_; }
  virtual void SetClusterMap(std::shared_ptr<const pb::ClusterMap> map) {
    cluster_map_ = std::move(map);
    cluster_map_changed_.NotifyAll();
  }
  Notifier::Awaiter WaitForClusterMap(TimePoint deadline) { return cluster_map_changed_.Wait(deadline); }

  // Null unless metrics are exported. An observer is set at most once, and outlives the network.
  RequestObserver* GetObserver() const { return observer_; }
  void SetObserver(RequestObserver* observer) { observer_ = observer; }

  // `get_age` tells how long work that depends on this endpoint's calls has already waited. A busy server counts that
  // as time spent in its queue. It changes no timeout. Null removes the source.
  void SetAgeSource(Function<Duration()> get_age) { get_age_ = std::move(get_age); }

 protected:
  Duration GetAge() { return get_age_ ? get_age_() : Duration::zero(); }

 private:
  Function<Duration()> get_age_;
  RequestObserver* observer_ = nullptr;
  std::shared_ptr<const pb::ClusterMap> cluster_map_;
  Notifier cluster_map_changed_;
};

}  // namespace firn
