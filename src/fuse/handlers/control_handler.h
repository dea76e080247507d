#pragma once

#include <memory>

#include "client/client.h"
#include "fuse/handlers/ioctl_handler.h"

namespace firn {

// The mount's side of proto/control.proto. The arguments outlive the handler.
std::unique_ptr<IoctlHandler> CreateControlHandler(Client& client, Network& network, const ClusterConfig& config);

}  // namespace firn
