#include "meta/server/deletion_service.h"

#include <sys/stat.h>

#include <algorithm>
#include <limits>
#include <span>

#include <spdlog/spdlog.h>

#include "cluster/cluster_map.h"
#include "common/sparse_map.h"
#include "meta/batch_size.h"
#include "meta/coordinator/execute.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/records.h"
#include "meta/state/class_state.h"
#include "meta/state/deletions.h"
#include "meta/state/history.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

constexpr Duration kTrimInterval = 1s;
constexpr Duration kConfirmTimeout = 2s;
constexpr Duration kSpaceCheckInterval = 100ms;

// With fewer records, it is not they that fill the disks.
constexpr uint64_t kMinRecordCountForGaps = 10'000;

// For each shard. The purge records bound the number of archived files.
constexpr uint64_t kMaxStructureRecordCount = 8'000'000;
constexpr uint64_t kMaxOtherFileRecordCount = 4'000'000;
constexpr uint64_t kMaxRecentEmptyFileRecordCount = 1'000'000;
// The part of those limits that a user's queue keeps, whatever other users do.
constexpr uint64_t kGuaranteedShareDivisor = 8;
constexpr size_t kUserQueuesPerEntry = 4;
constexpr Duration kPageInterval = 1ms;

// A page blocks the shard for about a millisecond.
constexpr int kRecordsPerPage = 512;
constexpr int kMaxGenerationCount = 100;
constexpr int kMaxScannedGenerationCount = 10'000;  // In a search for one FID.

// Builds one response. A page ends only between two names.
class PageBuilder {
 public:
  PageBuilder(const ShardState& state, const pb::ListDeletedRequest& request) : state_(state), request_(request) {}

  DeletionPage BuildPage() {
    const Fid parent = request_.parent();
    AddGap();
    if (request_.names().empty()) {
      ScanRange(MakeKeyAfterDeletions(parent, request_.after_name()), GetPrefixEnd(MakeKey(Table::kDeletion, parent)));
    }
    for (const std::string& name : request_.names()) {
      if (name <= request_.after_name() || !response_.last_name().empty()) continue;
      ScanRange(MakeKey(Table::kDeletion, parent, name, uint8_t{0}), MakeKeyAfterDeletions(parent, name));
    }
    return {std::move(response_), std::move(unverified_objects_)};
  }

 private:
  void AddGap() {
    const auto record = state_.GetRecord<pb::DeletionRecord>(MakeGapKey(request_.parent()));
    if (!record || HasExpired(state_, record->purge_clock_ns())) return;
    pb::DeletedName& gap = *response_.mutable_gap();
    gap.mutable_id()->set_parent(request_.parent());
    gap.set_kind(record->kind());
    gap.set_time(record->time());
    gap.set_name_sequence(record->name_sequence());
  }

  void ScanRange(std::string begin, const std::string& end) {
    const int generation_limit = request_.fid() == 0 ? kMaxGenerationCount : kMaxScannedGenerationCount;
    while (!begin.empty() && begin < end) {
      state_.Scan(std::exchange(begin, {}), end, [&](std::string_view key, std::string_view value) {
        pb::DeletionId id = DecodeDeletionKey(key);
        if (id.name() != name_) {
          if (record_count_ >= kRecordsPerPage) {
            response_.set_last_name(name_);
            return false;
          }
          name_ = id.name();
          generation_count_ = 0;
        }
        ++record_count_;
        AddName(std::move(id), key, ParseStored<pb::DeletionRecord>(value));
        if (++generation_count_ == generation_limit) begin = MakeKeyAfterDeletions(request_.parent(), name_);
        return begin.empty();
      });
    }
  }

  void AddName(pb::DeletionId id, std::string_view key, pb::DeletionRecord record) {
    id.set_fid(record.inode().attributes().fid());
    if (request_.fid() != 0 && request_.fid() != id.fid()) return;
    pb::DeletedName name;
    *name.mutable_id() = std::move(id);
    name.set_time(record.time());
    name.set_name_sequence(record.name_sequence());
    name.set_kind(record.kind());
    if (record.is_recovered()) name.set_successor(record.successor());
    std::optional<DeletedFile> file = FindDeletedFile(state_, std::string(key), std::move(record));
    if (!file) return;
    name.set_recovered_size(file->record.inode().attributes().size());
    if (file->NeedsObject() && name.successor() == 0) {
      // A restore of a backup drops the objects that no archive node has.
      std::optional<pb::ArchiveObject> object =
          hsm::FindDeletedObject(state_, hsm::GetObject(file->record.inode()).id());
      if (!object) return;
      name.set_recovered_size(GetFileSize(*object));
      if (GetEntryGeneration(name.id().sequence()) < state_.header().history().position().generation()) {
        unverified_objects_.emplace(response_.names_size(), *std::move(object));
      }
    }
    name.set_allocated_attributes(file->record.mutable_inode()->release_attributes());
    if (S_ISDIR(name.attributes().mode())) {
      if (!registry_) registry_ = ReadClassRegistry(state_);
      name.mutable_attributes()->set_former_class(GetDirectoryClass(*registry_, name.attributes()));
    }
    name.set_content(file->content);
    name.set_is_owner_only(file->is_owner_only);
    name.set_min_entry_count(file->record.inode().deletion_count());
    *response_.add_names() = std::move(name);
  }

  const ShardState& state_;
  const pb::ListDeletedRequest& request_;
  pb::ListDeletedResponse response_;
  std::map<int, pb::ArchiveObject> unverified_objects_;
  std::optional<pb::ClassRegistry> registry_;
  std::string name_;
  int record_count_ = 0;
  int generation_count_ = 0;
};

}  // namespace

DeletionService::DeletionService(LeaderCore& core, UndeleteMarker& marker)
    : core_(core), marker_(marker), archive_(ArchiveClient::Create(core.GetNetwork(), core.GetConfig())) {
  tasks_.Spawn(TrimQueues());
  tasks_.Spawn(TrimUserQueues());
  tasks_.Spawn(FollowDiskSpace());
}

Task<Result<pb::ListDeletedResponse>> DeletionService::ListDeleted(const CallContext& /*context*/,
                                                                   const pb::ListDeletedRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("names", request.names_size()));
  const auto is_removal = [parent = request.parent()](const pb::Step& step) {
    return GetRemovedDirectory(step.change_links()) == parent && !step.change_links().old_name().empty();
  };
  FIRN_CO_RETURN_IF_ERROR(co_await WaitForEarlierSteps(is_removal));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  DeletionPage page = PageBuilder(core_.GetState(), request).BuildPage();
  if (!page.unverified_objects.empty()) FIRN_CO_RETURN_IF_ERROR(co_await DropPurgedNames(page));
  co_return std::move(page.response);
}

Task<Status> DeletionService::DropPurgedNames(DeletionPage& page) {
  Status status;
  for (const NodeId node : GetArchiveSources(core_.GetRouter().GetMap())) {
    std::vector<pb::ArchiveObject> objects;
    objects.reserve(page.unverified_objects.size());
    for (const auto& [index, object] : page.unverified_objects) objects.push_back(object);
    const auto results = co_await archive_->ConfirmCopies(node, std::move(objects), kConfirmTimeout);
    if (!results.ok()) {
      status = {pb::UNAVAILABLE, fmt::format("archive node {} does not answer: {}", node, results.status().ToString())};
      continue;
    }
    auto object = page.unverified_objects.begin();
    for (const pb::CopyResult& result : *results) {
      if (result.code() == pb::UNAVAILABLE)
        status = {pb::UNAVAILABLE, fmt::format("archive node {} cannot read a volume", node)};
      object = result.code() == pb::OK ? page.unverified_objects.erase(object) : std::next(object);
    }
    if (page.unverified_objects.empty()) co_return Status();
  }
  FIRN_CO_RETURN_IF_ERROR(status);
  for (auto object = page.unverified_objects.rbegin(); object != page.unverified_objects.rend(); ++object) {
    page.response.mutable_names()->DeleteSubrange(object->first, 1);
  }
  co_return Status();
}

Task<Result<pb::Empty>> DeletionService::FlushUndeleteMarks(const CallContext& /*context*/,
                                                            const pb::Empty& /*request*/) {
  const auto is_undelete = [](const pb::Step& step) { return step.create_inode().has_undelete_source(); };
  FIRN_CO_RETURN_IF_ERROR(co_await WaitForEarlierSteps(is_undelete));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  if (!co_await marker_.FlushMarks())
    co_return Status(pb::NOT_ARCHIVED, "no archive node has stored the undelete marks");
  co_return pb::Empty();
}

// A cross-shard change is acknowledged before this shard commits its intent. This waits as any read of it does.
Task<Status> DeletionService::WaitForEarlierSteps(Function<bool(const pb::Step&)> is_awaited) {
  std::vector<uint64_t> indexes;
  for (const auto& [index, intent] : core_.GetIntents().GetIntents()) {
    if (std::ranges::any_of(intent.steps(), std::ref(is_awaited))) indexes.push_back(index);
  }
  const TimePoint deadline = GetNow() + kRequestTimeout;
  for (const uint64_t index : indexes) {
    FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitForIntent(index, deadline, /*has_waited=*/false));
  }
  co_return Status();
}

// Until purge_delay has passed, a removal's records take more space than it frees. On a disk that they have filled,
// not even their expiry could be logged.
Task<> DeletionService::FollowDiskSpace() {
  while (true) {
    co_await Sleep(kSpaceCheckInterval);
    const pb::ShardHeader& header = core_.GetState().header();
    const uint64_t record_count = CountAllPositions(core_.GetState());
    // Skipping goes on until creates are accepted again, so that it does not follow each compaction.
    const bool skips_records =
        core_.IsShortOfSpace() &&
        (header.skips_deletion_records() || (core_.IsReserveExhausted() && record_count >= kMinRecordCountForGaps));
    if (skips_records == header.skips_deletion_records()) continue;
    pb::HsmCommand command;
    command.mutable_trim_deletions()->set_skips_deletion_records(skips_records);
    if (!(co_await hsm::ExecuteCommand(core_, command)).ok()) continue;
    spdlog::warn("shard {}: {}", core_.GetShardId(),
                 skips_records
                     ? "the metadata disks are nearly full, so some files that are deleted now cannot be undeleted"
                     : "deletions are recorded again");
  }
}

Task<> DeletionService::TrimQueues() {
  pb::HsmCommand command;
  // In the order of DeletionQueue.
  for (const uint64_t limit : {std::numeric_limits<uint64_t>::max(), kMaxStructureRecordCount, kMaxOtherFileRecordCount,
                               kMaxRecentEmptyFileRecordCount, std::numeric_limits<uint64_t>::max()}) {
    command.mutable_trim_deletions()->add_queue_limits(limit);
  }
  while (true) {
    co_await Sleep(kTrimInterval);
    std::ignore = co_await RepeatTrim(command);
  }
}

Task<> DeletionService::TrimUserQueues() {
  const auto make_shared_limit = [](uint64_t count) { return UserQueueLimit{count, count / kGuaranteedShareDivisor}; };
  // The records of archived files need those of their directories, so these never make room for another user's.
  const UserQueueLimits limits = {
      {DeletionQueue::kStructure, {kMaxStructureRecordCount, kMaxStructureRecordCount}},
      {DeletionQueue::kFormerNames, make_shared_limit(kMaxStructureRecordCount)},
      {DeletionQueue::kOtherFiles, make_shared_limit(kMaxOtherFileRecordCount)},
      {DeletionQueue::kRecentEmptyFiles, make_shared_limit(kMaxRecentEmptyFileRecordCount)}};
  for (uint64_t trimmed_clock_ns = 0;;) {
    co_await Sleep(kTrimInterval);
    const uint64_t clock_ns = core_.GetState().header().expiry_clock_ns();
    if (clock_ns == trimmed_clock_ns && !ExceedsTotal(core_.GetState(), limits)) continue;
    UserQueues queues;
    while (ReadUserQueues(core_.GetState(), queues)) co_await Sleep(kPageInterval);
    const std::vector<pb::TrimDeletionsCommand::UserQueue> trims = PlanUserTrims(core_.GetState(), queues, limits);
    Status status;
    for (size_t begin = 0; begin < trims.size() && status.ok(); begin += kUserQueuesPerEntry) {
      const auto batch = std::span(trims).subspan(begin, std::min(kUserQueuesPerEntry, trims.size() - begin));
      pb::HsmCommand command;
      command.mutable_trim_deletions()->mutable_user_queues()->Add(batch.begin(), batch.end());
      status = co_await RepeatTrim(std::move(command));
    }
    if (status.ok()) trimmed_clock_ns = clock_ns;
  }
}

Task<Status> DeletionService::RepeatTrim(pb::HsmCommand command) {
  while (CanTrimDeletions(core_.GetState(), command.trim_deletions()))
    FIRN_CO_RETURN_IF_ERROR(co_await hsm::ExecuteCommand(core_, command));
  co_return Status();
}

}  // namespace firn::meta
