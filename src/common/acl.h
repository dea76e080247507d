#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "proto/common.pb.h"

// POSIX access control lists, in the format of Linux's system.posix_acl_* attributes.
namespace firn {

inline constexpr size_t kMaxAclEntryCount = 128;

struct AclEntry {
  enum class Tag : uint16_t { kOwner = 1, kUser = 2, kOwningGroup = 4, kGroup = 8, kMask = 16, kOthers = 32 };

  Tag tag;
  uint16_t access_bits;
  uint32_t id;  // Only for kUser and kGroup.
};

// Returns no entries if `acl` is not a valid ACL.
std::vector<AclEntry> ParseAcl(std::string_view acl);

// The access ACL with the entries that the mode holds filled in. Empty if the mode says everything.
std::string GetAccessAcl(const pb::Attributes& attributes);

// Sets the permission bits of the mode from the valid `acl`, and keeps the ACL if the mode cannot express it.
void SetAccessAcl(std::string_view acl, pb::Attributes& attributes);

// Limits the mode of a new inode by its parent's `default_acl` or, if that is empty, by `umask`.
void InheritAcl(std::string_view default_acl, uint32_t umask, pb::Attributes& attributes);

}  // namespace firn
