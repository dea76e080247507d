#pragma once

#include "sim/cluster/history.h"

namespace firn::sim {

// Reports a violation unless one order of `history` respects real time and gives every answer in a NamespaceModel.
void CheckLinearizability(const History& history, Duration lease_duration);

}  // namespace firn::sim
