#include "cluster/units.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <span>

#include <fmt/format.h>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "common/limits.h"

namespace firn {
namespace {

struct Unit {
  std::string_view suffix;
  uint64_t multiplier;
};

constexpr uint64_t CountNanoseconds(Duration duration) { return duration.count(); }

// In ascending order.
constexpr auto kDurationUnits = std::to_array<Unit>({
    {"ns", 1},
    {"us", CountNanoseconds(1us)},
    {"ms", CountNanoseconds(1ms)},
    {"s", CountNanoseconds(1s)},
    {"m", CountNanoseconds(1min)},
    {"h", CountNanoseconds(1h)},
    {"d", CountNanoseconds(24h)},
});
constexpr auto kSizeUnits = std::to_array<Unit>(
    {{"B", 1}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}, {"TiB", kGiB << 10}, {"PiB", kGiB << 20}});

// Low enough that a duration can be added to the current time.
constexpr Duration kMaxDuration = 36500 * 24h;
constexpr uint64_t kMaxSize = std::numeric_limits<int64_t>::max();

struct Quantity {
  std::string_view name;
  std::span<const Unit> units;
  std::string_view unit_list;
  bool needs_unit;
  uint64_t maximum;
};

Result<uint64_t> ParseQuantity(std::string_view text, const Quantity& quantity) {
  const auto make_error = [&](std::string_view reason) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("invalid {} {:?}: {}", quantity.name, text, reason));
  };
  const std::string trimmed = boost::trim_copy(std::string(text));
  const char* number_end = trimmed.data() + std::min(trimmed.find_first_not_of("0123456789."), trimmed.size());
  const std::string suffix = boost::trim_copy(std::string(number_end, trimmed.data() + trimmed.size()));
  auto unit = std::ranges::find_if(quantity.units, [&](const Unit& u) { return boost::iequals(u.suffix, suffix); });

  long double number = 0;  // Holds every 64-bit integer exactly.
  const auto [parsed_end, error] = std::from_chars(trimmed.data(), number_end, number, std::chars_format::fixed);
  if (suffix.empty() && (!quantity.needs_unit || number == 0)) unit = quantity.units.begin();
  if (error != std::errc() || parsed_end != number_end || unit == quantity.units.end()) {
    return make_error(fmt::format("expected a non-negative number and one of the units {}", quantity.unit_list));
  }
  const long double value = std::round(number * unit->multiplier);
  if (value > quantity.maximum) return make_error("the value is too large");
  return static_cast<uint64_t>(value);
}

std::string FormatQuantity(uint64_t value, std::span<const Unit> units) {
  const auto unit =
      std::find_if(units.rbegin(), units.rend(), [&](const Unit& u) { return value % u.multiplier == 0; });
  return fmt::format("{}{}", value / unit->multiplier, unit->suffix);
}

}  // namespace

Result<Duration> ParseDuration(std::string_view text) {
  const Result<uint64_t> nanoseconds =
      ParseQuantity(text, {"duration", kDurationUnits, "ms, s, m, h and d", true, CountNanoseconds(kMaxDuration)});
  FIRN_RETURN_IF_ERROR(nanoseconds);
  return Duration(*nanoseconds);
}

Result<uint64_t> ParseSize(std::string_view text) {
  return ParseQuantity(text, {"size", kSizeUnits, "B, KiB, MiB, GiB, TiB and PiB", false, kMaxSize});
}

std::string FormatDuration(Duration duration) {
  if (duration < 0s) return "-" + FormatQuantity(-CountNanoseconds(duration), kDurationUnits);
  return duration == 0s ? "0s" : FormatQuantity(duration.count(), kDurationUnits);
}

std::string FormatSize(uint64_t byte_count) { return byte_count == 0 ? "0B" : FormatQuantity(byte_count, kSizeUnits); }

std::string FormatApproximateSize(absl::int128 byte_count) {
  if (byte_count < kKiB) return fmt::format("{} B", static_cast<int64_t>(byte_count));
  const auto unit =
      std::find_if(kSizeUnits.rbegin(), kSizeUnits.rend(), [&](const Unit& u) { return byte_count >= u.multiplier; });
  return fmt::format("{:.1f} {}", static_cast<double>(byte_count) / static_cast<double>(unit->multiplier),
                     unit->suffix);
}

}  // namespace firn
