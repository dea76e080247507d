#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "archive/imported_volume.h"
#include "common/checksum.h"
#include "common/function.h"
#include "common/ids.h"
#include "common/result.h"
#include "io/task.h"
#include "proto/archive.pb.h"

// The records of a volume file; see docs/reference/formats.md.
namespace firn {

inline constexpr uint32_t kVolumeFormatVersion = 1;
// Of the header of a sparse object, whose content a reader of version 1 would take for the file's.
inline constexpr uint32_t kSparseCopyFormatVersion = 2;
inline constexpr uint64_t kFixedHeaderSize = 16;  // Magic, version, the descriptor's size, and a checksum at the end.
inline constexpr uint64_t kCopyTrailerSize = 8;
inline constexpr uint64_t kMaxDescriptorSize = 1024;

// Details of CORRUPTED.
inline constexpr uint64_t kInvalidHeader = 1;   // The content may still match its checksum.
inline constexpr uint64_t kIncompleteCopy = 2;  // The volume ends within the copy.

std::string EncodeCopyHeader(const pb::CopyDescriptor& descriptor);
std::string EncodeCopyTrailer(uint64_t checksum);

struct CopyHeader {
  pb::CopyDescriptor descriptor;
  uint32_t size = 0;
};

// Decodes the start of `bytes`. Fails with CORRUPTED, or with NOT_SUPPORTED for an intact header of another version.
Result<CopyHeader> DecodeCopyHeader(std::string_view bytes);

// With the header and the trailer.
inline uint64_t GetCopySize(const pb::CopyDescriptor& descriptor) {
  return kFixedHeaderSize + descriptor.ByteSizeLong() + descriptor.size() + kCopyTrailerSize;
}
inline uint64_t GetContentOffset(const pb::CopyRecord& record) { return record.offset() + record.header_size(); }
inline uint64_t GetEndOffset(const pb::CopyRecord& record) {
  return GetContentOffset(record) + record.size() + (IsImportedVolume(record.volume()) ? 0 : kCopyTrailerSize);
}

inline bool HaveSameContent(const pb::CopyRecord& first, const pb::CopyRecord& second) {
  return first.size() == second.size() && AreChecksumsCompatible(first.checksum(), second.checksum());
}

// Reads and verifies the records of one volume, through a buffer that suits ascending offsets.
class VolumeScanner {
 public:
  // Returns exactly `length` bytes, or an error.
  using ReadFunction = Function<Task<Result<std::string>>(uint64_t offset, uint64_t length)>;

  struct ScannedCopy {
    pb::CopyDescriptor descriptor;
    pb::CopyRecord record;  // is_bad is set if the content does not match the trailer.
  };

  // Reads nothing at or beyond `end_offset`.
  VolumeScanner(uint64_t volume, uint64_t end_offset, ReadFunction read)
      : volume_(volume), end_offset_(end_offset), read_(std::move(read)) {}

  // Fails with CORRUPTED if no complete record with an intact header starts at `offset`.
  Task<Result<ScannedCopy>> ScanCopy(uint64_t offset);

  // The lowest offset from `offset` on that has a header's magic and a known version, or the end offset.
  Task<Result<uint64_t>> FindHeader(uint64_t offset);

  // Fails with CORRUPTED unless the volume holds an intact copy of `id` as `record` describes it.
  Task<Status> VerifyCopy(const ObjectId& id, const pb::CopyRecord& record);

 private:
  Task<Result<uint64_t>> ComputeChecksum(const pb::CopyRecord& record);
  // The buffered bytes from `offset`: at least `minimum_length`, or all that precede the end.
  Task<Result<std::string_view>> ReadBuffered(uint64_t offset, uint64_t minimum_length);

  const uint64_t volume_;
  const uint64_t end_offset_;
  ReadFunction read_;
  uint64_t buffer_offset_ = 0;
  std::string buffer_;
};

// Fails with CORRUPTED unless `copy` is an intact copy of `id` as `record` describes it.
Status CheckScannedCopy(const VolumeScanner::ScannedCopy& copy, const ObjectId& id, const pb::CopyRecord& record);

}  // namespace firn
