// Finds the archive copies that are newer than the backup in the catalogs, and reads their headers from the volumes.
#include <sys/stat.h>

#include <algorithm>
#include <span>

#include "archive/imported_volume.h"
#include "archive/remote_drive.h"
#include "backup/reconcile.h"
#include "cluster/placement.h"
#include "common/checksum.h"
#include "common/generation.h"
#include "meta/recovery/methods.h"
#include "meta/state/versions.h"

namespace firn::backup {
namespace {

// About 1 GB of memory. Each such batch may mount every volume.
constexpr size_t kMaxCandidateCount = 2'000'000;
constexpr size_t kItemsPerRequest = 1024;
constexpr Duration kDriveTimeout = 10min;

using Adoption = pb::RecoveryCommand::Adoption;
using CandidatesByVolume = std::map<uint64_t, std::vector<Adoption*>>;

Task<Status> SendBatches(RecoveryRun& run, ShardId shard, std::vector<pb::RecoveryCommand::Reconcile> batches) {
  for (auto& batch : batches) FIRN_CO_RETURN_IF_ERROR(co_await run.Reconcile(shard, std::move(batch)));
  co_return Status();
}

class Adopter {
 public:
  explicit Adopter(RecoveryRun& run) : run_(run) {}

  Task<Status> CollectCandidates(ShardId shard) {
    const Fid last_backup_fid = MakeFid(shard, run_.GetStates().at(shard).backup_fid_sequence());
    std::vector<CatalogCursor> cursors;
    for (const NodeId node : GetArchiveSources(*map_)) cursors.emplace_back(context_, node, shard, false);
    std::vector<pb::ArchiveObject> objects;
    for (Fid last_imported_fid = 0;;) {
      Result<pb::ArchiveObject> object = co_await MergeNextObject(cursors);
      FIRN_CO_RETURN_IF_ERROR(object);
      if (!object->has_id()) break;
      context_.AddProgress(1);
      FIRN_CO_RETURN_IF_ERROR(co_await ExceedGeneration(shard, GetGeneration(ObjectId::FromProto(object->id()))));
      // The objects of one file stay together, so that its newest content can be chosen.
      if (objects.size() >= kItemsPerRequest && objects.back().id().fid() != object->id().fid())
        FIRN_CO_RETURN_IF_ERROR(co_await SelectCandidates(shard, std::exchange(objects, {})));
      const bool is_new_file = object->id().fid() > last_backup_fid;
      // Only a copy on one of Firn's own volumes has a header, and the imported volume may be gone then.
      if (object->id().action_id() != 0 || (is_new_file && !IsImportedVolume(object->locations(0).volume()))) {
        // An import's object sorts first. A file with a further one is reported as adopted or unreadable instead.
        if (object->id().fid() == std::exchange(last_imported_fid, 0))
          run_.GetTotals().set_imported_file_count(run_.GetTotals().imported_file_count() - 1);
        objects.push_back(*std::move(object));
      } else if (is_new_file && object->id().fid() != last_imported_fid) {
        last_imported_fid = object->id().fid();
        run_.GetTotals().set_imported_file_count(run_.GetTotals().imported_file_count() + 1);
      }
    }
    co_return co_await SelectCandidates(shard, std::move(objects));
  }

  Task<Status> AdoptCandidates() {
    for (bool has_moved = true; has_moved;) {
      for (int index = 0; std::cmp_less(index, kArchiveCopyCount); ++index)
        FIRN_CO_RETURN_IF_ERROR(co_await ReadHeaders(index));
      const Result<bool> refreshed = co_await RefreshLocations();
      FIRN_CO_RETURN_IF_ERROR(refreshed);
      has_moved = *refreshed;
    }
    for (Adoption& candidate : candidates_) {
      // Version 0.2.0 gave the copies of imports empty headers. An import is never sparse, so its content is usable.
      if (candidate.has_copy_descriptor() || candidate.object().id().action_id() != 0) continue;
      *candidate.mutable_copy_descriptor()->mutable_id() = candidate.object().id();
      candidate.mutable_copy_descriptor()->set_mode(S_IFREG | S_IRUSR);
    }
    AdoptionBatches commands;
    for (auto begin = candidates_.begin(); begin != candidates_.end();) {
      const Fid fid = begin->object().id().fid();
      const auto end = std::find_if(begin, candidates_.end(),
                                    [fid](const Adoption& other) { return other.object().id().fid() != fid; });
      const std::vector<Adoption*> chosen = ChooseNewest(GetShard(fid), {std::exchange(begin, end), end});
      for (Adoption* candidate : chosen) {
        AddMissingLocation(*candidate->mutable_object());
        candidate->set_is_only_candidate(
            chosen.size() == 1 &&
            meta::GetDivergedGeneration(run_.GetStates().at(GetShard(fid)), candidate->copy_descriptor()) != 0);
        auto& batches = (candidate->is_only_candidate() ? deferred_adoptions_ : commands)[GetShard(fid)];
        if (batches.empty() || std::cmp_equal(batches.back().adoptions_size(), kItemsPerRequest))
          batches.emplace_back();
        *batches.back().add_adoptions() = std::move(*candidate);
      }
    }
    candidates_.clear();
    co_return co_await context_.RunForEachShard(
        [&](ShardId shard) { return SendBatches(run_, shard, std::move(commands[shard])); });
  }

  AdoptionBatches TakeDeferredAdoptions() { return std::move(deferred_adoptions_); }

 private:
  // A node whose catalog was rebuilt has no position, and so has not reported the generation of its copies.
  Task<Status> ExceedGeneration(ShardId shard, uint32_t stored_generation) {
    if (stored_generation < run_.GetStates().at(shard).generation()) co_return Status();
    pb::RecoveryCommand::Reconcile command;
    command.set_stored_generation(stored_generation);
    co_return (co_await run_.Reconcile(shard, std::move(command))).status();
  }

  // The candidate with the newest content of each diverged generation, from the latest on, and then that of the
  // backup's own history. A later copy can have earlier content, if it was archived after the restore of an earlier
  // backup.
  std::vector<Adoption*> ChooseNewest(ShardId shard, std::span<Adoption> file_candidates) {
    std::map<uint32_t, Adoption*, std::greater<>> newest_by_generation;
    for (auto candidate = file_candidates.rbegin(); candidate != file_candidates.rend(); ++candidate) {
      if (!candidate->has_copy_descriptor()) {
        if (!newest_by_generation.empty()) continue;
        run_.GetReport().AddUnreadableObject(candidate->object());
        run_.GetTotals().set_unreadable_object_count(run_.GetTotals().unreadable_object_count() + 1);
        continue;
      }
      const pb::CopyDescriptor& descriptor = candidate->copy_descriptor();
      Adoption*& newest = newest_by_generation[meta::GetDivergedGeneration(run_.GetStates().at(shard), descriptor)];
      if (newest == nullptr || (meta::HasOrderedVersion(newest->copy_descriptor()) &&
                                meta::GetStoredVersion(descriptor.data_version()) >
                                    meta::GetStoredVersion(newest->copy_descriptor().data_version()))) {
        newest = &*candidate;
      }
    }
    std::vector<Adoption*> chosen;
    chosen.reserve(newest_by_generation.size());
    for (const auto& [generation, candidate] : newest_by_generation) chosen.push_back(candidate);
    return chosen;
  }

  // The object with the lowest id in any of the catalogs, with its own and intact copies first. It has no id at the
  // end.
  Task<Result<pb::ArchiveObject>> MergeNextObject(std::vector<CatalogCursor>& cursors) const {
    std::vector<std::pair<const pb::ListCopiesResponse::Copy*, CatalogCursor*>> heads;
    for (CatalogCursor& cursor : cursors) {
      const Result<const pb::ListCopiesResponse::Copy*> copy = co_await cursor.Peek();
      FIRN_CO_RETURN_IF_ERROR(copy);
      if (*copy != nullptr) heads.emplace_back(*copy, &cursor);
    }
    std::ranges::sort(heads, {}, [](const auto& head) {
      const pb::ArchiveLocation& location = head.first->location();
      return std::tuple(ObjectId::FromProto(head.first->id()), IsImportedVolume(location.volume()),
                        head.first->is_bad(), location.node());
    });
    pb::ArchiveObject object;
    const auto is_in_first_domain = [&](const pb::ArchiveLocation& location) {
      return CountDomainConflicts(*map_, location.node(), {object.locations(0).node()}) != 0;
    };
    for (const auto& [copy, cursor] : heads) {
      if (!object.has_id()) {
        *object.mutable_id() = copy->id();
        object.set_size(copy->size());
        object.set_checksum(copy->checksum());
      }
      if (ObjectId::FromProto(copy->id()) != ObjectId::FromProto(object.id())) break;
      if (copy->checksum() == kUnknownChecksum) object.set_is_checksum_computed(true);
      if (std::cmp_less(object.locations_size(), kArchiveCopyCount)) {
        *object.add_locations() = copy->location();
      } else if (is_in_first_domain(object.locations(1)) && !is_in_first_domain(copy->location()) && !copy->is_bad() &&
                 !IsImportedVolume(copy->location().volume())) {
        *object.mutable_locations(1) = copy->location();
      }
      cursor->Advance();
    }
    co_return object;
  }

  Task<Status> SelectCandidates(ShardId shard, std::vector<pb::ArchiveObject> objects) {
    pb::SelectObjectsRequest request;
    for (const pb::ArchiveObject& object : objects) *request.add_objects() = object.id();
    const Result<pb::SelectObjectsResponse> response =
        co_await context_.CallShard(shard, methods::kSelectObjects, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    for (int index = 0; index < response->is_newer_size(); ++index) {
      if (response->is_newer(index)) *candidates_.emplace_back().mutable_object() = std::move(objects.at(index));
    }
    co_return candidates_.size() < kMaxCandidateCount ? Status() : co_await AdoptCandidates();
  }

  // A repack may have moved the copies whose headers were not found. Returns whether it has.
  Task<Result<bool>> RefreshLocations() {
    const std::unique_ptr<ArchiveClient> archive = ArchiveClient::Create(context_.GetNetwork(), context_.GetConfig());
    bool has_moved = false;
    for (Adoption& candidate : candidates_) {
      if (candidate.has_copy_descriptor()) continue;
      for (pb::ArchiveLocation& location : *candidate.mutable_object()->mutable_locations()) {
        const auto results = co_await archive->ConfirmCopies(location.node(), {candidate.object()}, kRequestTimeout);
        FIRN_CO_RETURN_IF_ERROR(results);
        const pb::CopyResult& copy = results->at(0);
        if (copy.code() == pb::UNAVAILABLE)
          co_return Status(pb::UNAVAILABLE,
                           fmt::format("archive node {} cannot read volume {}", location.node(), location.volume()));
        if (copy.code() != pb::OK || copy.location().volume() == location.volume()) continue;
        location = copy.location();
        has_moved = true;
      }
    }
    co_return has_moved;
  }

  // Tries the copy `location_index` of each candidate that has no descriptor yet, a volume at a time on each drive.
  Task<Status> ReadHeaders(int location_index) {
    std::map<NodeId, CandidatesByVolume> volumes;
    for (Adoption& candidate : candidates_) {
      if (candidate.has_copy_descriptor() || location_index >= candidate.object().locations_size()) continue;
      const pb::ArchiveLocation& location = candidate.object().locations(location_index);
      if (!IsImportedVolume(location.volume())) volumes[location.node()][location.volume()].push_back(&candidate);
    }
    std::vector<Task<Status>> drives;
    for (auto& [node, node_volumes] : volumes) {
      for (size_t index = 0; index < std::max<size_t>(1, GetDriveCount(context_.GetConfig(), node)); ++index)
        drives.push_back(ReadVolumes(node, node_volumes, location_index));
    }
    for (const Status& status : co_await WhenAll(std::move(drives))) FIRN_CO_RETURN_IF_ERROR(status);
    co_return Status();
  }

  // Several tasks share `volumes`, each with one drive.
  Task<Status> ReadVolumes(NodeId node, CandidatesByVolume& volumes, int location_index) {
    while (!volumes.empty()) {
      auto volume = volumes.extract(volumes.begin());
      FIRN_CO_RETURN_IF_ERROR(co_await ReadVolume(node, volume.key(), std::move(volume.mapped()), location_index));
    }
    co_return Status();
  }

  Task<Status> ReadVolume(NodeId node, uint64_t volume, std::vector<Adoption*> candidates, int location_index) {
    const auto get_offset = [=](const Adoption* candidate) {
      return candidate->object().locations(location_index).offset();
    };
    std::ranges::sort(candidates, {}, get_offset);
    pb::AcquireDriveRequest acquisition;
    acquisition.set_volume(volume);
    acquisition.set_reads_only_headers(true);
    const Result<std::unique_ptr<RemoteDrive>> drive = co_await RemoteDrive::Acquire(
        context_.GetNetwork(), context_.GetConfig(), node, acquisition, GetNow() + kDriveTimeout);
    if (drive.code() == pb::NOT_FOUND) co_return Status();
    FIRN_CO_RETURN_IF_ERROR(drive);
    for (size_t begin = 0; begin < candidates.size(); begin += kItemsPerRequest) {
      const auto batch = std::span(candidates).subspan(begin, std::min(kItemsPerRequest, candidates.size() - begin));
      pb::ReadCopiesRequest request;
      for (const Adoption* candidate : batch) {
        pb::ReadCopiesRequest::Range& range = *request.add_ranges();
        *range.mutable_id() = candidate->object().id();
        range.set_copy_offset(get_offset(candidate));
      }
      Result<pb::ReadCopiesResponse> response = co_await (*drive)->Call(methods::kReadCopies, std::move(request), 0);
      FIRN_CO_RETURN_IF_ERROR(response);
      for (auto candidate = batch.begin(); pb::ReadCopiesResponse::Range & range : *response->mutable_ranges()) {
        // A copy that was rebuilt without a readable header has no mode, owner or sparse map.
        if (range.copy().mode() != 0 &&
            ObjectId::FromProto(range.copy().id()) == ObjectId::FromProto((*candidate)->object().id()))
          *(*candidate)->mutable_copy_descriptor() = std::move(*range.mutable_copy());
        ++candidate;
      }
      context_.AddProgress(0);
    }
    co_return Status();
  }

  // An archive node rebuilds a copy that an inode names and that it lacks, whatever the volume and the offset are.
  void AddMissingLocation(pb::ArchiveObject& object) const {
    const NodeId holder = object.locations(0).node();
    std::vector<NodeId> nodes(map_->archive_nodes().begin(), map_->archive_nodes().end());
    std::erase(nodes, holder);
    if (std::cmp_greater_equal(object.locations_size(), kArchiveCopyCount) || nodes.empty()) return;
    pb::ArchiveLocation location = object.locations(0);
    location.set_node(ChooseAcrossDomains(*map_, std::move(nodes), kArchiveCopyCount, {holder}).back());
    *object.add_locations() = location;
  }

  RecoveryRun& run_;
  Context& context_ = run_.GetContext();
  const SharedMap map_ = context_.GetMap();
  std::vector<Adoption> candidates_;  // In id order.
  AdoptionBatches deferred_adoptions_;
};

}  // namespace

Task<Result<AdoptionBatches>> AdoptCopies(RecoveryRun& run) {
  run.GetContext().BeginStep("adopting newer archive copies", 0);
  Adopter adopter(run);
  for (const ShardId shard : run.ListUnfinishedShards())
    FIRN_CO_RETURN_IF_ERROR(co_await adopter.CollectCandidates(shard));
  FIRN_CO_RETURN_IF_ERROR(co_await adopter.AdoptCandidates());
  co_return adopter.TakeDeferredAdoptions();
}

Task<Status> AdoptDeferredCopies(RecoveryRun& run, AdoptionBatches adoptions) {
  for (auto& [shard, batches] : adoptions) {
    FIRN_CO_RETURN_IF_ERROR(co_await SendBatches(run, shard, std::move(batches)));
    FIRN_CO_RETURN_IF_ERROR(co_await VerifyObjects(run, shard));
  }
  co_return Status();
}

}  // namespace firn::backup
