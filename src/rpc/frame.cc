#include "rpc/frame.h"

#include <algorithm>
#include <utility>

#include "common/coding.h"

namespace firn {
namespace {

constexpr size_t kMaxErrorMessageSize = 64 * kKiB;
constexpr size_t kHelloPrefixSize = 2 * sizeof(uint32_t) + sizeof(uint64_t);

template <typename T>
char* StoreBigEndian(char* output, T value) {
  boost::endian::native_to_big_inplace(value);
  std::memcpy(output, &value, sizeof(value));
  return output + sizeof(value);
}

// The size of the frame at the start of `bytes`, or kFrameHeaderSize while its header is incomplete.
Result<size_t> GetFrameSize(std::string_view bytes) {
  if (bytes.size() < kFrameHeaderSize) return kFrameHeaderSize;
  const auto payload_size = ConsumeBigEndian<uint32_t>(bytes);
  const auto kind = static_cast<FrameKind>(ConsumeBigEndian<uint8_t>(bytes));
  if (kind < FrameKind::kHello || kind > FrameKind::kReactorStall) {
    return Status(pb::CORRUPTED, fmt::format("unknown frame kind {}", static_cast<int>(kind)));
  }
  if (payload_size > kMaxMessageSize) {
    return Status(pb::CORRUPTED, fmt::format("payload size {} exceeds the limit {}", payload_size, kMaxMessageSize));
  }
  return kFrameHeaderSize + payload_size;
}

Status VisitFrame(std::string_view frame, FrameDecoder::Visitor visitor) {
  frame.remove_prefix(sizeof(uint32_t));
  FrameHeader header{.kind = static_cast<FrameKind>(ConsumeBigEndian<uint8_t>(frame)),
                     .method = ConsumeBigEndian<MethodId>(frame),
                     .reactor_key = ConsumeBigEndian<uint32_t>(frame),
                     .call_id = ConsumeBigEndian<uint64_t>(frame)};
  const auto age_and_timeout = ConsumeBigEndian<uint32_t>(frame);
  header.age = age_and_timeout >> kFrameTimeoutBits;
  header.max_timeout_ms = age_and_timeout & kMaxFrameTimeoutMs;
  return visitor(header, frame);
}

}  // namespace

void EncodeFrameHeader(const FrameHeader& header, uint32_t payload_size, char* output) {
  output = StoreBigEndian(output, payload_size);
  output = StoreBigEndian(output, static_cast<uint8_t>(header.kind));
  output = StoreBigEndian(output, header.method);
  output = StoreBigEndian(output, header.reactor_key);
  output = StoreBigEndian(output, header.call_id);
  StoreBigEndian(output, uint32_t{header.age} << kFrameTimeoutBits | header.max_timeout_ms);
}

std::string EncodeFrame(const FrameHeader& header, std::string_view payload) {
  std::string frame(kFrameHeaderSize, '\0');
  EncodeFrameHeader(header, payload.size(), frame.data());
  return frame.append(payload);
}

void FrameSink::QueueFrame(const FrameHeader& header, std::string_view payload) {
  std::ranges::copy(payload, AppendFrame(header, payload.size()));
}

void FrameSink::QueueMessage(const FrameHeader& header, const google::protobuf::MessageLite& message, size_t size) {
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(AppendFrame(header, size)));
}

void FrameSink::QueueResponse(uint64_t call_id, const Status& status, const google::protobuf::MessageLite* response) {
  if (!status.ok()) return QueueFrame({.kind = FrameKind::kError, .call_id = call_id}, EncodeError(status));
  const size_t size = response->ByteSizeLong();
  if (size > kMaxMessageSize) {
    return QueueResponse(
        call_id, {pb::IO_ERROR, fmt::format("response size {} exceeds the limit {}", size, kMaxMessageSize)}, nullptr);
  }
  QueueMessage({.kind = FrameKind::kResponse, .call_id = call_id}, *response, size);
}

FrameHeader MakeRequestHeader(MethodId method, uint32_t reactor_key, uint64_t call_id, const CallOptions& options) {
  FrameHeader header{FrameKind::kRequest, method, reactor_key, call_id};
  if (options.kind == MethodKind::kQueueable) {
    header.max_timeout_ms = std::clamp<int64_t>(options.max_timeout / 1ms, 1, kMaxFrameTimeoutMs);
    header.age = std::clamp<int64_t>(options.age / kFrameAgeUnit, 0, UINT8_MAX);
  }
  return header;
}

Status FrameDecoder::Decode(std::string_view bytes, Visitor visitor) {
  while (true) {
    const Result<size_t> frame_size = GetFrameSize(partial_frame_.empty() ? bytes : partial_frame_);
    FIRN_RETURN_IF_ERROR(frame_size);
    if (partial_frame_.size() == *frame_size) {
      FIRN_RETURN_IF_ERROR(VisitFrame(std::exchange(partial_frame_, {}), visitor));
    } else if (bytes.empty()) {
      return {};
    } else if (partial_frame_.empty() && bytes.size() >= *frame_size) {
      FIRN_RETURN_IF_ERROR(VisitFrame(bytes.substr(0, *frame_size), visitor));
      bytes.remove_prefix(*frame_size);
    } else {
      const std::string_view part = bytes.substr(0, *frame_size - partial_frame_.size());
      partial_frame_.reserve(*frame_size);
      partial_frame_.append(part);
      bytes.remove_prefix(part.size());
    }
  }
}

std::string EncodeHello(const Hello& hello) {
  std::string payload;
  AppendBigEndian(payload, hello.wire_versions.highest);
  AppendBigEndian(payload, hello.reactor_count);
  AppendBigEndian(payload, hello.membership_hash);
  AppendBigEndian(payload, hello.wire_versions.lowest);
  AppendBigEndian(payload, hello.highest_level);
  AppendBigEndian(payload, hello.required_level);
  return payload + hello.cluster_id;
}

Result<Hello> DecodeHello(std::string_view payload) {
  if (payload.size() < kHelloPrefixSize) return Status(pb::CORRUPTED, "truncated hello frame");
  Hello hello;
  WireVersionRange& versions = hello.wire_versions;
  versions.highest = ConsumeBigEndian<uint32_t>(payload);
  // Before version 6, a hello had one version and none of the fields below.
  if (versions.highest < GetWireVersions().lowest)
    return NegotiateWireVersion({versions.highest, versions.highest}).status();
  hello.reactor_count = ConsumeBigEndian<uint32_t>(payload);
  hello.membership_hash = ConsumeBigEndian<uint64_t>(payload);
  if (payload.size() < 3 * sizeof(uint32_t)) return Status(pb::CORRUPTED, "truncated hello frame");
  versions.lowest = ConsumeBigEndian<uint32_t>(payload);
  hello.highest_level = ConsumeBigEndian<FeatureLevel>(payload);
  hello.required_level = ConsumeBigEndian<FeatureLevel>(payload);
  FIRN_RETURN_IF_ERROR(NegotiateWireVersion(versions));
  hello.cluster_id = payload;
  return hello;
}

std::string EncodeError(const Status& error) {
  std::string payload;
  AppendBigEndian(payload, static_cast<uint32_t>(error.code()));
  AppendBigEndian(payload, error.detail());
  return payload.append(error.message(), 0, kMaxErrorMessageSize);
}

Status DecodeError(std::string_view payload) {
  if (payload.size() < sizeof(uint32_t) + sizeof(uint64_t)) return {pb::CORRUPTED, "truncated error frame"};
  const auto code = static_cast<int>(ConsumeBigEndian<uint32_t>(payload));
  const auto detail = ConsumeBigEndian<uint64_t>(payload);
  const bool is_known_error = code != pb::OK && pb::ErrorCode_IsValid(code);
  return {is_known_error ? static_cast<ErrorCode>(code) : pb::IO_ERROR, std::string(payload), detail};
}

}  // namespace firn
