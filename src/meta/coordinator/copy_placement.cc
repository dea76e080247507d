#include "meta/coordinator/copy_placement.h"

#include <algorithm>
#include <functional>

#include "cluster/placement.h"
#include "common/limits.h"

namespace firn::meta::hsm {
namespace {

static_assert(kArchiveCopyCount == 2);

// For the unflushed batches of a node's drives: all files of a batch fail if it does not fit.
constexpr uint64_t kSpaceMargin = 1 * kGiB;

struct TargetPair {
  bool SharesDomain() const { return !first->domain.empty() && first->domain == second->domain; }
  bool IsFailing() const { return first->is_failing_writes || second->is_failing_writes; }
  bool IsSlow() const { return first->is_slow || second->is_slow; }
  uint64_t GetAvailableBytes() const { return std::min(first->available_bytes, second->available_bytes); }

  const CopyTarget* first;
  const CopyTarget* second;
};

}  // namespace

std::vector<NodeId> ChooseCopyNodes(const std::vector<CopyTarget>& targets, uint64_t max_file_size) {
  if (targets.size() == 1 && targets[0].drive_cost) return {targets[0].node};
  std::vector<TargetPair> pairs;
  for (size_t second = 1; second < targets.size(); ++second) {
    for (size_t first = 0; first < second; ++first) pairs.push_back({&targets[first], &targets[second]});
  }
  // Nothing moves a copy to another domain later, so a domain that is down or full is no reason to do without it.
  if (!std::ranges::all_of(pairs, &TargetPair::SharesDomain))
    std::erase_if(pairs, std::mem_fn(&TargetPair::SharesDomain));
  std::erase_if(pairs, [](TargetPair pair) { return !pair.first->is_reachable || !pair.second->is_reachable; });
  if (pairs.empty()) return {};
  if (!std::ranges::all_of(pairs, &TargetPair::IsFailing)) std::erase_if(pairs, std::mem_fn(&TargetPair::IsFailing));

  const uint64_t max_available_bytes = std::ranges::max(pairs, {}, &TargetPair::GetAvailableBytes).GetAvailableBytes();
  const uint64_t required_bytes = std::min(max_file_size + kSpaceMargin, max_available_bytes);
  std::erase_if(pairs, [&](TargetPair pair) { return pair.GetAvailableBytes() < required_bytes; });
  if (!std::ranges::all_of(pairs, &TargetPair::IsSlow)) std::erase_if(pairs, std::mem_fn(&TargetPair::IsSlow));
  std::erase_if(pairs, [](TargetPair pair) { return !pair.first->drive_cost || !pair.second->drive_cost; });
  if (pairs.empty()) return {};
  const TargetPair best = std::ranges::max(pairs, {}, [](TargetPair pair) {
    return std::pair(-*pair.first->drive_cost - *pair.second->drive_cost, pair.GetAvailableBytes());
  });
  return {best.first->node, best.second->node};
}

}  // namespace firn::meta::hsm
