#pragma once

#include <string>
#include <vector>

#include "client/caller.h"
#include "common/result.h"
#include "proto/meta.pb.h"

namespace firn {

// The extended attributes of an inode at one instant.
struct XattrSnapshot {
  // Fails with NO_DATA for an absent name.
  Result<std::string> GetValue(const Caller& caller, std::string_view name) const;
  std::vector<std::string> ListNames(const Caller& caller) const;

  pb::Attributes permissions;  // With the ACLs.
  pb::XattrList list;

  void Transfer(auto& archive) { archive(permissions, list); }
};

}  // namespace firn
