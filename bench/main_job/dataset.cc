#include "dataset.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numeric>
#include <string_view>

#include <fmt/core.h>

#include "common/checksum.h"

namespace firn::campaign {
namespace {

using Vocabulary = std::array<std::string_view, 4>;

constexpr Vocabulary kActivities{"CMIP", "ScenarioMIP", "HighResMIP", "DAMIP"};
constexpr Vocabulary kModels{"CESM2", "MPI-ESM1-2-HR", "FGOALS-g3", "UKESM1-0-LL"};
constexpr Vocabulary kExperiments{"historical", "piControl", "ssp245", "ssp585"};
constexpr Vocabulary kMembers{"r1i1p1f1", "r2i1p1f1", "r3i1p1f2", "r4i1p2f1"};
constexpr Vocabulary kTables{"Amon", "Omon", "day", "3hr"};
constexpr Vocabulary kVariables{"tas", "pr", "psl", "huss"};
constexpr std::array kLevels{kActivities, kModels, kExperiments, kMembers, kTables, kVariables};

// The median file is a seventh of the mean, and the largest of 20,000 is a few hundred times the mean.
constexpr double kSizeSigma = 2;

}  // namespace

std::vector<std::string> MakeDirectoryPaths(const std::string& root, size_t count, size_t max_depth, Random& random) {
  std::vector<std::string> paths(count, root);
  for (size_t index = 0; index < count; ++index) {
    // The root and the leaf are two further levels.
    const size_t level_count = std::uniform_int_distribution<size_t>(2, max_depth - 2)(random);
    for (size_t level = 0; level < level_count; ++level) {
      const Vocabulary& names = kLevels[level % kLevels.size()];
      paths[index] += fmt::format("/{}", names[random() % names.size()]);
    }
    paths[index] += fmt::format("/v{}", 20190000 + index);
  }
  return paths;
}

bool IsLeafPath(const std::string& path) { return path.find("/v20") != std::string::npos; }

std::string MakeFileName(uint64_t serial_number) {
  const uint64_t bits = MixBits(serial_number);
  return fmt::format("{}_{}_{}_{}_r1i1p1f1_gn_{:08}.nc", kVariables[bits % 4], kTables[bits / 4 % 4],
                     kModels[bits / 16 % 4], kExperiments[bits / 64 % 4], serial_number);
}

std::vector<uint64_t> MakeFileSizes(size_t count, uint64_t total_bytes, Random& random) {
  std::lognormal_distribution<double> distribution(0, kSizeSigma);
  std::vector<double> weights(count);
  std::ranges::generate(weights, [&] { return distribution(random); });
  const double scale = total_bytes / std::reduce(weights.begin(), weights.end());
  std::vector<uint64_t> sizes(count);
  std::ranges::transform(weights, sizes.begin(), [&](double weight) { return std::floor(weight * scale) + 1; });
  return sizes;
}

std::string MakeContent(uint64_t content_seed, uint64_t offset, size_t length) {
  std::string content(length + sizeof(uint64_t), '\0');
  for (size_t position = 0; position < length; position += sizeof(uint64_t)) {
    const uint64_t word = MixBits(content_seed + offset + position);
    std::memcpy(&content[position], &word, sizeof(word));
  }
  content.resize(length);
  return content;
}

}  // namespace firn::campaign
