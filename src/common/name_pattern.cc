#include "common/name_pattern.h"

#include <string>

#include <fmt/format.h>

namespace firn {
namespace {

constexpr size_t kMaxPatternLength = 1024;

// The index of the `]` that ends the bracket expression at `index`, or npos.
size_t FindBracketEnd(std::string_view pattern, size_t index) {
  ++index;
  if (pattern.substr(index).starts_with('!') || pattern.substr(index).starts_with('^')) ++index;
  for (const size_t first_index = index; index < pattern.size(); ++index) {
    const std::string_view rest = pattern.substr(index);
    if (rest[0] == ']' && index != first_index) return index;
    if (rest[0] == '\\') {
      ++index;
    } else if (rest.starts_with("[:") || rest.starts_with("[=") || rest.starts_with("[.")) {
      if (const size_t end = rest.find(std::string{rest[1], ']'}, 2); end != std::string_view::npos) index += end + 1;
    }
  }
  return std::string_view::npos;
}

}  // namespace

Status CheckNamePattern(std::string_view pattern) {
  if (pattern.size() > kMaxPatternLength)
    return {pb::INVALID_ARGUMENT, fmt::format("the pattern is longer than {} bytes", kMaxPatternLength)};
  if (pattern.empty() || pattern.find('/') != std::string_view::npos)
    return {pb::INVALID_ARGUMENT, "the pattern must be that of one name, without a slash"};
  // fnmatch takes an unclosed `[` literally, but first reads the rest of the pattern. That is cubic: 0.1 s for a name.
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] == '\\') {
      ++index;
    } else if (pattern[index] == '[') {
      index = FindBracketEnd(pattern, index);
      if (index == std::string_view::npos)
        return {pb::INVALID_ARGUMENT, R"(the pattern has a "[" without its "]"; write "\[" for the character itself)"};
    }
  }
  return {};
}

}  // namespace firn
