#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"

// Volumes that Firn did not write and never changes; see docs/operators/import.md. A copy on one is the bare content,
// without a header or a trailer. A synthetic volume is an imported volume that has no file: its bytes are computed.
// A site volume is an imported volume that is one object of the site's earlier archive, and so has one copy.
namespace firn {

inline constexpr int kVolumeNumberBits = 40;
inline constexpr uint64_t kMaxVolumeNumber = (uint64_t{1} << kVolumeNumberBits) - 1;
inline constexpr NodeId kMaxImportNode = (1 << 14) - 1;
// The ids of Firn's own volumes are below both flags.
inline constexpr uint64_t kImportedVolumeFlag = uint64_t{1} << 55;
inline constexpr uint64_t kSyntheticVolumeFlag = uint64_t{1} << 54;

// The other bits of a site volume's id are the index of its location and the FID that the import has created.
inline constexpr uint64_t kSiteVolumeFlag = uint64_t{1} << 63;
inline constexpr int kSiteVolumeFidBits = 62;
inline constexpr size_t kMaxSiteKeyLength = 1024;

// Precedes the number of a synthetic volume in a manifest.
inline constexpr std::string_view kSyntheticVolumePrefix = "synthetic-";

// `number` is what the manifest calls the volume, and is unique only on `node`.
constexpr uint64_t MakeImportedVolumeId(NodeId node, uint64_t number, bool is_synthetic) {
  return kImportedVolumeFlag | (is_synthetic ? kSyntheticVolumeFlag : 0) | uint64_t{node} << kVolumeNumberBits | number;
}
constexpr uint64_t MakeSiteVolumeId(Fid fid, int location_index) {
  return kSiteVolumeFlag | static_cast<uint64_t>(location_index) << kSiteVolumeFidBits | fid;
}
constexpr Fid GetSiteVolumeFid(uint64_t volume) { return volume & ((uint64_t{1} << kSiteVolumeFidBits) - 1); }
constexpr bool IsImportedVolume(uint64_t volume) { return volume >= kImportedVolumeFlag; }
constexpr bool IsSiteVolume(uint64_t volume) { return volume >= kSiteVolumeFlag; }
constexpr bool IsSyntheticVolume(uint64_t volume) {
  return !IsSiteVolume(volume) && (volume & kSyntheticVolumeFlag) != 0;
}
constexpr NodeId GetImportNode(uint64_t volume) { return (volume >> kVolumeNumberBits) & kMaxImportNode; }
constexpr uint64_t GetVolumeNumber(uint64_t volume) { return volume & kMaxVolumeNumber; }

// Replaces each kSiteVolumeFlag in `locations`, which are pb::ArchiveLocation, by the volume of the imported `fid`.
void AssignSiteVolumes(auto& locations, Fid fid) {
  for (int index = 0; index < locations.size(); ++index) {
    if (locations[index].has_site_object()) locations[index].set_volume(MakeSiteVolumeId(fid, index));
  }
}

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
