// Decodes arbitrary bytes as an archive volume and as a data node's segment.
#include <string>
#include <string_view>

#include "archive/volume_format.h"
#include "common/checksum.h"
#include "data/segment_format.h"
#include "io/task_scope.h"

namespace firn {
namespace {

Task<Result<std::string>> ReadBytes(std::string_view volume, uint64_t offset, uint64_t length) {
  FIRN_CHECK(offset + length <= volume.size());
  co_return std::string(volume.substr(offset, length));
}

Task<> ScanVolume(std::string_view volume, size_t& intact_count) {
  VolumeScanner scanner(1, volume.size(),
                        [volume](uint64_t offset, uint64_t length) { return ReadBytes(volume, offset, length); });
  for (uint64_t offset = 0;;) {
    const Result<VolumeScanner::ScannedCopy> copy = co_await scanner.ScanCopy(offset);
    if (!copy.ok()) co_return;
    const pb::CopyRecord& record = copy->record;
    FIRN_CHECK(GetEndOffset(record) > offset && GetEndOffset(record) <= volume.size());
    const uint64_t checksum = ComputeHash(volume.substr(GetContentOffset(record), record.size()));
    FIRN_CHECK(record.is_bad() == (checksum != record.checksum()));
    if (!record.is_bad()) ++intact_count;
    offset = GetEndOffset(record);
  }
}

// Nothing suspends, so no event loop is needed.
size_t CountIntactCopies(std::string_view volume) {
  size_t intact_count = 0;
  TaskScope scope;
  scope.Spawn(ScanVolume(volume, intact_count));
  return intact_count;
}

size_t CountChunks(std::string_view segment) {
  const Result<std::vector<SegmentEntry>> entries = ParseSegment(segment);
  if (!entries.ok()) return 0;
  for (const auto& [id, record] : *entries) FIRN_CHECK(record.offset() + record.length() <= segment.size());
  return entries->size();
}

// A mutation rarely produces a valid checksum, so the input also supplies the fields of a header and what follows it.
void DecodeBehindValidHeaders(std::string_view input) {
  pb::CopyDescriptor descriptor;
  const size_t descriptor_size = std::min<size_t>(static_cast<uint8_t>(input.front()), input.size() - 1);
  if (descriptor.ParseFromArray(input.data() + 1, static_cast<int>(descriptor_size))) {
    CountIntactCopies(EncodeCopyHeader(descriptor).append(input));
  }
  descriptor.Clear();
  descriptor.set_size(input.size());
  const std::string copy = EncodeCopyHeader(descriptor).append(input) + EncodeCopyTrailer(ComputeHash(input));
  FIRN_CHECK(CountIntactCopies(copy) == 1);

  std::string segment;
  AppendChunkHeader(segment, {}, MakeChunkRecord(input));
  FIRN_CHECK(CountChunks(segment.append(input)) == 1);
}

}  // namespace
}  // namespace firn

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  firn::CountIntactCopies(input);
  firn::CountChunks(input);
  if (!input.empty() && input.size() <= firn::kMaxChunkSize) firn::DecodeBehindValidHeaders(input);
  return 0;
}
