// The names, sizes and bytes of a synthetic climate model archive.
#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <vector>

namespace firn::campaign {

using Random = std::mt19937_64;

// Distinct leaf directories of 4 to 8 components, the first of which is `root`. None is an ancestor of another.
std::vector<std::string> MakeDirectoryPaths(const std::string& root, size_t count, size_t max_depth, Random& random);

bool IsLeafPath(const std::string& path);

// Distinct serial numbers give distinct names.
std::string MakeFileName(uint64_t serial_number);

// Log-normal sizes of at least one byte, whose sum is at least `total_bytes`.
std::vector<uint64_t> MakeFileSizes(size_t count, uint64_t total_bytes, Random& random);

// The incompressible bytes at `offset`, a multiple of 8, of the file with `content_seed`.
std::string MakeContent(uint64_t content_seed, uint64_t offset, size_t length);

}  // namespace firn::campaign
