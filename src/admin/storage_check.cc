#include "admin/storage_check.h"

#include <algorithm>
#include <array>
#include <deque>
#include <limits>

#include "admin/namespace_scan.h"
#include "cluster/cluster_map.h"
#include "common/checksum.h"
#include "data/data_methods.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr size_t kMaxSuspectCount = 65536;
constexpr size_t kVerdictBatchSize = 512;
constexpr size_t kMaxConcurrentShards = 8;

// A slow replica's write, a deletion or a purge may be on its way. A fault must outlast all these delays.
constexpr auto kRecheckDelays = std::to_array<Duration>({0ms, 250ms, 750ms, 1s, 2s});
// A chunk that was never committed can be garbage at once, and stays until its data node asks about it.
constexpr Duration kLeakTimeout = kFenceDelay + 5s;
constexpr Duration kLeakRecheckInterval = 1s;

// The id after which a listing starts with the items of `fid`. The third field of an object's id has 32 bits.
ItemId GetIdBeforeFile(Fid fid) {
  if (fid == 0) return {};
  return {fid - 1, std::numeric_limits<uint64_t>::max(), std::numeric_limits<uint32_t>::max()};
}

// A forward iterator over the items of one node.
class StoredCursor {
 public:
  StoredCursor(Inventory& inventory, NodeId node) : inventory_(inventory), node_(node) {}

  // The first item that is at least `id`, or null. `id` does not decrease from call to call.
  Task<Result<const StorageItem*>> Seek(ItemId id) {
    while (true) {
      while (index_ < page_.items.size() && page_.items[index_].id < id) ++index_;
      if (index_ < page_.items.size()) co_return &page_.items[index_];
      if (!page_.cursor) co_return nullptr;
      const ItemId after = std::max(*page_.cursor, GetIdBeforeFile(std::get<0>(id)));
      Result<ItemPage> page = co_await inventory_.ListStored(node_, after);
      FIRN_CO_RETURN_IF_ERROR(page);
      page_ = *std::move(page);
      index_ = 0;
    }
  }

  // The first item after the one that the last call returned.
  Task<Result<const StorageItem*>> Advance() { return Seek(page_.items[index_++].id); }

 private:
  Inventory& inventory_;
  NodeId node_;
  ItemPage page_{.cursor = ItemId()};
  size_t index_ = 0;
};

struct Suspect {
  StorageItem item;
  bool is_referenced;  // Then it is missing on the node; otherwise it is leaked there.
};

bool IsIntactCopy(const StorageItem* stored, const StorageItem& referenced) {
  return stored != nullptr && stored->id == referenced.id && !stored->is_bad &&
         stored->size_and_checksum.first == referenced.size_and_checksum.first &&
         AreChecksumsCompatible(stored->size_and_checksum.second, referenced.size_and_checksum.second);
}

// The comparison for the FIDs of one shard. The first and last shard also take the FIDs that belong to no shard.
class ShardComparison {
 public:
  ShardComparison(FsckContext& context, Inventory& inventory, ShardId shard, StorageCounts& counts)
      : context_(context), inventory_(inventory), shard_(shard), counts_(counts) {
    for (NodeId node : GetNodesWithRole(context.GetMap(), inventory.GetNodeRole())) {
      nodes_.push_back({.id = node, .cursor = StoredCursor(inventory, node)});
    }
  }

  Task<Status> Run() {
    const ItemId first_id{shard_ == kFirstShard ? 0 : MakeFid(shard_, 0), 0, 0};
    for (NodeState& node : nodes_) SetNextItem(node, co_await node.cursor.Seek(first_id));
    for (std::optional<ItemId> cursor = ItemId(); cursor;) {
      const Result<ItemPage> page = co_await inventory_.ListReferenced(shard_, *cursor);
      FIRN_CO_RETURN_IF_ERROR(page);
      cursor = page->cursor;
      counts_.referenced += page->items.size();
      for (const StorageItem& item : page->items) FIRN_CO_RETURN_IF_ERROR(co_await MatchItem(item));
    }
    const bool is_last_shard = shard_ == context_.GetShards().back();
    const ItemId end_id{is_last_shard ? std::numeric_limits<Fid>::max() : MakeFid(shard_ + 1, 0), 0, 0};
    for (NodeState& node : nodes_) FIRN_CO_RETURN_IF_ERROR(co_await SkipUnreferenced(node, end_id));
    co_return co_await ResolveSuspects();
  }

 private:
  struct NodeState {
    NodeId id;
    StoredCursor cursor;
    const StorageItem* next_item = nullptr;
    bool has_failed = false;
    bool is_gone = false;           // It has failed, and the cluster does not count on it.
    std::vector<Suspect> suspects;  // In id order.
  };

  void SetNextItem(NodeState& node, const Result<const StorageItem*>& item) {
    node.next_item = item.ok() ? *item : nullptr;
    if (!item.ok()) FailNode(node, item.status());
  }

  void FailNode(NodeState& node, const Status& error) {
    if (HoldsData(context_.GetMap(), node.id)) {
      context_.AddError(
          fmt::format("cannot scan {}: {}", context_.GetNodeName(node.id), pb::ErrorCode_Name(error.code())));
    } else {
      node.is_gone = true;
    }
    node.has_failed = true;
    node.next_item = nullptr;
    node.suspects.clear();
  }

  Task<Status> MatchItem(const StorageItem& item) {
    if (!item.redundancy_fault.empty()) {
      ++counts_.missing;
      context_.AddDetail(fmt::format("{} {}", inventory_.FormatId(item.id), item.redundancy_fault),
                         std::get<0>(item.id));
    }
    bool has_intact_copy = false;
    for (NodeState& node : nodes_) {
      FIRN_CO_RETURN_IF_ERROR(co_await SkipUnreferenced(node, item.id));
      has_intact_copy |= IsIntactCopy(node.next_item, item);
      const bool is_missing = std::ranges::count(item.nodes, node.id) != 0 && !IsIntactCopy(node.next_item, item);
      if (node.next_item != nullptr && node.next_item->id == item.id) SetNextItem(node, co_await node.cursor.Advance());
      if (is_missing && !node.has_failed) FIRN_CO_RETURN_IF_ERROR(co_await AddSuspect(node, {item, true}));
    }
    co_return co_await ReportAbsentNodes(item, has_intact_copy);
  }

  Task<Status> ReportAbsentNodes(const StorageItem& item, bool has_intact_copy) {
    for (NodeId node : item.nodes) {
      const auto state = std::ranges::find(nodes_, node, &NodeState::id);
      if (state != nodes_.end() && !state->is_gone) continue;
      // Nothing can relocate a lost item. As on a node that exists, the deletion of its file ends the report.
      if (!has_intact_copy) {
        const auto verdicts = co_await inventory_.GetVerdicts(shard_, std::vector(1, item.id));
        FIRN_CO_RETURN_IF_ERROR(verdicts);
        if (verdicts->size() == 1 && verdicts->front() != pb::VERDICT_LIVE) break;
      }
      ++counts_.missing;
      context_.AddDetail(fmt::format("{} is on node {}, which does not exist", inventory_.FormatId(item.id), node),
                         std::get<0>(item.id));
    }
    co_return Status();
  }

  Task<Status> SkipUnreferenced(NodeState& node, ItemId end_id) {
    while (node.next_item != nullptr && node.next_item->id < end_id) {
      Suspect suspect{*node.next_item, false};
      SetNextItem(node, co_await node.cursor.Advance());
      if (suspect.item.is_quarantined) {
        ++counts_.quarantined;
      } else {
        FIRN_CO_RETURN_IF_ERROR(co_await AddSuspect(node, std::move(suspect)));
      }
    }
    co_return Status();
  }

  Task<Status> AddSuspect(NodeState& node, Suspect suspect) {
    node.suspects.push_back(std::move(suspect));
    if (node.suspects.size() * nodes_.size() < kMaxSuspectCount) co_return Status();
    co_return co_await ResolveSuspects();
  }

  // A missing item that is live after the node was listed, and was referenced before, was live throughout. A leaked
  // item counts only if it was garbage in every round, and so has had all the delays to disappear.
  Task<Status> ResolveSuspects() {
    const TimePoint leak_deadline = GetNow() + kLeakTimeout;
    for (size_t round = 0;; ++round) {
      const bool awaits_only_leaks = round >= kRecheckDelays.size();
      if (!HasSuspects(awaits_only_leaks) || (awaits_only_leaks && GetNow() >= leak_deadline)) break;
      co_await Sleep(awaits_only_leaks ? kLeakRecheckInterval : kRecheckDelays.at(round));
      for (NodeState& node : nodes_) {
        if (round > 0) co_await DropSuspectsByListing(node);
        FIRN_CO_RETURN_IF_ERROR(co_await DropSuspectsByVerdict(node));
      }
    }
    for (NodeState& node : nodes_) {
      for (const Suspect& suspect : std::exchange(node.suspects, {})) {
        ++(suspect.is_referenced ? counts_.missing : counts_.leaked);
        context_.AddDetail(
            fmt::format("{} is {} on {}", inventory_.FormatId(suspect.item.id),
                        suspect.is_referenced ? "missing or bad" : "leaked", context_.GetNodeName(node.id)),
            std::get<0>(suspect.item.id));
      }
    }
    co_return Status();
  }

  bool HasSuspects(bool counts_only_leaks) const {
    const auto is_counted = [&](const Suspect& suspect) { return !counts_only_leaks || !suspect.is_referenced; };
    return std::ranges::any_of(nodes_,
                               [&](const NodeState& node) { return std::ranges::any_of(node.suspects, is_counted); });
  }

  Task<> DropSuspectsByListing(NodeState& node) {
    StoredCursor cursor(inventory_, node.id);
    for (Suspect& suspect : std::exchange(node.suspects, {})) {
      const Result<const StorageItem*> stored = co_await cursor.Seek(suspect.item.id);
      if (!stored.ok()) co_return FailNode(node, stored.status());
      const bool is_present = *stored != nullptr && (*stored)->id == suspect.item.id && !(*stored)->is_quarantined;
      if (suspect.is_referenced ? !IsIntactCopy(*stored, suspect.item) : is_present) {
        node.suspects.push_back(std::move(suspect));
      }
    }
  }

  Task<Status> DropSuspectsByVerdict(NodeState& node) {
    std::vector<Suspect> batch;
    for (Suspect& suspect : std::exchange(node.suspects, {})) {
      const bool has_shard = GetShard(std::get<0>(suspect.item.id)) == shard_;
      if (!has_shard || batch.size() == kVerdictBatchSize) {
        FIRN_CO_RETURN_IF_ERROR(co_await KeepConfirmed(std::exchange(batch, {}), node));
      }
      (has_shard ? batch : node.suspects).push_back(std::move(suspect));
    }
    co_return co_await KeepConfirmed(std::move(batch), node);
  }

  Task<Status> KeepConfirmed(std::vector<Suspect> batch, NodeState& node) {
    if (batch.empty()) co_return Status();
    std::vector<ItemId> ids;
    ids.reserve(batch.size());
    for (const Suspect& suspect : batch) ids.push_back(suspect.item.id);
    const Result<std::vector<pb::Verdict>> verdicts = co_await inventory_.GetVerdicts(shard_, std::move(ids));
    FIRN_CO_RETURN_IF_ERROR(verdicts);
    if (verdicts->size() != batch.size()) co_return Status(pb::CORRUPTED, "the number of verdicts is wrong");
    for (size_t index = 0; index < batch.size(); ++index) {
      const pb::Verdict confirming = batch[index].is_referenced ? pb::VERDICT_LIVE : pb::VERDICT_GARBAGE;
      if ((*verdicts)[index] == confirming) node.suspects.push_back(std::move(batch[index]));
    }
    co_return Status();
  }

  FsckContext& context_;
  Inventory& inventory_;
  ShardId shard_;
  StorageCounts& counts_;
  std::deque<NodeState> nodes_;
};

Task<> CompareShard(FsckContext& context, Inventory& inventory, ShardId shard, StorageCounts& counts) {
  ShardComparison comparison(context, inventory, shard, counts);
  const Status status = co_await comparison.Run();
  if (!status.ok()) AddScanError(context, shard, status);
}

}  // namespace

Task<StorageCounts> CompareInventories(FsckContext& context, Inventory& inventory) {
  StorageCounts counts;
  TaskScope comparisons;
  for (ShardId shard : context.GetShards()) {
    co_await comparisons.WaitUntilAtMost(kMaxConcurrentShards - 1);
    comparisons.Spawn(CompareShard(context, inventory, shard, counts));
  }
  co_await comparisons.WaitUntilAtMost(0);
  co_return counts;
}

}  // namespace firn
