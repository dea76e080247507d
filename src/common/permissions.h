#pragma once

#include <cstdint>

#include "proto/common.pb.h"

namespace firn {

// Bits for HasAccess, with the values of R_OK, W_OK and X_OK.
inline constexpr uint32_t kReadAccess = 4;
inline constexpr uint32_t kWriteAccess = 2;
inline constexpr uint32_t kExecuteAccess = 1;

// As the only supplementary group: the groups are unknown, so HasAccess grants only what it would for any, or with
// Credentials.is_checked_by_kernel what it would for some. No gid has this value.
inline constexpr uint32_t kUnknownGroups = ~uint32_t{0};

inline bool IsSuperuser(const pb::Credentials& caller) { return caller.uid() == 0 && !caller.lacks_capabilities(); }
bool IsGroupMember(const pb::Credentials& caller, uint32_t gid);
// For a change that the kernel refuses, or makes without the setgid bit, unless the caller is a member.
bool IsGroupMemberOrChecked(const pb::Credentials& caller, uint32_t gid);
bool IsOwnerOrSuperuser(const pb::Credentials& caller, const pb::Attributes& attributes);

// The POSIX permission check, with the ACL. Servers enforce it, and clients repeat it for answers from their caches.
bool HasAccess(const pb::Credentials& caller, const pb::Attributes& attributes, uint32_t access_bits);

inline constexpr uint32_t kSearchBits = 0111;  // Of a mode.

// Whether HasAccess gives every caller kExecuteAccess.
bool IsSearchableByEveryone(const pb::Attributes& directory);
bool GrantsSearchToEveryone(std::string_view acl);

// Copies the FID and the fields that LEASE_PERM covers.
void CopyPermissions(const pb::Attributes& source, pb::Attributes& destination);

}  // namespace firn
