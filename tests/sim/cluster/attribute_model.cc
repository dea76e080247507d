#include "sim/cluster/attribute_model.h"

#include <algorithm>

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
    size_t oldest_index = 0;
    for (const auto& [witness, index] : witnesses[call.fid]) {
      if (witness->end < call.start) oldest_index = std::max(oldest_index, index);
    }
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
