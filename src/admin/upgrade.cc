#include "admin/upgrade.h"

#include "cluster/shard_router.h"
#include "cluster/upgrade_methods.h"

namespace firn {
namespace {

constexpr Duration kAttemptTimeout = methods::kLevelSurveyTimeout + 2s;
constexpr Duration kUpgradeTimeout = 20s;
constexpr Duration kActivationPollInterval = 200ms;

}  // namespace

Task<Result<pb::UpgradeStatus>> RequestUpgrade(Network& network, const ClusterConfig& config,
                                               pb::UpgradeRequest request) {
  ShardRouter router(network, config);
  for (const TimePoint deadline = GetNow() + kUpgradeTimeout;; co_await Sleep(kActivationPollInterval)) {
    Result<pb::UpgradeStatus> status =
        co_await router.Call(kMapGroup, methods::kUpgradeCluster, request, deadline + kAttemptTimeout, kAttemptTimeout);
    if (!status.ok() || !request.finalizes() || status->feature_level() == status->required_feature_level() ||
        GetNow() >= deadline) {
      co_return status;
    }
  }
}

}  // namespace firn
