#include "common/version_history.h"

#include <algorithm>

namespace firn {
namespace {

constexpr int kMaxGenerationEndCount = 16;

uint64_t GetWritingGeneration(uint64_t data_version) { return (data_version & kEntryIndexMask) >> kChangeCountBits; }

}  // namespace

void RecordGenerationEnd(uint64_t previous_version, pb::Attributes& attributes) {
  const uint64_t generation = GetWritingGeneration(previous_version);
  if (generation == GetWritingGeneration(attributes.data_version())) return;
  auto& ends = *attributes.mutable_generation_end_versions();
  // A recovery may have replaced the content by an older archive copy.
  while (!ends.empty() && GetWritingGeneration(*ends.rbegin()) >= generation) ends.RemoveLast();
  if (ends.size() == kMaxGenerationEndCount) ends.erase(ends.begin());
  ends.Add(previous_version & kEntryIndexMask);
}

bool DescendsFromVersion(const pb::Attributes& attributes, uint64_t data_version) {
  const uint64_t generation = GetWritingGeneration(data_version);
  uint64_t end = attributes.data_version() & kEntryIndexMask;
  if (GetWritingGeneration(end) > generation) {
    const auto recorded = std::ranges::find(attributes.generation_end_versions(), generation, GetWritingGeneration);
    if (recorded == attributes.generation_end_versions().end()) return false;
    end = *recorded;
  }
  return (data_version & kEntryIndexMask) <= end;
}

}  // namespace firn
