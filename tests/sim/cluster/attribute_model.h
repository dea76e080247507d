#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/cluster/history.h"

namespace firn::sim {

// The committed versions of each inode's attributes. They cover what no call determines: times and HSM state.
class AttributeModel {
 public:
  // `cause` is the call whose log entry made this version, or null.
  void AddVersion(const pb::Attributes& attributes, const Operation* cause);

  // Reports a violation if a call returned attributes that were never committed, or that were older than those which an
  // earlier call had returned or made.
  void CheckHistory(const History& history) const;

 private:
  struct Version {
    std::string attributes;
    const Operation* cause;
  };

  std::map<Fid, std::vector<Version>> versions_;
};

}  // namespace firn::sim
