#pragma once

#include <string_view>

#include "common/limits.h"
#include "proto/common.pb.h"

namespace firn {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

// Of one inode, without its ACLs. The kernel's limit for a value, and for a list of names, is 64 KiB.
inline constexpr size_t kMaxXattrCount = 128;
inline constexpr size_t kMaxXattrBytes = 96 * kKiB;

enum class XattrKind { kUnsupported, kUser, kTrusted, kAccessAcl, kDefaultAcl };

// security.* is unsupported: the kernel and ls ask for it on every file, and a nosuid mount ignores capabilities.
inline XattrKind GetXattrKind(std::string_view name) {
  if (name.starts_with("user.")) return XattrKind::kUser;
  if (name.starts_with("trusted.")) return XattrKind::kTrusted;
  if (name == kAccessAclName) return XattrKind::kAccessAcl;
  return name == kDefaultAclName ? XattrKind::kDefaultAcl : XattrKind::kUnsupported;
}

}  // namespace firn
