#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "proto/raft.pb.h"

// The bytes of a write-ahead log segment; see docs/reference/formats.md.
namespace firn::raft {

inline constexpr uint64_t kSegmentHeaderSize = 32;
inline constexpr uint64_t kFrameHeaderSize = 16;

struct SegmentHeader {
  uint64_t sequence = 0;  // Orders the segments. 0 for a file without a valid header.
  uint64_t salt = 0;      // Random for each use of the file, and the first field of each of its frames.
};

struct DecodedSegment {
  SegmentHeader header;
  std::vector<pb::WalRecord> records;
  uint64_t end_offset = 0;     // Of the last valid frame.
  uint64_t corrupt_bytes = 0;  // Skipped before valid frames.
};

std::string EncodeSegmentHeader(SegmentHeader header);

// The encodings of several records, concatenated, are the payload of a frame.
std::string EncodeRecord(pb::WalRecord record);

// Appends a frame to `output`, whose first byte will be written at `output_offset` of the segment.
void AppendFrame(std::string& output, uint64_t output_offset, uint64_t salt, std::string_view payload);

// Returns the records of all valid frames. Fails only for an unknown format version.
Result<DecodedSegment> DecodeSegment(std::string_view content);

}  // namespace firn::raft
