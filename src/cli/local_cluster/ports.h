#pragma once

#include <vector>

#include "cluster/config.h"
#include "runtime/local_file.h"

namespace firn {

// While it exists, no other `firn cluster` command selects the same ports.
using PortReservation = std::vector<UniqueDescriptor>;

// For a cluster of which no process runs. Keeps the nodes' addresses if all are free. Otherwise gives each node a free
// loopback port below the kernel's ephemeral range, where no outgoing connection can take it while its node is down.
Result<PortReservation> ReservePorts(std::vector<NodeConfig>& nodes);

}  // namespace firn
