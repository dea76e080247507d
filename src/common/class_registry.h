#pragma once

#include <algorithm>
#include <string_view>

#include "common/ids.h"
#include "proto/class.pb.h"

namespace firn {

// Also finds a directory that has lost its class. Returns null for any other.
inline const pb::ClassRoot* FindClassRoot(const pb::ClassRegistry& registry, Fid directory) {
  const auto root = std::ranges::lower_bound(registry.roots(), directory, {}, &pb::ClassRoot::directory);
  return root != registry.roots().end() && root->directory() == directory ? &*root : nullptr;
}

inline const pb::ClassPolicy* FindClass(const pb::ClassRegistry& registry, std::string_view name) {
  const auto policy = std::ranges::find(registry.classes(), name, &pb::ClassPolicy::name);
  return policy != registry.classes().end() ? &*policy : nullptr;
}

// Null unless a class is applied to `directory` itself.
inline const pb::ClassPolicy* FindAppliedClass(const pb::ClassRegistry& registry, Fid directory) {
  const pb::ClassRoot* root = FindClassRoot(registry, directory);
  return root != nullptr ? FindClass(registry, root->class_name()) : nullptr;
}

}  // namespace firn
