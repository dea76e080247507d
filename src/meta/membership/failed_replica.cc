#include "meta/membership/failed_replica.h"

#include <fstream>

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "cluster/meta_methods.h"
#include "common/failure_callback.h"
#include "meta/membership/replica_host.h"

namespace firn::meta {
namespace {

constexpr Duration kStatusTimeout = 1s;
constexpr uint64_t kMaxMarkerSize = 32;

std::string GetMarkerPath(ShardId group) { return GetStorePath(group) + "/FAILED"; }

Task<std::optional<uint64_t>> ReadFailedIndex(Disk& disk, ShardId group) {
  const Result<std::shared_ptr<File>> file = co_await disk.OpenFile(GetMarkerPath(group), Disk::OpenMode::kReadOnly);
  if (!file.ok()) co_return std::nullopt;
  const Result<std::string> text = co_await (*file)->Read(0, kMaxMarkerSize);
  uint64_t index = 0;
  co_return text.ok() && absl::SimpleAtoi(*text, &index) ? std::optional(index) : std::nullopt;
}

Task<bool> HasApplied(Network& network, NodeId node, ShardId group, uint64_t index) {
  const auto status = co_await CallNode(network, {node, 0}, methods::kGetMetaNodeStatus, {}, kStatusTimeout);
  if (!status.ok()) co_return false;
  const auto replica = std::ranges::find(status->replicas(), group, &pb::ReplicaStatus::shard);
  co_return replica != status->replicas().end() && replica->applied_index() >= index && !replica->is_diverged() &&
      !replica->is_disputed();
}

}  // namespace

void RunRecordingFailure(const Environment& environment, ShardId group, uint64_t index, FunctionRef<void()> action) {
  if (environment.data_directory.empty()) return action();
  // If the marker is lost, the next process fails again.
  RunWithFailureCallback(action,
                         [&] { std::ofstream(environment.data_directory + "/" + GetMarkerPath(group)) << index; });
}

Task<Result<bool>> DiscardStoreIfFailedAlone(const Environment& environment, Network& network, ShardId group,
                                             std::vector<NodeId> voters) {
  if (environment.data_directory.empty()) co_return false;
  const std::optional<uint64_t> index = co_await ReadFailedIndex(*environment.disk, group);
  if (!index) co_return false;
  size_t applied_count = 0;
  for (const NodeId voter : voters) {
    if (voter != environment.node && co_await HasApplied(network, voter, group, *index)) ++applied_count;
  }
  if (applied_count <= voters.size() / 2) {
    spdlog::warn("shard {}: this replica has failed at index {}, and no majority has applied it; trying again", group,
                 *index);
    FIRN_CO_RETURN_IF_ERROR(co_await environment.disk->RemoveFile(GetMarkerPath(group)));
    co_return false;
  }
  spdlog::error("shard {}: this replica has failed at index {}, which a majority has applied, and is rebuilt", group,
                *index);
  FIRN_CO_RETURN_IF_ERROR(co_await environment.disk->DiscardStore(GetStorePath(group)));
  co_return true;
}

}  // namespace firn::meta
