#pragma once

namespace firn {

// The leases on a path that a client keeps using last this many lease durations. They rarely have to be revoked, and
// the session lease bounds the wait if they are.
inline constexpr int kPathLeaseFactor = 4;

}  // namespace firn
