#include "archive/copy_repairer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "archive/evacuation.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr size_t kMaxQueuedRepairs = 65536;
// A mount costs seconds, so repairs that are found together should run together.
constexpr Duration kGatherDelay = 500ms;
constexpr uint64_t kMinTakeoverSpace = 256 * kMiB;

}  // namespace

CopyRepairer::CopyRepairer(VolumeStore& store, ShardRouter& router, CopyTransfer& transfer,
                           SoleCopyTracker& sole_copies)
    : node_(store.GetNode()), store_(store), router_(router), transfer_(transfer), sole_copies_(sole_copies) {
  tasks_.Spawn(RunRepairs());
}

void CopyRepairer::CheckObject(const pb::ArchiveObject& object, bool retires_imports) {
  sole_copies_.CheckObject(object);
  if (!store_.GetRecovery().GetListingError().ok()) return;  // The first inventory comparison follows the listing.
  const auto location = std::ranges::find(object.locations(), node_, &pb::ArchiveLocation::node);
  if (location == object.locations().end()) {
    store_.AdoptCopy(object);
    if (const auto replaced_node = FindReplacedNode(router_.GetMap(), object, node_, full_nodes_, retires_imports)) {
      takeovers_[ObjectId::FromProto(object.id())] = {*replaced_node, object, retires_imports};
      if (*replaced_node != 0 && object.locations_size() == 1) sole_copies_.AddCopy(object.id().fid());
      Schedule(ObjectId::FromProto(object.id()), object.size(), object.checksum());
    }
    return;
  }
  // A synthetic copy cannot be lost, and enters the catalog only when it is used.
  if (IsSyntheticVolume(location->volume())) return;
  store_.AdoptCopy(object);
  const ObjectId id = ObjectId::FromProto(object.id());
  const std::optional<pb::CopyRecord> record = store_.GetCatalog().FindCopy(id);
  if (!record || record->is_bad() || record->volume() != location->volume() || record->offset() != location->offset()) {
    Schedule(id, object.size(), object.checksum());
  }
}

void CopyRepairer::RepairBadCopy(const CatalogEntry& copy) {
  Schedule(copy.id, copy.record.size(), copy.record.checksum());
}

void CopyRepairer::Schedule(const ObjectId& id, uint64_t size, uint64_t checksum) {
  if (objects_.try_emplace(id, CopyToRead{.id = id, .size = size, .checksum = checksum}).second) {
    queue_.Schedule(id, GetNow());
  }
}

Task<> CopyRepairer::RefreshFullNodes() {
  const SharedMap map = router_.GetMapClient().GetSharedMap();
  for (const NodeId node : map->archive_nodes()) {
    const Result<pb::ArchiveNodeStatus> status = co_await transfer_.GetNodeStatus(node);
    if (!status.ok()) continue;
    if (status->available_bytes() < std::min(kMinTakeoverSpace, status->total_bytes() / 20)) {
      full_nodes_.insert(node);
    } else {
      full_nodes_.erase(node);
    }
  }
}

bool CopyRepairer::IsTakenOverElsewhere(const ObjectId& id) const {
  const auto takeover = takeovers_.find(id);
  return takeover != takeovers_.end() && !FindReplacedNode(router_.GetMap(), takeover->second.object, node_,
                                                           full_nodes_, takeover->second.retires_imports);
}

bool CopyRepairer::HasCapacity() const { return objects_.size() < kMaxQueuedRepairs; }

Task<> CopyRepairer::WaitForCapacity() {
  while (!HasCapacity()) co_await Sleep(kGatherDelay);
}

void CopyRepairer::DropRepair(const ObjectId& id) {
  objects_.erase(id);
  takeovers_.erase(id);
  ++dropped_count_;
  repair_dropped_.NotifyAll();
}

Task<> CopyRepairer::WaitForDroppedRepairs(uint64_t known_count) {
  while (dropped_count_ == known_count) co_await repair_dropped_.Wait();
}

bool CopyRepairer::NeedsRebuild(const ObjectId& id) const {
  const std::optional<pb::CopyRecord> record = store_.GetCatalog().FindCopy(id);
  return record ? record->is_bad() : !store_.GetCatalog().IsPurged(id);
}

Task<> CopyRepairer::RunRepairs() {
  // One drive is left to the movers, whose archive jobs do not queue for their second drive.
  const size_t max_rebuild_count = std::max<size_t>(store_.GetDevice().GetDriveCount(), 2) - 1;
  TaskScope rebuilds;
  while (true) {
    co_await queue_.WaitUntilDue();
    co_await Sleep(kGatherDelay);
    std::vector<pb::ArchiveObject> missing_objects;
    std::vector<ObjectId> present_ids;
    const std::vector<ObjectId> due_ids = co_await queue_.TakeDue(kMaxQueuedRepairs);
    co_await CheckCataloguedCopies(due_ids);
    for (const ObjectId& id : due_ids) {
      if (NeedsRebuild(id)) {
        missing_objects.push_back(DescribeObject(id));
      } else {
        present_ids.push_back(id);
      }
    }
    tasks_.Spawn(FinishRepairs(std::move(present_ids)));

    CopySources sources = co_await transfer_.FindSources(transfer_.ListPeers(), std::move(missing_objects));
    CopySources::CopiesByVolume intact_copies = std::exchange(sources.copies, {});
    if (!sources.missing_ids.empty()) {
      if (!sources.salvageable_copies.empty()) co_await rebuilds.WaitUntilAtMost(max_rebuild_count - 1);
      rebuilds.Spawn(SalvageCopies(std::move(sources)));
    }
    for (auto& [source, copies] : intact_copies) {
      co_await rebuilds.WaitUntilAtMost(max_rebuild_count - 1);
      rebuilds.Spawn(RebuildVolume(source.first, source.second, std::move(copies)));
    }
  }
}

// A copy from before a drain of this node may have lost its volume since. This marks it as bad.
Task<> CopyRepairer::CheckCataloguedCopies(const std::vector<ObjectId>& ids) {
  std::vector<CatalogEntry> copies;
  for (const ObjectId& id : ids) {
    std::optional<pb::CopyRecord> record = store_.GetCatalog().FindCopy(id);
    if (record && !record->is_bad()) copies.push_back({id, *std::move(record)});
  }
  std::ignore = co_await store_.CheckVolumeSizes(copies);
}

pb::ArchiveObject CopyRepairer::DescribeObject(const ObjectId& id) const {
  const auto takeover = takeovers_.find(id);
  pb::ArchiveObject object = takeover == takeovers_.end() ? pb::ArchiveObject() : takeover->second.object;
  *object.mutable_id() = id.ToProto();
  object.set_size(objects_.at(id).size);
  object.set_checksum(objects_.at(id).checksum);
  return object;
}

Task<> CopyRepairer::RebuildVolume(NodeId peer, VolumeId volume, std::vector<CopyToRead> copies) {
  Status status;
  for (const std::span<const CopyToRead> batch : transfer_.SplitIntoBatches(copies, pacer_.GetBandwidth())) {
    if (status.ok()) {
      uint64_t byte_count = 0;
      for (const CopyToRead& copy : batch) byte_count += copy.size;
      co_await pacer_.Reserve(byte_count);
      const Result<TransferResult> result = co_await transfer_.TransferBatch(peer, volume, batch, {});
      status = result.status();
      if (result.ok()) repaired_count_ += result->stored_ids.size();
    }
    std::vector<ObjectId> ids(batch.size());
    std::ranges::transform(batch, ids.begin(), &CopyToRead::id);
    tasks_.Spawn(FinishRepairs(std::move(ids)));
  }
  if (!status.ok()) spdlog::warn("cannot rebuild from volume {:#x} of node {}: {}", volume, peer, status.ToString());
}

// For objects without an intact copy. A copy that is written here has an empty header, which a restore of the metadata
// cannot use, so this is the last resort.
Task<> CopyRepairer::SalvageCopies(CopySources sources) {
  std::vector<ObjectId> ids = std::move(sources.missing_ids);
  bool is_failure_final = sources.have_all_answered;
  const std::set<ObjectId> missing_ids(ids.begin(), ids.end());
  for (auto& [source, copies] : sources.salvageable_copies) {
    std::erase_if(copies,
                  [&](const CopyToRead& copy) { return !missing_ids.contains(copy.id) || !NeedsRebuild(copy.id); });
    for (const std::span<const CopyToRead> batch : transfer_.SplitIntoBatches(copies)) {
      const Result<TransferResult> result =
          co_await transfer_.TransferBatch(source.first, source.second, batch, {.requires_descriptor = false});
      if (!result.ok()) {
        is_failure_final = false;
        break;
      }
      repaired_count_ += result->stored_ids.size();
    }
  }
  const auto lost_ids = std::ranges::partition(ids, [&](const ObjectId& id) {
    return !is_failure_final || !NeedsRebuild(id) || sources.unconfirmed_ids.contains(id) || store_.MayHaveCopy(id);
  });
  if (!lost_ids.empty()) {
    // The next inventory comparison tries again.
    spdlog::error("no archive node has an intact copy of {} objects, among them one of FID {:#x}", lost_ids.size(),
                  lost_ids.front().fid);
  }
  for (const ObjectId& id : lost_ids) {
    losses_.Add(id);
    objects_.erase(id);
    takeovers_.erase(id);
  }
  ids.erase(lost_ids.begin(), lost_ids.end());
  tasks_.Spawn(FinishRepairs(std::move(ids)));
}

// This node's copy may be an old one whose store is gone. And a copy that its node still confirms is not given up while
// the remaining one is in doubt. The confirmation starts the rebuild of that one.
Task<std::map<ObjectId, NodeId>> CopyRepairer::ConfirmReplacements(const std::vector<ObjectId>& ids) {
  std::map<ObjectId, Takeover> takeovers;
  CopyTransfer::ObjectsByNode own_objects;
  CopyTransfer::ObjectsByNode remaining_objects;
  for (const ObjectId& id : ids) {
    const auto takeover = takeovers_.find(id);
    if (takeover == takeovers_.end() || takeover->second.replaced_node == 0 || NeedsRebuild(id)) continue;
    const auto& [replaced_node, object, retires_imports] = takeovers.insert(*takeover).first->second;
    own_objects[node_].push_back(object);
    for (const pb::ArchiveLocation& location : object.locations()) {
      if (location.node() != replaced_node && Contains(router_.GetMap().archive_nodes(), location.node()))
        remaining_objects[location.node()].push_back(object);
    }
  }
  std::set<ObjectId> deferred_ids = co_await transfer_.FindUnconfirmedCopies(std::move(own_objects));
  std::set<ObjectId> doubtful_ids = co_await transfer_.FindUnconfirmedCopies(std::move(remaining_objects));
  CopyTransfer::ObjectsByNode replaced_objects;
  for (const ObjectId& id : doubtful_ids)
    replaced_objects[takeovers.at(id).replaced_node].push_back(takeovers.at(id).object);
  for (const ObjectId& id : co_await transfer_.FindUnconfirmedCopies(std::move(replaced_objects)))
    doubtful_ids.erase(id);
  deferred_ids.merge(doubtful_ids);
  std::map<ObjectId, NodeId> replacements;
  for (const auto& [id, takeover] : takeovers) {
    if (!deferred_ids.contains(id)) replacements[id] = takeover.replaced_node;
  }
  co_return replacements;
}

// Reports the locations of those of `ids` that are intact, and queues the others again.
Task<> CopyRepairer::FinishRepairs(std::vector<ObjectId> ids) {
  const std::map<ObjectId, NodeId> replacements = co_await ConfirmReplacements(ids);
  std::vector<MovedCopy> moved_copies;
  for (const ObjectId& id : ids) {
    const bool is_deferred = takeovers_.contains(id) && takeovers_.at(id).replaced_node != 0 &&
                             !replacements.contains(id) && store_.GetCatalog().FindCopy(id);
    if ((NeedsRebuild(id) || is_deferred) && !IsTakenOverElsewhere(id)) {
      // Those whose source is down must leave capacity for the others.
      if (queue_.GetSize() < kMaxQueuedRepairs / 2) {
        queue_.Schedule(id, GetNow() + kRepairRetryDelay);
      } else {
        DropRepair(id);
      }
      continue;
    }
    objects_.erase(id);
    takeovers_.erase(id);
    moved_copies.push_back({id, replacements.contains(id) ? replacements.at(id) : 0});
  }
  co_await transfer_.ReportLocations(std::move(moved_copies));
}

}  // namespace firn
