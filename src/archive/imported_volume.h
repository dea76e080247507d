#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"

// Volumes that Firn did not write and never changes; see docs/import.md. A copy on such a volume is the bare content,
// without a header or a trailer. A synthetic volume is an imported volume that has no file: its bytes are computed.
namespace firn {

inline constexpr int kVolumeNumberBits = 40;
inline constexpr uint64_t kMaxVolumeNumber = (uint64_t{1} << kVolumeNumberBits) - 1;
inline constexpr NodeId kMaxImportNode = (1 << 14) - 1;
// The ids of Firn's own volumes are below both flags.
inline constexpr uint64_t kImportedVolumeFlag = uint64_t{1} << 55;
inline constexpr uint64_t kSyntheticVolumeFlag = uint64_t{1} << 54;

// Precedes the number of a synthetic volume in a manifest.
inline constexpr std::string_view kSyntheticVolumePrefix = "synthetic-";

// `number` is what the manifest calls the volume, and is unique only on `node`.
constexpr uint64_t MakeImportedVolumeId(NodeId node, uint64_t number, bool is_synthetic) {
  return kImportedVolumeFlag | (is_synthetic ? kSyntheticVolumeFlag : 0) | uint64_t{node} << kVolumeNumberBits | number;
}
constexpr bool IsImportedVolume(uint64_t volume) { return (volume & kImportedVolumeFlag) != 0; }
constexpr bool IsSyntheticVolume(uint64_t volume) { return (volume & kSyntheticVolumeFlag) != 0; }
constexpr NodeId GetImportNode(uint64_t volume) { return (volume >> kVolumeNumberBits) & kMaxImportNode; }
constexpr uint64_t GetVolumeNumber(uint64_t volume) { return volume & kMaxVolumeNumber; }

// The synthetic volumes 2N and 2N + 1 hold the same objects, each shifted by the origin of its volume.
uint64_t GetSyntheticOrigin(uint64_t volume_number);

// A copy on a synthetic volume. Its content is a prefix of one stream that all copies share, followed by 1 to
// kSyntheticBlockSize bytes that depend on its position. So the checksums of petabytes cost one pass over that stream.
struct SyntheticCopy {
  static constexpr uint64_t kSyntheticBlockSize = 256;

  uint64_t volume_number = 0;
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t GetSharedLength() const { return size == 0 ? 0 : (size - 1) / kSyntheticBlockSize * kSyntheticBlockSize; }
  // The bytes [begin, begin + length) of the content.
  std::string ComputeContent(uint64_t begin, uint64_t length) const;
};

}  // namespace firn
