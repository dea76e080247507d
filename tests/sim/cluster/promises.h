#pragma once

#include "sim/cluster/application.h"

namespace firn::sim {

// Checks each call's duration and error against what is promised under the faults of its time, and that an
// answer agrees with whether the change was applied. Faults were possible only in [fault_start, fault_end].
void CheckCallPromises(const RunContext& context, TimePoint fault_start, TimePoint fault_end);

}  // namespace firn::sim
