#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/cluster/history.h"

namespace firn::sim {

// The versions of each file's content, computed from the applications' calls in the order in which they were applied.
class ContentModel {
 public:
  explicit ContentModel(Duration lease_duration) : lease_duration_(lease_duration) {}

  // The content if `change` were applied now. A late commit loses the bytes that later changes have replaced.
  std::string GetContentAfter(const Operation& change);
  void Apply(const Operation& change);
  // `creation` has given its file this first content.
  void AddFile(const Operation& creation, std::string content);
  const std::string& GetLatest(Fid fid) const;
  size_t GetVersionCount(Fid fid) const { return versions_.contains(fid) ? versions_.at(fid).size() : 0; }

  // Reports a violation for a byte or a size that no version had during the call that returned it.
  void CheckHistory(const History& history) const;

 private:
  struct Version {
    const Operation* change;
    TimePoint applied_at;
    std::string content;
  };

  std::vector<std::string> GetVersionsDuring(const Operation& reader, TimePoint start) const;
  bool HasReportedSize(const Operation& reader, const History& history) const;
  std::vector<std::string> GetCandidates(const Operation& reader, const History& history) const;

  Duration lease_duration_;
  std::map<Fid, std::vector<Version>> versions_;  // Without the empty first version.
};

}  // namespace firn::sim
