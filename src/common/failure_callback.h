#pragma once

#include "common/function.h"

namespace firn {

// Runs `action`. If a FIRN_CHECK in it fails or it throws, `on_failure` runs before the process aborts. Calls must not
// nest.
void RunWithFailureCallback(FunctionRef<void()> action, FunctionRef<void()> on_failure);

// For AbortProcess. Runs the `on_failure` of this thread's current call, if there is one.
void RunFailureCallback();

}  // namespace firn
