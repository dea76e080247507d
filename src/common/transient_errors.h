#pragma once

#include "common/result.h"

namespace firn {

// Whether a call through a ShardRouter or a storage client, which handle UNREACHABLE themselves, may succeed later.
inline bool IsTransient(ErrorCode code) { return code == pb::UNAVAILABLE || code == pb::TIMED_OUT; }

// The same for any operation, including a call to one node.
inline bool IsRetryable(ErrorCode code) { return IsTransient(code) || code == pb::UNREACHABLE; }

}  // namespace firn
