#include "archive/volume_format.h"

#include <algorithm>
#include <deque>

#include "common/checksum.h"
#include "common/coding.h"
#include "common/limits.h"
#include "io/future.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr std::string_view kMagic = "FCPY";
constexpr uint64_t kScanBufferSize = 4 * kMiB;
constexpr uint64_t kReadAheadSize = 2 * kMiB;
constexpr size_t kMaxReadAheadCount = 3;

Task<> StoreRead(Task<Result<std::string>> read, Future<Result<std::string>> output) { output.Set(co_await read); }

bool IsKnownVersion(uint32_t version) { return version == kVolumeFormatVersion || version == kSparseCopyFormatVersion; }

Status MakeChecksumError(const pb::CopyRecord& record) {
  return {pb::CORRUPTED,
          fmt::format("checksum mismatch in volume {:#x} at offset {}", record.volume(), record.offset())};
}

}  // namespace

std::string EncodeCopyHeader(const pb::CopyDescriptor& descriptor) {
  std::string header(kMagic);
  AppendBigEndian(header, descriptor.has_sparse() ? kSparseCopyFormatVersion : kVolumeFormatVersion);
  AppendBigEndian(header, static_cast<uint32_t>(descriptor.ByteSizeLong()));
  descriptor.AppendToString(&header);
  AppendBigEndian(header, ComputeCrc32c(header));
  return header;
}

std::string EncodeCopyTrailer(uint64_t checksum) {
  std::string trailer;
  AppendBigEndian(trailer, checksum);
  return trailer;
}

Result<CopyHeader> DecodeCopyHeader(std::string_view bytes) {
  const auto make_error = [] { return Status(pb::CORRUPTED, "invalid copy header", kInvalidHeader); };
  if (bytes.size() < kFixedHeaderSize || !bytes.starts_with(kMagic)) return make_error();
  std::string_view input = bytes.substr(kMagic.size());
  const auto version = ConsumeBigEndian<uint32_t>(input);
  const auto descriptor_size = ConsumeBigEndian<uint32_t>(input);
  if (descriptor_size > std::min(kMaxDescriptorSize, bytes.size() - kFixedHeaderSize)) return make_error();
  CopyHeader header{.size = static_cast<uint32_t>(kFixedHeaderSize + descriptor_size)};
  std::string_view checksum = input.substr(descriptor_size);
  if (ConsumeBigEndian<uint32_t>(checksum) != ComputeCrc32c(bytes.substr(0, header.size - 4))) return make_error();
  if (!IsKnownVersion(version)) {
    return Status(pb::NOT_SUPPORTED,
                  fmt::format("archive copy has format version {}, but this build reads only {} and {}", version,
                              kVolumeFormatVersion, kSparseCopyFormatVersion));
  }
  if (!header.descriptor.ParseFromArray(input.data(), static_cast<int>(descriptor_size))) return make_error();
  if (header.descriptor.size() > kMaxFileSize) return make_error();
  return header;
}

Task<Result<VolumeScanner::ScannedCopy>> VolumeScanner::ScanCopy(uint64_t offset) {
  Result<std::string_view> bytes = co_await ReadBuffered(offset, kFixedHeaderSize + kMaxDescriptorSize);
  FIRN_CO_RETURN_IF_ERROR(bytes);
  Result<CopyHeader> header = DecodeCopyHeader(*bytes);
  FIRN_CO_RETURN_IF_ERROR(header);
  pb::CopyRecord record;
  record.set_volume(volume_);
  record.set_offset(offset);
  record.set_header_size(header->size);
  record.set_size(header->descriptor.size());
  if (GetEndOffset(record) > end_offset_)
    co_return Status(pb::CORRUPTED, "the volume ends within the copy", kIncompleteCopy);

  const Result<uint64_t> checksum = co_await ComputeChecksum(record);
  FIRN_CO_RETURN_IF_ERROR(checksum);
  bytes = co_await ReadBuffered(GetContentOffset(record) + record.size(), kCopyTrailerSize);
  FIRN_CO_RETURN_IF_ERROR(bytes);
  record.set_checksum(ConsumeBigEndian<uint64_t>(*bytes));
  record.set_is_bad(record.checksum() != *checksum);
  co_return ScannedCopy{std::move(header->descriptor), std::move(record)};
}

Task<Result<uint64_t>> VolumeScanner::FindHeader(uint64_t offset) {
  while (offset + kFixedHeaderSize <= end_offset_) {
    const Result<std::string_view> bytes = co_await ReadBuffered(offset, kFixedHeaderSize);
    FIRN_CO_RETURN_IF_ERROR(bytes);
    std::string_view version = bytes->substr(kMagic.size());
    if (bytes->starts_with(kMagic) && IsKnownVersion(ConsumeBigEndian<uint32_t>(version))) co_return offset;
    // The end of the buffer may hold a prefix of the magic.
    offset += std::min(bytes->find(kMagic, 1), bytes->size() - kMagic.size() + 1);
  }
  co_return end_offset_;
}

Task<Result<uint64_t>> VolumeScanner::ComputeChecksum(const pb::CopyRecord& record) {
  FileChecksum checksum;
  const uint64_t content_end = GetContentOffset(record) + record.size();
  // The reads that lie wholly in the content overlap each other and the hashing. The buffer has the bytes around them.
  std::deque<Future<Result<std::string>>> pieces;
  TaskScope reads;
  for (uint64_t position = GetContentOffset(record); position < content_end;) {
    const bool is_buffered = position >= buffer_offset_ && position < buffer_offset_ + buffer_.size();
    for (uint64_t offset = position + pieces.size() * kReadAheadSize;
         !is_buffered && pieces.size() < kMaxReadAheadCount &&
         offset + kScanBufferSize < std::min(content_end, end_offset_);
         offset += kReadAheadSize) {
      reads.Spawn(StoreRead(read_(offset, kReadAheadSize), pieces.emplace_back()));
    }
    if (!pieces.empty()) {
      const Result<std::string> piece = co_await pieces.front().Take();
      FIRN_CO_RETURN_IF_ERROR(piece);
      pieces.pop_front();
      checksum.Update(*piece);
      position += kReadAheadSize;
      continue;
    }
    const Result<std::string_view> bytes = co_await ReadBuffered(position, 1);
    FIRN_CO_RETURN_IF_ERROR(bytes);
    if (bytes->empty()) co_return Status(pb::CORRUPTED, "the volume ends within the copy", kIncompleteCopy);
    const std::string_view content = bytes->substr(0, content_end - position);
    checksum.Update(content);
    position += content.size();
  }
  co_return checksum.GetDigest();
}

Status CheckScannedCopy(const VolumeScanner::ScannedCopy& copy, const ObjectId& id, const pb::CopyRecord& record) {
  const bool is_intact = !copy.record.is_bad() && ObjectId::FromProto(copy.descriptor.id()) == id &&
                         copy.record.size() == record.size() && copy.record.checksum() == record.checksum();
  return is_intact ? Status() : MakeChecksumError(record);
}

Task<Status> VolumeScanner::VerifyCopy(const ObjectId& id, const pb::CopyRecord& record) {
  if (IsImportedVolume(volume_)) {
    const Result<uint64_t> checksum = co_await ComputeChecksum(record);
    FIRN_CO_RETURN_IF_ERROR(checksum);
    co_return AreChecksumsCompatible(*checksum, record.checksum()) ? Status() : MakeChecksumError(record);
  }
  const Result<ScannedCopy> copy = co_await ScanCopy(record.offset());
  co_return copy.ok() ? CheckScannedCopy(*copy, id, record) : copy.status();
}

Task<Result<std::string_view>> VolumeScanner::ReadBuffered(uint64_t offset, uint64_t minimum_length) {
  if (offset >= end_offset_) co_return std::string_view();
  if (offset < buffer_offset_ || std::min(offset + minimum_length, end_offset_) > buffer_offset_ + buffer_.size()) {
    Result<std::string> bytes = co_await read_(offset, std::min(kScanBufferSize, end_offset_ - offset));
    FIRN_CO_RETURN_IF_ERROR(bytes);
    buffer_ = *std::move(bytes);
    buffer_offset_ = offset;
  }
  co_return std::string_view(buffer_).substr(offset - buffer_offset_);
}

}  // namespace firn
