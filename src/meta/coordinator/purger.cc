#include "meta/coordinator/purger.h"

#include <algorithm>

#include "cluster/cluster_map.h"
#include "meta/coordinator/execute.h"
#include "meta/state/deletions.h"

namespace firn::meta::hsm {
namespace {

constexpr int kMaxPurgesPerEntry = 256;
constexpr Duration kPollInterval = 1s;
constexpr Duration kPurgeTimeout = 5s;
constexpr Duration kMinClockTick = 250ms;
constexpr Duration kMaxClockTick = 10s;

}  // namespace

Purger::Purger(LeaderContext& context, ArchiveClient& archive) : context_(context), archive_(archive) {
  tasks_.Spawn(Run(PurgeQueue::kImmediate));
  tasks_.Spawn(Run(PurgeQueue::kDelayed));
  const Duration delay = context.GetConfig().purge_delay;
  const Duration tick = std::clamp(delay / 16, kMinClockTick, kMaxClockTick);
  // A record's first tick may have begun before the record was added.
  tasks_.Spawn(AdvanceClock(tick, delay > 0s ? delay + tick : delay));
}

Task<> Purger::AdvanceClock(Duration tick, Duration retention) {
  pb::HsmCommand command;
  command.set_advance_purge_clock_ns(tick.count());
  command.set_retention_ns(retention.count());
  while (true) {
    co_await Sleep(tick);
    if (context_.GetState().header().counters().pending_purges() > 0 || HasDeletions(context_.GetState()))
      std::ignore = co_await ExecuteCommand(context_, command);
  }
}

Task<> Purger::Run(PurgeQueue queue) {
  // New records sort after all existing ones, so the cursor misses none and no scan passes deleted keys twice.
  std::string cursor = GetPurgeQueuePrefix(queue);
  while (true) {
    co_await Sleep(kPollInterval);
    while (context_.GetState().header().counters().pending_purges() > 0 && !context_.IsDisputed()) {
      Batch batch = ReadDueRecords(queue, cursor);
      if (!batch.command.has_finish_purges()) break;
      const auto read_batch = [&] { ReadDueRecords(queue, cursor); };
      co_await context_.ConfirmReads(read_batch);
      if (!(co_await Purge(std::move(batch.command))).ok()) break;
      cursor = std::move(batch.next_cursor);
    }
  }
}

Purger::Batch Purger::ReadDueRecords(PurgeQueue queue, const std::string& cursor) const {
  Batch batch;
  context_.GetState().Scan(
      cursor, GetPrefixEnd(GetPurgeQueuePrefix(queue)), [&](std::string_view key, std::string_view value) {
        const auto record = ParseStored<pb::PurgeRecord>(value);
        if (queue == PurgeQueue::kDelayed && !HasExpired(context_.GetState(), record.purge_clock_ns())) return false;
        *batch.command.mutable_finish_purges()->add_objects() = record.object();
        batch.next_cursor = key;
        return batch.command.finish_purges().objects_size() < kMaxPurgesPerEntry;
      });
  return batch;
}

Task<Status> Purger::Purge(pb::HsmCommand command) {
  FIRN_CO_RETURN_IF_ERROR(context_.CheckHistory());
  std::vector<ObjectId> ids;
  for (const pb::ObjectId& object : command.finish_purges().objects()) ids.push_back(ObjectId::FromProto(object));
  std::vector<Task<Status>> calls;
  const SharedMap map = context_.GetRouter().GetMapClient().GetSharedMap();
  const std::vector<NodeId> nodes = GetNodesWithRole(*map, kArchiveRole);
  calls.reserve(nodes.size());
  const pb::HistoryPosition position = context_.GetState().header().history().position();
  for (NodeId node : nodes) calls.push_back(archive_.PurgeObjects(node, ids, position, kPurgeTimeout));
  const std::vector<Status> statuses = co_await WhenAll(std::move(calls));
  for (size_t index = 0; index < nodes.size(); ++index) {
    // A node that has left may be dead. If it returns, its inventory comparison quarantines the copies.
    if (Contains(map->archive_nodes(), nodes[index])) FIRN_CO_RETURN_IF_ERROR(statuses[index]);
  }
  co_return (co_await ExecuteCommand(context_, std::move(command))).status();
}

}  // namespace firn::meta::hsm
