#pragma once

#include <string>
#include <string_view>

namespace firn {

bool IsValidUtf8(std::string_view bytes);

// A file name or path as one line of text, with the escapes of a C string literal: different names give different
// text. Characters outside ASCII are kept only if the whole name is valid UTF-8 without control characters.
std::string EscapeName(std::string_view name);

}  // namespace firn
