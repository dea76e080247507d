#include "archive/copy_reader.h"

#include <span>
#include <vector>

namespace firn {
namespace {

constexpr uint64_t kMaxResponseBytes = kMaxMessageSize / 2;
constexpr uint64_t kMaxMergedGap = 16 * kKiB;

// The bytes [begin, end) of the volume that answer one range. They include the header if the range starts the copy.
struct PlannedRange {
  CatalogEntry copy;
  uint64_t begin = 0;
  uint64_t end = 0;
  pb::ReadCopiesResponse::Range* response = nullptr;
};

void FillResponse(VolumeStore& store, const PlannedRange& range, std::string bytes) {
  if (range.begin == range.copy.record.offset() && !IsImportedVolume(range.copy.record.volume())) {
    Result<CopyHeader> header = DecodeCopyHeader(bytes);
    if (header.ok()) {
      *range.response->mutable_copy() = std::move(header->descriptor);
    } else {
      store.SetCopyStatus(range.copy, header.status());  // The content may still match its checksum.
    }
    bytes.erase(0, range.copy.record.header_size());
  }
  range.response->set_data(std::move(bytes));
}

void ComputeRange(const PlannedRange& range) {
  const pb::CopyRecord& record = range.copy.record;
  const SyntheticCopy copy{GetVolumeNumber(record.volume()), record.offset(), record.size()};
  range.response->set_data(copy.ComputeContent(range.begin - record.offset(), range.end - range.begin));
}

// Reads adjacent `ranges` at once, or one by one if that fails.
Task<> ReadRanges(VolumeStore& store, std::span<const PlannedRange> ranges) {
  if (IsSyntheticVolume(ranges.front().copy.record.volume())) {
    for (const PlannedRange& range : ranges) ComputeRange(range);
    co_return;
  }
  const uint64_t begin = ranges.front().begin;
  Result<std::string> bytes =
      co_await store.GetFiles().Read(ranges.front().copy.record.volume(), begin, ranges.back().end - begin);
  if (ranges.size() > 1) {
    for (const PlannedRange& range : ranges) {
      if (bytes.ok()) {
        FillResponse(store, range, bytes->substr(range.begin - begin, range.end - range.begin));
      } else {
        co_await ReadRanges(store, {&range, 1});
      }
    }
  } else if (bytes.ok()) {
    FillResponse(store, ranges.front(), *std::move(bytes));
  } else {
    store.SetCopyStatus(ranges.front().copy, bytes.status());
    ranges.front().response->set_code(bytes.code() == pb::CORRUPTED ? pb::CORRUPTED : pb::IO_ERROR);
  }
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

// Looks up the ranges, schedules their transfers, and adds their entries to `response`.
Result<std::vector<PlannedRange>> PlanRanges(VolumeStore& store, DrivePool& drives, const DriveLease& lease,
                                             const pb::ReadCopiesRequest& request, pb::ReadCopiesResponse& response) {
  std::vector<PlannedRange> ranges;
  uint64_t total_bytes = 0;
  for (const pb::ReadCopiesRequest::Range& range : request.ranges()) {
    pb::ReadCopiesResponse::Range* result = response.add_ranges();
    if (IsImportedVolume(drives.GetVolume(lease))) {
      store.AdoptImportedCopy(DescribeObject(store.GetNode(), drives.GetVolume(lease), range));
    }
    const ObjectId id = ObjectId::FromProto(range.id());
    const std::optional<pb::CopyRecord> record = store.GetCatalog().FindCopy(id);
    if (!record || record->volume() != drives.GetVolume(lease) || range.offset() > record->size() ||
        range.length() > record->size() - range.offset()) {
      result->set_code(pb::NOT_FOUND);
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
    drives.ScheduleTransfer(lease, begin, (is_last ? GetEndOffset(*record) : end) - begin);
    ranges.push_back({{id, *record}, begin, end, result});
  }
  return ranges;
}

}  // namespace

Task<Result<pb::ReadCopiesResponse>> ReadCopies(VolumeStore& store, DrivePool& drives, DriveLease& lease,
                                                const pb::ReadCopiesRequest& request) {
  pb::ReadCopiesResponse response;
  const Result<std::vector<PlannedRange>> ranges = PlanRanges(store, drives, lease, request, response);
  FIRN_CO_RETURN_IF_ERROR(ranges);
  const TimePoint completion_time = drives.GetCompletionTime(lease);
  TaskScope reads;
  for (std::span<const PlannedRange> rest = *ranges; !rest.empty();) {
    size_t count = 1;
    while (count < rest.size() && rest[count].begin >= rest[count - 1].end &&
           rest[count].begin - rest[count - 1].end <= kMaxMergedGap) {
      ++count;
    }
    reads.Spawn(ReadRanges(store, rest.first(count)));
    rest = rest.subspan(count);
  }
  co_await reads.WaitUntilAtMost(0);
  FIRN_CO_RETURN_IF_ERROR(co_await DrivePool::WaitUntil(lease, completion_time));
  co_return response;
}

}  // namespace firn
