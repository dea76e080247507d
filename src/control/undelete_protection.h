#pragma once

#include "control/undelete_writer.h"

namespace firn {

// A file's own mode often relies on a private directory above it. Fails if a directory on the path of `destination` has
// replaced the one on the path of `source`, and lets somebody list or search it who could not before.
Status CheckProtection(const Caller& caller, const UndeleteDestination& destination, const PastDirectory& source);

}  // namespace firn
