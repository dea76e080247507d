#pragma once

#include "cli/import/manifest.h"
#include "client/client.h"

namespace firn {

// Creates `link` in `parent`. Returns false if an earlier run has. Fails with NOT_FOUND if the target of a hard link
// is absent or is not that line's file, and with ALREADY_EXISTS for any other conflict. Both have a message for the
// user.
Task<Result<bool>> ImportLink(Client& client, const Caller& caller, Fid parent, const ManifestLink& link);

}  // namespace firn
