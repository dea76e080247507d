#pragma once

#include "common/limits.h"
#include "common/time.h"

// The fixed delays between the attempts of a request that has failed. Every foreground loop also checks a deadline or
// its caller does, so a delay bounds how late a recovery is noticed, and not how long a call takes. Finding a leader
// (ShardRouter) and reconnecting (Channel) have a randomized backoff instead, because all clients do both at once.
namespace firn {

// A leader repeats a step of its own, such as a proposal or a message of a transaction.
inline constexpr Duration kLeaderRetryDelay = 20ms;

// A system call or a mover's job waits for the request.
inline constexpr Duration kForegroundRetryDelay = 100ms;

// Nothing waits for the request.
inline constexpr Duration kBackgroundRetryDelay = 1s;

// A chunk or an archive copy could not be rebuilt.
inline constexpr Duration kRepairRetryDelay = 5s;

static_assert(kForegroundRetryDelay * 100 <= kRequestTimeout, "the last delay must not noticeably exceed a deadline");

}  // namespace firn
