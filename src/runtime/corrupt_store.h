#pragma once

#include <filesystem>

#include "common/result.h"

// A process that finds a store corrupt marks it and aborts. The next start replaces it with an empty one.
namespace firn {

void MarkStoreCorrupt(const std::filesystem::path& directory);
bool IsStoreMarkedCorrupt(const std::filesystem::path& directory);

// Leaves `directory` empty. The files replace those in DIRECTORY.corrupt, unless the new store needs their space.
Status DiscardCorruptStore(const std::filesystem::path& directory);

}  // namespace firn
