// The unprivileged user who makes the calls of the load.
#pragma once

#include <sys/types.h>

namespace firn::campaign {

// Owns every directory, and is one of the user's supplementary groups.
inline constexpr gid_t kProjectGroup = 61000;

// Changes the credentials of the calling thread alone. Needs root.
void BecomeProjectMember();

}  // namespace firn::campaign
