#include "common/versions.h"

#include <algorithm>
#include <array>

#include "proto/meta_state.pb.h"

namespace firn {
namespace {

// One row for each level, from kFirstFeatureLevel on. A released row never changes.
constexpr auto kReleasedLevels = std::to_array<LevelFormats>({
    {6, 4, pb::COMMAND_VERSION_FORMAT_4},           // 0.4.0, and the data of all earlier releases.
    {6, 4, pb::COMMAND_VERSION_FORMAT_4},           // kFiveVotersLevel
    {6, 4, pb::COMMAND_VERSION_FORMAT_4},           // kSiteObjectsLevel
    {6, 4, pb::COMMAND_VERSION_SPLIT_DIRECTORIES},  // kSplitDirectoriesLevel
    {6, 4, pb::COMMAND_VERSION_INVENTORY_INDEXES},  // kInventoryIndexesLevel
    {6, 4, pb::COMMAND_VERSION_STAGING},            // kStagingLevel
    {6, 4, pb::COMMAND_VERSION_STAGING},            // kDataDisksLevel
    {6, 4, pb::COMMAND_VERSION_CHANGE_LOG},         // kChangeLogLevel
    {6, 4, pb::COMMAND_VERSION_CLASSES},            // kClassesLevel
    {6, 5, pb::COMMAND_VERSION_FORMAT_5},           // kFormat5Level
});

// The highest wire version of the previous release, or 6 while that is higher.
constexpr uint32_t kLowestWireVersion = 6;

// From the previous release's highest version to this one's. Raise the highest with any change of a Transfer function.
constexpr WireVersionRange kReleasedHandoverVersions = {1, 2};

#ifdef FIRN_NEXT_RELEASE
// For the executable firn-next, which stands for the next release in tests: a further level that raises each version.
constexpr auto kLevels = [] {
  std::array<LevelFormats, kReleasedLevels.size() + 1> levels{};
  std::ranges::copy(kReleasedLevels, levels.begin());
  const LevelFormats& last = kReleasedLevels.back();
  levels.back() = {last.wire_version + 1, last.directory_version + 1,
                   static_cast<pb::CommandVersion>(last.command_version + 1)};
  return levels;
}();
constexpr WireVersionRange kHandoverVersions = {kReleasedHandoverVersions.highest,
                                                kReleasedHandoverVersions.highest + 1};
#else
constexpr auto kLevels = kReleasedLevels;
constexpr WireVersionRange kHandoverVersions = kReleasedHandoverVersions;
#endif

static_assert(std::ranges::is_sorted(kLevels, {}, &LevelFormats::wire_version) &&
              std::ranges::is_sorted(kLevels, {}, &LevelFormats::directory_version) &&
              std::ranges::is_sorted(kLevels, {}, &LevelFormats::command_version));
static_assert(kReleasedLevels.back().command_version == pb::CommandVersion_MAX, "a command version needs a level");

}  // namespace

FeatureLevel GetHighestFeatureLevel() { return kLevels.size(); }

const LevelFormats& GetLevelFormats(FeatureLevel level) {
  FIRN_CHECK(level >= kFirstFeatureLevel && level <= GetHighestFeatureLevel(), "feature level {}", level);
  return kLevels[level - kFirstFeatureLevel];
}

Status CheckLevelIsSupported(FeatureLevel level, std::string_view subject) {
  if (level <= GetHighestFeatureLevel()) return {};
  return {pb::NOT_SUPPORTED,
          fmt::format("{} needs feature level {}, and this program supports levels up to {}; install a newer release",
                      subject, level, GetHighestFeatureLevel()),
          level};
}

Status CheckCommandVersionIsSupported(pb::CommandVersion version, std::string_view subject) {
  if (version <= kLevels.back().command_version) return {};
  return {pb::NOT_SUPPORTED,
          fmt::format("{} has command version {}, and this program supports versions up to {}; install a newer release",
                      subject, static_cast<int>(version), static_cast<int>(kLevels.back().command_version))};
}

WireVersionRange GetWireVersions() { return {kLowestWireVersion, kLevels.back().wire_version}; }

Result<uint32_t> NegotiateWireVersion(WireVersionRange peer) {
  const WireVersionRange own = GetWireVersions();
  const uint32_t version = std::min(own.highest, peer.highest);
  if (version >= std::max(own.lowest, peer.lowest)) return version;
  return Status(pb::NOT_SUPPORTED,
                fmt::format("the caller has wire versions {} to {} and the server has {} to {}; upgrade the older one",
                            peer.lowest, peer.highest, own.lowest, own.highest));
}

WireVersionRange GetHandoverVersions() { return kHandoverVersions; }

}  // namespace firn
