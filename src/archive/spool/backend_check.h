#pragma once

#include "archive/spool/transfer_directory.h"
#include "archive/spool/volume_backend.h"
#include "common/time.h"

namespace firn {

struct BackendCheckOptions {
  uint64_t object_size = 0;
  Duration call_timeout{};
  // A `get` may take hours, so one that exceeds call_timeout passes.
  bool allows_slow_get = false;
  Function<void(std::string_view step)> report_step;  // Optional. Called after each step that has passed.
};

// Tests each call of `backend` against its contract, with one object that it removes again. The error names the step.
Task<Status> CheckBackend(VolumeBackend& backend, TransferDirectory& transfers, BackendCheckOptions options);

}  // namespace firn
