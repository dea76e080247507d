#include "sim/cluster/attribute_model.h"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "common/partitions.h"
#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

// No program sees replaced_bytes, so a change of only that counter revokes no lease.
std::string SerializeVisibleFields(pb::Attributes attributes) {
  attributes.clear_replaced_bytes();
  return attributes.SerializeAsString();
}

bool DiffersByBufferedWrites(const pb::Attributes& result, const std::string& serialized_version) {
  pb::Attributes version;
  version.ParseFromString(serialized_version);
  if (result.mtime() < std::min(version.mtime(), version.ctime())) return false;
  version.set_size(std::max(version.size(), result.size()));
  version.clear_hole_bytes();
  version.set_mtime(result.mtime());
  version.set_ctime(std::max(version.ctime(), result.mtime()));
  version.set_is_dirty(version.is_archived());
  return SerializeVisibleFields(version) == SerializeVisibleFields(result);
}

// Without the fields that a split directory takes from all its partitions. NamespaceModel checks the link count.
std::string SerializeOwnFields(pb::Attributes attributes) {
  attributes.clear_link_count();
  attributes.clear_mtime();
  attributes.clear_ctime();
  attributes.clear_has_common_mtime();
  attributes.clear_partition_version();
  return attributes.SerializeAsString();
}

// `partitions` has the versions of each that `result` may show. Each time must be that of one of them, and no
// partition may have had only later ones.
bool MatchesPartitions(const pb::Attributes& result, const std::vector<std::vector<pb::Attributes>>& partitions) {
  const auto is_in_any = [&](auto matches) { return std::ranges::any_of(partitions | std::views::join, matches); };
  const auto is_covered = [&](const pb::Attributes& version) {
    return version.ctime() <= result.ctime() &&
           (version.has_common_mtime() || (!result.has_common_mtime() && version.mtime() <= result.mtime()));
  };
  const std::string own_fields = SerializeOwnFields(result);
  return is_in_any([&](const pb::Attributes& version) { return SerializeOwnFields(version) == own_fields; }) &&
         is_in_any([&](const pb::Attributes& version) { return version.ctime() == result.ctime(); }) &&
         is_in_any([&](const pb::Attributes& version) { return version.mtime() == result.mtime(); }) &&
         std::ranges::all_of(partitions,
                             [&](const auto& versions) { return std::ranges::any_of(versions, is_covered); });
}

}  // namespace

void AttributeModel::AddVersion(const pb::Attributes& attributes, const Operation* cause) {
  versions_[attributes.fid()].push_back({SerializeVisibleFields(attributes), cause});
}

void AttributeModel::CheckHistory(const History& history) const {
  // For each inode, the calls that have shown a version to be visible, with the index of that version.
  std::map<Fid, std::vector<std::pair<const Operation*, size_t>>> witnesses;
  for (const auto& [fid, versions] : versions_) {
    for (size_t index = 0; index < versions.size(); ++index) {
      const Operation* cause = versions[index].cause;
      if (cause != nullptr && cause->code == pb::OK) witnesses[fid].emplace_back(cause, index);
    }
  }
  for (const Operation& call : history) {
    if (!call.attributes || !FindOwnUncommittedWrites(call, history).empty()) continue;
    const std::vector<Version>& versions = versions_.at(call.fid);
    const std::string attributes = SerializeVisibleFields(*call.attributes);
    const auto get_oldest_index = [&](Fid fid) {
      size_t oldest_index = 0;
      for (const auto& [witness, index] : witnesses[fid]) {
        if (witness->end < call.start) oldest_index = std::max(oldest_index, index);
      }
      return oldest_index;
    };
    if (S_ISDIR(call.attributes->mode())) {
      std::vector<std::vector<pb::Attributes>> partitions;
      for (const auto& [fid, partition_versions] : versions_) {
        if (GetDirectoryFid(fid) != call.fid) continue;
        const size_t first_index = get_oldest_index(fid);
        if (fid != call.fid && first_index != 0 && !call.attributes->has_partitions())
          ReportViolation("stale attributes: {} missed a split", call.ToString());
        if (!call.attributes->has_partitions()) continue;
        partitions.emplace_back();
        for (const Version& version : partition_versions | std::views::drop(first_index))
          partitions.back().emplace_back().ParseFromString(version.attributes);
      }
      if (!partitions.empty() && !MatchesPartitions(*call.attributes, partitions))
        ReportViolation("stale attributes: {} returned {}", call.ToString(), call.attributes->ShortDebugString());
      if (!partitions.empty()) continue;
    }
    const size_t oldest_index = get_oldest_index(call.fid);
    auto match = std::ranges::find(versions.begin() + oldest_index, versions.end(), attributes, &Version::attributes);
    if (match == versions.end() && !FindForeignUncommittedWrites(call, history).empty()) {
      match = std::find_if(versions.begin() + oldest_index, versions.end(), [&](const Version& version) {
        return DiffersByBufferedWrites(*call.attributes, version.attributes);
      });
    }
    if (match == versions.end()) {
      pb::Attributes expected;
      expected.ParseFromString(versions[oldest_index].attributes);
      ReportViolation("stale attributes: {} returned {}, expected at least {}", call.ToString(),
                      call.attributes->ShortDebugString(), expected.ShortDebugString());
    }
    witnesses[call.fid].emplace_back(&call, match - versions.begin());
  }
}

}  // namespace firn::sim
