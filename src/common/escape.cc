#include "common/escape.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <boost/locale/utf.hpp>

namespace firn {

bool IsValidUtf8(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  for (const auto* position = bytes.begin(); position != bytes.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, bytes.end()))) return false;
  }
  return true;
}

std::string EscapeName(std::string_view name) {
  // `firn find` prints millions of paths, and this takes a fraction of the time of the rest.
  const auto is_plain = [](char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\'' && byte != '\\';
  };
  if (std::ranges::all_of(name, is_plain)) return std::string(name);
  // Terminals interpret U+0080 to U+009F.
  const auto is_control_character = [](uint8_t first, uint8_t second) { return first == 0xC2 && second < 0xA0; };
  const bool is_text = IsValidUtf8(name) && std::ranges::adjacent_find(name, is_control_character) == name.end();
  const absl::string_view bytes(name.data(), name.size());
  return is_text ? absl::Utf8SafeCEscape(bytes) : absl::CEscape(bytes);
}

}  // namespace firn
