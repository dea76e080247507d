#include "data/copy_chunk.h"

#include <algorithm>
#include <array>

#include "common/checksum.h"
#include "common/coding.h"

namespace firn {
namespace {

// 16 bits of a copy chunk's nonce, which spare a listing the reads of other chunks. They are the high bits, because the
// low ones select the placement group. Data directory versions before 4 had them in the low bits.
constexpr uint64_t kNonceMarker = 0xc0b1;
constexpr uint64_t kNonceMarkerMask = 0xffff;
constexpr int kMarkerShift = 48;
constexpr auto kStoredMarkerShifts = std::to_array({kMarkerShift, 0});

// Bound the work for one response.
constexpr size_t kMaxScannedCount = 8192;
constexpr size_t kMaxTrailerCount = 64;
constexpr size_t kScanPageSize = 8;

uint64_t AddMarker(uint64_t hash, int shift) { return (hash & ~(kNonceMarkerMask << shift)) | (kNonceMarker << shift); }

// With `nonce` itself as `hash`, tells whether it has a marker.
bool IsNonceOf(uint64_t nonce, uint64_t hash) {
  return std::ranges::any_of(kStoredMarkerShifts, [=](int shift) { return AddMarker(hash, shift) == nonce; });
}

Task<Result<pb::CopyChunkTrailer>> ReadTrailer(ChunkStore& store, ChunkId id, uint64_t chunk_length) {
  if (chunk_length <= sizeof(uint32_t)) co_return pb::NOT_FOUND;
  const uint64_t end = chunk_length - sizeof(uint32_t);
  const Result<std::string> size_bytes = co_await store.Read(id, end, sizeof(uint32_t));
  FIRN_CO_RETURN_IF_ERROR(size_bytes);
  std::string_view input = *size_bytes;
  const auto size = ConsumeBigEndian<uint32_t>(input);
  if (size == 0 || size > end) co_return pb::NOT_FOUND;
  const Result<std::string> bytes = co_await store.Read(id, end - size, size);
  FIRN_CO_RETURN_IF_ERROR(bytes);
  pb::CopyChunkTrailer trailer;
  if (!IsNonceOf(id.nonce, ComputeHash(*bytes)) || !trailer.ParseFromString(*bytes)) co_return pb::NOT_FOUND;
  co_return trailer;
}

}  // namespace

uint64_t CopyChunkBuilder::AddRange(uint64_t file_offset, std::string_view bytes) {
  auto& ranges = *trailer_.mutable_ranges();
  if (ranges.empty() || next_source_ || ranges.rbegin()->offset() + ranges.rbegin()->length() != file_offset) {
    ranges.Add()->set_offset(file_offset);
  }
  if (const auto source = std::exchange(next_source_, {})) *ranges.rbegin()->mutable_source() = *source;
  ranges.rbegin()->set_length(ranges.rbegin()->length() + bytes.size());
  data_ += bytes;
  return data_.size() - bytes.size();
}

CopyChunk CopyChunkBuilder::TakeChunk(const pb::Attributes& attributes) {
  trailer_.set_data_version(attributes.data_version());
  trailer_.set_append_count(attributes.append_count());
  *trailer_.mutable_earlier_append_ranges() = attributes.earlier_append_ranges();
  trailer_.set_salt(GetRandom());
  const std::string trailer = std::exchange(trailer_, {}).SerializeAsString();
  data_ += trailer;
  AppendBigEndian(data_, static_cast<uint32_t>(trailer.size()));
  return {AddMarker(ComputeHash(trailer), kMarkerShift), std::exchange(data_, {})};
}

Task<Result<pb::ListCopyChunksResponse>> ListCopyChunks(ChunkStore& store, const pb::ListCopyChunksRequest& request) {
  pb::ListCopyChunksResponse response;
  ChunkId cursor = ChunkId::FromProto(request.after());
  size_t trailer_count = 0;
  for (size_t count = 0; count < kMaxScannedCount && trailer_count < kMaxTrailerCount; count += kScanPageSize) {
    const auto fid = std::ranges::lower_bound(request.fids(), cursor.fid);
    if (fid == request.fids().end()) co_return response;
    const std::vector<SegmentEntry> page = store.ListRecords(std::max(cursor, ChunkId{.fid = *fid}), kScanPageSize);
    if (page.empty()) co_return response;
    cursor = page.back().id;
    for (const auto& [id, record] : page) {
      if (!IsNonceOf(id.nonce, id.nonce) || !std::ranges::binary_search(request.fids(), id.fid)) continue;
      ++trailer_count;
      Result<pb::CopyChunkTrailer> trailer = co_await ReadTrailer(store, id, record.length());
      if (trailer.code() == pb::NOT_FOUND || trailer.code() == pb::CORRUPTED) continue;
      FIRN_CO_RETURN_IF_ERROR(trailer);
      pb::ListCopyChunksResponse::Chunk& chunk = *response.add_chunks();
      *chunk.mutable_id() = id.ToProto();
      *chunk.mutable_trailer() = *std::move(trailer);
    }
  }
  *response.mutable_cursor() = cursor.ToProto();
  co_return response;
}

}  // namespace firn
