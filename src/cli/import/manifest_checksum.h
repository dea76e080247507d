#pragma once

#include <optional>
#include <string_view>

#include "proto/common.pb.h"

namespace firn {

// The `checksum` field of a manifest, as a pb::SiteObject without a key. No value if it has none of the known forms.
std::optional<pb::SiteObject> ParseManifestChecksum(std::string_view field);

}  // namespace firn
