#pragma once

#include <string>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "proto/meta_admin.pb.h"

namespace firn {

// As in the status and the metrics, for example "slow_disk".
inline std::string GetImpairmentName(pb::Impairment impairment) {
  return absl::AsciiStrToLower(absl::StripPrefix(pb::Impairment_Name(impairment), "IMPAIRMENT_"));
}

}  // namespace firn
