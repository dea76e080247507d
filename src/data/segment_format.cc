#include "data/segment_format.h"

#include "common/checksum.h"
#include "common/coding.h"

namespace firn {
namespace {

constexpr std::string_view kMagic = "FCHK";
// Magic, version, chunk id and length. The block checksums and the header's own checksum follow.
constexpr uint64_t kFixedHeaderSize = 4 + 4 + 24 + 4;

uint64_t GetBlockCount(uint64_t length) { return (length + kChunkBlockSize - 1) / kChunkBlockSize; }

// Fails with CORRUPTED if `bytes` does not start with a complete record whose header is intact.
Result<SegmentEntry> ParseRecord(std::string_view bytes) {
  if (bytes.size() < kFixedHeaderSize || !bytes.starts_with(kMagic)) return pb::CORRUPTED;
  std::string_view input = bytes.substr(kMagic.size());
  const auto version = ConsumeBigEndian<uint32_t>(input);
  SegmentEntry entry;
  entry.id = {ConsumeBigEndian<uint64_t>(input), ConsumeBigEndian<uint64_t>(input), ConsumeBigEndian<uint64_t>(input)};
  const auto length = ConsumeBigEndian<uint32_t>(input);
  const uint64_t header_size = GetChunkHeaderSize(length);
  if (length == 0 || length > kMaxChunkSize || bytes.size() < header_size + length) return pb::CORRUPTED;
  for (uint64_t block = 0; block < GetBlockCount(length); ++block) {
    entry.record.add_block_checksums(ConsumeBigEndian<uint32_t>(input));
  }
  if (ConsumeBigEndian<uint32_t>(input) != ComputeCrc32c(bytes.substr(0, header_size - 4))) return pb::CORRUPTED;
  if (version != kChunkFormatVersion) {
    return Status(pb::NOT_SUPPORTED, fmt::format("chunk record has format version {}, but this build reads only {}",
                                                 version, kChunkFormatVersion));
  }
  entry.record.set_offset(header_size);
  entry.record.set_length(length);
  entry.record.set_is_bad(!VerifyBlocks(entry.record, 0, input.substr(0, length)));
  return entry;
}

}  // namespace

pb::ChunkRecord MakeChunkRecord(std::string_view data) {
  pb::ChunkRecord record;
  record.set_length(data.size());
  for (uint64_t offset = 0; offset < data.size(); offset += kChunkBlockSize) {
    record.add_block_checksums(ComputeCrc32c(data.substr(offset, kChunkBlockSize)));
  }
  return record;
}

void AppendChunkHeader(std::string& output, const ChunkId& id, const pb::ChunkRecord& record) {
  const size_t start = output.size();
  output.append(kMagic);
  AppendBigEndian(output, kChunkFormatVersion);
  for (uint64_t field : {id.fid, id.epoch, id.nonce}) AppendBigEndian(output, field);
  AppendBigEndian(output, record.length());
  for (uint32_t checksum : record.block_checksums()) AppendBigEndian(output, checksum);
  AppendBigEndian(output, ComputeCrc32c(std::string_view(output).substr(start)));
}

uint64_t GetChunkHeaderSize(uint64_t chunk_length) { return kFixedHeaderSize + 4 * GetBlockCount(chunk_length) + 4; }

bool VerifyBlocks(const pb::ChunkRecord& record, uint64_t first_block, std::string_view data) {
  for (uint64_t offset = 0; offset < data.size(); offset += kChunkBlockSize) {
    const uint32_t expected = record.block_checksums(static_cast<int>(first_block + offset / kChunkBlockSize));
    if (ComputeCrc32c(data.substr(offset, kChunkBlockSize)) != expected) return false;
  }
  return true;
}

Result<std::vector<SegmentEntry>> ParseSegment(std::string_view bytes) {
  std::vector<SegmentEntry> entries;
  uint64_t position = 0;
  while (true) {
    Result<SegmentEntry> entry = ParseRecord(bytes.substr(position));
    if (entry.code() == pb::CORRUPTED) return entries;
    FIRN_RETURN_IF_ERROR(entry);
    entry->record.set_offset(position + entry->record.offset());
    position = entry->record.offset() + entry->record.length();
    entries.push_back(*std::move(entry));
  }
}

}  // namespace firn
