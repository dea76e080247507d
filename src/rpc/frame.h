#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/function.h"
#include "common/limits.h"
#include "common/result.h"
#include "common/versions.h"
#include "rpc/network.h"

// The messages inside a TLS connection; see docs/reference/formats.md.
namespace firn {

inline constexpr size_t kFrameHeaderSize = 23;
inline constexpr int kFrameTimeoutBits = 24;
inline constexpr uint32_t kMaxFrameTimeoutMs = (1U << kFrameTimeoutBits) - 1;
inline constexpr Duration kFrameAgeUnit = 50ms;

// The reactor key in the hello of a shared connection, which carries a client's requests to all reactors of a node.
inline constexpr uint32_t kAllReactors = UINT32_MAX;
// Selects the reactor that writes a metadata server's log.
inline constexpr uint32_t kLogReactorKey = UINT32_MAX - 1;

enum class FrameKind : uint8_t {
  kHello = 1,
  kRequest,
  kOneWay,
  kResponse,
  kError,
  kKeepalive,
  kProgress,
  kDirectOffer,
  kReactorStall
};

struct FrameHeader {
  FrameKind kind = FrameKind::kKeepalive;
  MethodId method = 0;
  uint32_t reactor_key = 0;
  uint64_t call_id = 0;
  uint32_t max_timeout_ms = 0;  // Nonzero for a queueable request: how long its caller waits at most.
  uint8_t age = 0;              // Of a queueable request, in kFrameAgeUnit.

  bool operator==(const FrameHeader&) const = default;
};

FrameHeader MakeRequestHeader(MethodId method, uint32_t reactor_key, uint64_t call_id, const CallOptions& options);

// Writes kFrameHeaderSize bytes to `output`.
void EncodeFrameHeader(const FrameHeader& header, uint32_t payload_size, char* output);
std::string EncodeFrame(const FrameHeader& header, std::string_view payload);

// A queue of outgoing frames.
class FrameSink {
 public:
  // Queues `header` and returns the space for its payload, which is valid until the next call.
  virtual char* AppendFrame(const FrameHeader& header, size_t payload_size) = 0;

  void QueueFrame(const FrameHeader& header, std::string_view payload = {});
  // `size` is the result of the latest call of message.ByteSizeLong().
  void QueueMessage(const FrameHeader& header, const google::protobuf::MessageLite& message, size_t size);
  // Queues a response or an error frame. `response` is null exactly when `status` is an error.
  void QueueResponse(uint64_t call_id, const Status& status, const google::protobuf::MessageLite* response);

 protected:
  ~FrameSink() = default;
};

// Splits a byte stream into frames. Copies only a frame that spans several calls of Decode.
class FrameDecoder {
 public:
  // `payload` is valid only during the call. An error stops the decoding.
  using Visitor = FunctionRef<Status(const FrameHeader& header, std::string_view payload)>;

  // Visits each frame that `bytes` completes. Returns the visitor's error, or CORRUPTED for an unknown kind or a
  // payload above kMaxMessageSize. After an error the decoder is unusable.
  Status Decode(std::string_view bytes, Visitor visitor);

  size_t GetPartialSize() const { return partial_frame_.size(); }

 private:
  std::string partial_frame_;
};

// The payload of the first frame in each direction. Its layout is the same in all wire versions from 6 on.
struct Hello {
  WireVersionRange wire_versions = GetWireVersions();
  uint32_t reactor_count = 0;  // Of the accepting node. The caller sends 0.
  std::string cluster_id;
  uint64_t membership_hash = 0;  // Of the initial nodes and shards in the sender's configuration.
  FeatureLevel highest_level = GetHighestFeatureLevel();
  FeatureLevel required_level = kFirstFeatureLevel;  // The sender refuses programs below it.
};

std::string EncodeHello(const Hello& hello);
// Fails with NOT_SUPPORTED if the sender and this program have no wire version in common.
Result<Hello> DecodeHello(std::string_view payload);

// The payload of a kError frame. DecodeError never returns success.
std::string EncodeError(const Status& error);
Status DecodeError(std::string_view payload);

}  // namespace firn
