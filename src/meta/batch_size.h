#pragma once

#include <string_view>

#include "common/limits.h"
#include "common/result.h"

namespace firn::meta {

// Refuses a request whose list `field_name` has more than `limit` items.
inline Status CheckBatchSize(std::string_view field_name, int item_count, int limit = kMaxBatchSize) {
  if (item_count <= limit) return {};
  return {pb::INVALID_ARGUMENT, fmt::format("{} has {} items; the limit is {}", field_name, item_count, limit)};
}

}  // namespace firn::meta
