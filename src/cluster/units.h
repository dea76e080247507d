#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/numeric/int128.h>

#include "common/result.h"
#include "common/time.h"

namespace firn {

// Parses a non-negative decimal number and one of the units ms, s, m, h and d, such as "1.5s". The unit may be in any
// letter case and follow a space. Only zero needs no unit. The error is INVALID_ARGUMENT and quotes `text`.
Result<Duration> ParseDuration(std::string_view text);

// As ParseDuration, with the units B, KiB, MiB, GiB, TiB and PiB. A number without a unit counts bytes.
Result<uint64_t> ParseSize(std::string_view text);

// The exact value in the largest unit that divides it, such as "90s" or "400MiB". The Parse functions invert these.
std::string FormatDuration(Duration duration);
std::string FormatSize(uint64_t byte_count);

// Rounded for display, such as "1.5 GiB".
std::string FormatApproximateSize(absl::int128 byte_count);

}  // namespace firn
