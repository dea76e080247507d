#include "common/escape.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <google/protobuf/stubs/common.h>

namespace firn {

bool IsValidUtf8(std::string_view bytes) {
  return google::protobuf::internal::IsStructurallyValidUTF8(bytes.data(), static_cast<int>(bytes.size()));
}

std::string EscapeName(std::string_view name) {
  // Terminals interpret U+0080 to U+009F.
  const auto is_control_character = [](uint8_t first, uint8_t second) { return first == 0xC2 && second < 0xA0; };
  const bool is_text = IsValidUtf8(name) && std::ranges::adjacent_find(name, is_control_character) == name.end();
  const absl::string_view bytes(name.data(), name.size());
  return is_text ? absl::Utf8SafeCEscape(bytes) : absl::CEscape(bytes);
}

}  // namespace firn
