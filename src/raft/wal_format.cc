#include "raft/wal_format.h"

#include <optional>
#include <utility>

#include "common/checksum.h"
#include "common/coding.h"

namespace firn::raft {
namespace {

constexpr std::string_view kMagic = "FIRN-WAL";
constexpr uint32_t kFormatVersion = 1;

uint32_t ComputeFrameChecksum(uint64_t offset, std::string_view payload) {
  std::string prefix;
  AppendBigEndian(prefix, offset);
  AppendBigEndian(prefix, static_cast<uint32_t>(payload.size()));
  return ComputeCrc32c(payload, ComputeCrc32c(prefix));
}

Result<SegmentHeader> DecodeSegmentHeader(std::string_view content) {
  if (content.size() < kSegmentHeaderSize || !content.starts_with(kMagic)) return SegmentHeader{};
  std::string_view input = content.substr(kMagic.size());
  const auto version = ConsumeBigEndian<uint32_t>(input);
  SegmentHeader header;
  header.sequence = ConsumeBigEndian<uint64_t>(input);
  header.salt = ConsumeBigEndian<uint64_t>(input);
  if (ConsumeBigEndian<uint32_t>(input) != ComputeCrc32c(content.substr(0, kSegmentHeaderSize - sizeof(uint32_t)))) {
    return SegmentHeader{};
  }
  if (version != kFormatVersion) {
    return Status(pb::NOT_SUPPORTED, fmt::format("write-ahead log format version {} is unknown; this build reads {}",
                                                 version, kFormatVersion));
  }
  return header;
}

// Returns the payload of the frame whose salt is at `offset`, if the frame is intact.
std::optional<std::string_view> DecodeFrame(std::string_view content, uint64_t offset) {
  if (content.size() - offset < kFrameHeaderSize) return std::nullopt;
  std::string_view input = content.substr(offset + sizeof(SegmentHeader::salt));
  const auto length = ConsumeBigEndian<uint32_t>(input);
  const auto checksum = ConsumeBigEndian<uint32_t>(input);
  if (length > input.size() || checksum != ComputeFrameChecksum(offset, input.substr(0, length))) return std::nullopt;
  return input.substr(0, length);
}

}  // namespace

std::string EncodeSegmentHeader(SegmentHeader header) {
  std::string output(kMagic);
  AppendBigEndian(output, kFormatVersion);
  AppendBigEndian(output, header.sequence);
  AppendBigEndian(output, header.salt);
  AppendBigEndian(output, ComputeCrc32c(output));
  return output;
}

std::string EncodeRecord(pb::WalRecord record) {
  pb::WalFrame frame;
  *frame.add_records() = std::move(record);
  return frame.SerializeAsString();
}

void AppendFrame(std::string& output, uint64_t output_offset, uint64_t salt, std::string_view payload) {
  const uint32_t checksum = ComputeFrameChecksum(output_offset + output.size(), payload);
  output.reserve(output.size() + kFrameHeaderSize + payload.size());
  AppendBigEndian(output, salt);
  AppendBigEndian(output, static_cast<uint32_t>(payload.size()));
  AppendBigEndian(output, checksum);
  output.append(payload);
}

Result<DecodedSegment> DecodeSegment(std::string_view content) {
  const Result<SegmentHeader> header = DecodeSegmentHeader(content);
  FIRN_RETURN_IF_ERROR(header);
  DecodedSegment segment{.header = *header, .end_offset = kSegmentHeaderSize};
  if (header->sequence == 0) return segment;

  // Searching for the salt skips a corrupt frame, and finds nothing in what an earlier use of the file has left.
  std::string salt;
  AppendBigEndian(salt, header->salt);
  for (size_t offset = content.find(salt, kSegmentHeaderSize); offset != std::string_view::npos;) {
    const std::optional<std::string_view> payload = DecodeFrame(content, offset);
    pb::WalFrame frame;
    if (payload && frame.ParseFromArray(payload->data(), static_cast<int>(payload->size()))) {
      for (pb::WalRecord& record : *frame.mutable_records()) segment.records.push_back(std::move(record));
      segment.corrupt_bytes += offset - segment.end_offset;
      segment.end_offset = offset + kFrameHeaderSize + payload->size();
    }
    offset = content.find(salt, std::max<size_t>(offset + 1, segment.end_offset));
  }
  return segment;
}

}  // namespace firn::raft
