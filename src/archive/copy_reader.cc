#include "archive/copy_reader.h"

#include <algorithm>
#include <vector>

#include "common/limits.h"

namespace firn {
namespace {

constexpr uint64_t kMaxResponseBytes = kMaxMessageSize / 2;

// The bytes of the volume that answer one range. They include the header and the trailer if the range touches them.
struct PlannedRange {
  CatalogEntry copy;
  DriveHandle::Range bytes;
  uint64_t content_length = 0;
  pb::ReadCopiesResponse::Range* response = nullptr;
};

void FillResponse(VolumeStore& store, const PlannedRange& range, Result<std::string> bytes) {
  if (!bytes.ok()) {
    // A drive's CORRUPTED means that the volume is absent or too short.
    store.SetCopyStatus(range.copy, Status(bytes.code(), bytes.status().message(), kIncompleteCopy));
    range.response->set_code(bytes.code() == pb::CORRUPTED ? pb::CORRUPTED : pb::IO_ERROR);
    return;
  }
  if (range.bytes.offset == range.copy.record.offset() && !IsImportedVolume(range.copy.record.volume())) {
    Result<CopyHeader> header = DecodeCopyHeader(*bytes);
    if (header.ok()) {
      *range.response->mutable_copy() = std::move(header->descriptor);
    } else if (range.copy.record.is_bad() || !store.GetDevice().DiscardCachedFile(range.copy.record.volume())) {
      store.SetCopyStatus(range.copy, header.status());  // The content may still match its checksum.
    }
    bytes->erase(0, range.copy.record.header_size());
  }
  if (const std::optional<uint64_t> checksum = store.GetDevice().FindVerifiedChecksum(range.copy.record.volume()))
    range.response->set_verified_checksum(*checksum);
  bytes->resize(range.content_length);
  range.response->set_data(*std::move(bytes));
}

pb::ArchiveObject DescribeObject(NodeId node, VolumeId volume, const pb::ReadCopiesRequest::Range& range) {
  pb::ArchiveObject object;
  *object.mutable_id() = range.id();
  object.set_size(range.copy_size());
  object.set_checksum(range.checksum());
  pb::ArchiveLocation& location = *object.add_locations();
  location.set_node(node);
  location.set_volume(volume);
  location.set_offset(range.copy_offset());
  return object;
}

// Looks up the ranges in `volume`, and adds their entries to `response`.
Result<std::vector<PlannedRange>> PlanRanges(VolumeStore& store, VolumeId volume, const pb::ReadCopiesRequest& request,
                                             pb::ReadCopiesResponse& response) {
  std::vector<PlannedRange> ranges;
  uint64_t total_bytes = 0;
  for (const pb::ReadCopiesRequest::Range& range : request.ranges()) {
    pb::ReadCopiesResponse::Range* result = response.add_ranges();
    // A request for the header alone does not describe the copy.
    if (IsImportedVolume(volume) || range.checksum() != 0) {
      store.AdoptCopy(DescribeObject(store.GetNode(), volume, range));
    }
    const ObjectId id = ObjectId::FromProto(range.id());
    const std::optional<pb::CopyRecord> record = store.GetCatalog().FindCopy(id);
    if (!record || record->volume() != volume || range.offset() > record->size() ||
        range.length() > record->size() - range.offset()) {
      result->set_code(pb::NOT_FOUND);
      continue;
    }
    // The catalog has the headers of an indexed volume, so a restore of the metadata needs no recall.
    if (range.offset() == 0 && range.length() == 0 && record->has_header()) {
      if (record->header().has_id()) *result->mutable_copy() = record->header();
      continue;
    }
    total_bytes += range.length();
    if (total_bytes > kMaxResponseBytes || response.ranges_size() > kMaxBatchSize) {
      return Status(pb::INVALID_ARGUMENT,
                    fmt::format("a read may have at most {} ranges and {} bytes", kMaxBatchSize, kMaxResponseBytes));
    }
    const uint64_t begin = range.offset() == 0 ? record->offset() : GetContentOffset(*record) + range.offset();
    const uint64_t end = GetContentOffset(*record) + range.offset() + range.length();
    const bool is_last = range.offset() + range.length() == record->size();
    const uint64_t length = (is_last ? GetEndOffset(*record) : end) - begin;
    ranges.push_back({{id, *record}, {begin, length, record->offset(), record->size()}, range.length(), result});
  }
  return ranges;
}

}  // namespace

Task<Result<pb::ReadCopiesResponse>> ReadCopies(VolumeStore& store, DriveHandle& drive,
                                                const pb::ReadCopiesRequest& request) {
  pb::ReadCopiesResponse response;
  const Result<std::vector<PlannedRange>> ranges = PlanRanges(store, drive.GetVolume(), request, response);
  FIRN_CO_RETURN_IF_ERROR(ranges);
  std::vector<DriveHandle::Range> byte_ranges(ranges->size());
  std::ranges::transform(*ranges, byte_ranges.begin(), &PlannedRange::bytes);
  Result<std::vector<Result<std::string>>> results = co_await drive.Read(std::move(byte_ranges));
  FIRN_CO_RETURN_IF_ERROR(results);
  for (size_t index = 0; index < ranges->size(); ++index)
    FillResponse(store, (*ranges)[index], std::move((*results)[index]));
  co_return response;
}

}  // namespace firn
