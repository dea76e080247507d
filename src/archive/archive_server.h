#pragma once

#include <memory>

#include "archive/spool/volume_backend.h"
#include "cluster/service.h"

namespace firn {

// Starts an archive node that keeps its volumes in `backend`, or in the simulated library if that is null.
Task<Result<std::unique_ptr<Service>>> StartArchiveServerWithBackend(Environment& environment,
                                                                     std::unique_ptr<VolumeBackend> backend);

inline Task<Result<std::unique_ptr<Service>>> StartArchiveServer(Environment& environment) {
  return StartArchiveServerWithBackend(environment, nullptr);
}

}  // namespace firn
