#pragma once

#include <cstdint>
#include <string_view>

#include "common/result.h"

// All versions that programs of different releases must agree on. journal/rolling-upgrades.md says how to add a level.
namespace firn {

namespace pb {
enum CommandVersion : int;
}

// What a cluster may store and send. It follows the cluster map, not the program, and never decreases.
using FeatureLevel = uint32_t;

inline constexpr FeatureLevel kFirstFeatureLevel = 1;
inline constexpr FeatureLevel kFiveVotersLevel = 2;
inline constexpr FeatureLevel kSiteObjectsLevel = 3;
inline constexpr FeatureLevel kSplitDirectoriesLevel = 4;
inline constexpr FeatureLevel kInventoryIndexesLevel = 5;
inline constexpr FeatureLevel kStagingLevel = 6;
inline constexpr FeatureLevel kDataDisksLevel = 7;
inline constexpr FeatureLevel kChangeLogLevel = 8;
inline constexpr FeatureLevel kClassesLevel = 9;
inline constexpr FeatureLevel kFormat5Level = 10;

// The formats that a cluster writes while a level is active.
struct LevelFormats {
  uint32_t wire_version;       // The highest that a program with this highest level speaks.
  uint32_t directory_version;  // `format_version` in identity.toml.
  pb::CommandVersion command_version;
};

FeatureLevel GetHighestFeatureLevel();
// `level` must be supported.
const LevelFormats& GetLevelFormats(FeatureLevel level);
inline const LevelFormats& GetHighestFormats() { return GetLevelFormats(GetHighestFeatureLevel()); }

// Fails with NOT_SUPPORTED, whose detail is `level`, if `subject` needs a newer program than this one.
Status CheckLevelIsSupported(FeatureLevel level, std::string_view subject);
// The same for the version of a log entry, or of the entries that have built a store.
Status CheckCommandVersionIsSupported(pb::CommandVersion version, std::string_view subject);

struct WireVersionRange {
  uint32_t lowest = 0;
  uint32_t highest = 0;
};

// From the previous release's highest version to this one's.
WireVersionRange GetWireVersions();
// The highest version that this program and `peer` speak.
Result<uint32_t> NegotiateWireVersion(WireVersionRange peer);

// The formats in which this program can hand a mount over or take one over; see client/state_archive.h.
WireVersionRange GetHandoverVersions();

}  // namespace firn
