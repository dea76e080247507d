#include "common/entry_name.h"

#include <fmt/core.h>

#include "common/limits.h"

namespace firn {

Status ValidateName(std::string_view name) {
  if (name.size() > kMaxNameLength) {
    return {pb::NAME_TOO_LONG, fmt::format("the name has {} bytes; the limit is {}", name.size(), kMaxNameLength)};
  }
  if (name.empty() || name == "." || name == ".." || name.find_first_of({"/\0", 2}) != std::string_view::npos) {
    return {pb::INVALID_ARGUMENT, "the name is empty, is '.' or '..', or contains '/' or NUL"};
  }
  return {};
}

}  // namespace firn
