#pragma once

#include <cstdint>

namespace firn {

// Set in pb::FileLock.pid if an open file description is known to own the lock. Unlike the lock of a process, it ends
// only after its close(2) has returned. No pid has this bit.
inline constexpr uint32_t kDescriptionLockFlag = 1U << 31U;

}  // namespace firn
