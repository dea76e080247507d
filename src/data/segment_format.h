#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/limits.h"
#include "common/result.h"
#include "proto/data.pb.h"

// The records of a segment file; see docs/reference/formats.md.
namespace firn {

inline constexpr uint32_t kChunkFormatVersion = 1;
inline constexpr uint64_t kChunkBlockSize = 64 * kKiB;

// A record with the length and the block checksums of `data`, and no location.
pb::ChunkRecord MakeChunkRecord(std::string_view data);

// Appends the header that precedes the chunk's bytes.
void AppendChunkHeader(std::string& output, const ChunkId& id, const pb::ChunkRecord& record);
uint64_t GetChunkHeaderSize(uint64_t chunk_length);

// Whether `data` is whole blocks of the chunk, from `first_block` on, that match their checksums.
bool VerifyBlocks(const pb::ChunkRecord& record, uint64_t first_block, std::string_view data);

struct SegmentEntry {
  ChunkId id;
  pb::ChunkRecord record;  // Its offset is relative to the parsed bytes; is_bad is set if a block does not match.
};

// The records at the start of `bytes`, up to the first incomplete one or invalid header. Fails with NOT_SUPPORTED
// for an intact header of an unknown version.
Result<std::vector<SegmentEntry>> ParseSegment(std::string_view bytes);

}  // namespace firn
