#include "cli/import/manifest_checksum.h"

#include <algorithm>
#include <array>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

namespace firn {
namespace {

struct DigestForm {
  const char* prefix;
  pb::SiteObject::DigestKind kind;
  size_t min_digit_count;
  size_t digit_count;
};

// Eight bare digits could also be a CRC-32. Many tools print Adler-32 without leading zeros.
constexpr auto kForms = std::to_array<DigestForm>({{"md5:", pb::SiteObject::MD5, 32, 32},
                                                   {"adler32:", pb::SiteObject::ADLER32, 1, 8},
                                                   {"xxh3:", pb::SiteObject::XXH3, 16, 16},
                                                   {"", pb::SiteObject::MD5, 32, 32},
                                                   {"", pb::SiteObject::XXH3, 16, 16}});

}  // namespace

std::optional<pb::SiteObject> ParseManifestChecksum(std::string_view field) {
  pb::SiteObject object;
  if (field.empty() || field == "-") return object;
  const std::string text = absl::AsciiStrToLower({field.data(), field.size()});
  for (const DigestForm& form : kForms) {
    absl::string_view digits = text;
    if (!absl::ConsumePrefix(&digits, form.prefix)) continue;
    absl::ConsumePrefix(&digits, "0x");
    if (digits.size() < form.min_digit_count || digits.size() > form.digit_count ||
        !std::ranges::all_of(digits, absl::ascii_isxdigit))
      continue;
    object.set_digest_kind(form.kind);
    object.set_digest(absl::HexStringToBytes(
        std::string(form.digit_count - digits.size(), '0').append(digits.data(), digits.size())));
    return object;
  }
  return std::nullopt;
}

}  // namespace firn
