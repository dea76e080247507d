#include "meta/server/inspection_service.h"

#include "common/extents.h"
#include "meta/hsm/transitions.h"
#include "meta/state/extent_store.h"
#include "meta/state/inode_encoding.h"
#include "meta/state/layout.h"
#include "meta/state/parents.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

constexpr int kRecordsPerPage = 1024;
constexpr size_t kMaxTemplateBytesPerPage = kMiB;

void FindLayoutErrors(const ShardState& state, const pb::Inode& inode, std::vector<std::string>& errors) {
  const pb::Attributes& attributes = inode.attributes();
  uint64_t extent_count = 0;
  uint64_t resident_bytes = 0;
  uint64_t previous_end = 0;
  const auto check_extent = [&](const pb::Extent& extent) {
    if (extent.offset() < previous_end || extent.offset() + extent.length() > attributes.size()) {
      errors.push_back(fmt::format("the extent at offset {} overlaps another or exceeds the size", extent.offset()));
    }
    if (extent.has_chunk() && !state.Get(MakeKey(Table::kChunk, ChunkId::FromProto(extent.chunk())))) {
      errors.push_back(fmt::format("the extent at offset {} has no chunk record", extent.offset()));
    }
    if (extent.has_chunk() && state.header().is_inventory_indexed() &&
        !state.Get(MakeGroupChunkKey(ChunkId::FromProto(extent.chunk())))) {
      errors.push_back(
          fmt::format("the chunk at offset {} is not in the index of its placement group", extent.offset()));
    }
    const bool is_hole = IsHoleExtent(extent) && extent.offset() + extent.length() <= inode.released_length();
    if (extent.inline_data().size() != (extent.has_chunk() || is_hole ? 0 : extent.length())) {
      errors.push_back(fmt::format("the extent at offset {} has length {} and {} bytes of inline data", extent.offset(),
                                   extent.length(), extent.inline_data().size()));
    }
    previous_end = extent.offset() + extent.length();
    ++extent_count;
    if (!is_hole) resident_bytes += extent.length();
    return true;
  };
  if (inode.has_layout_cleanup()) {
    ScanExtents(state, inode, 0, kMaxOffset, check_extent);
    if (!state.Get(MakeKey(Table::kLayoutCleanup, attributes.fid()))) errors.emplace_back("its cleanup is not queued");
  } else {
    state.ScanPrefix(MakeKey(Table::kExtent, attributes.fid()), [&](std::string_view /*key*/, std::string_view value) {
      return check_extent(ParseStored<pb::Extent>(value));
    });
  }
  if (extent_count != inode.extent_count() && inode.layout_cleanup().discarded().empty()) {
    errors.push_back(fmt::format("extent_count is {}, but {} extents exist", inode.extent_count(), extent_count));
  }
  if (resident_bytes > inode.resident_bytes() || resident_bytes + GetMaxOvercount(inode) < inode.resident_bytes()) {
    errors.push_back(
        fmt::format("resident_bytes is {}, but the extents have {}", inode.resident_bytes(), resident_bytes));
  }
  if (inode.released_length() > attributes.size() || (inode.released_length() != 0 && !attributes.is_released())) {
    errors.push_back(fmt::format("released_length {} contradicts the size or is_released", inode.released_length()));
  }
}

void AddInode(const ShardState& state, Fid fid, pb::Inode inode, bool is_for_recovery,
              pb::ScanShardResponse& response) {
  inode.mutable_attributes()->set_fid(fid);
  inode.set_resident_bytes(GetResidentBytes(inode));
  std::vector<std::string> errors = hsm::FindInconsistencies(state, inode);
  FindLayoutErrors(state, inode, errors);
  if (inode.attributes().link_count() == 0 && !state.Get(MakeKey(Table::kOrphan, fid))) {
    errors.emplace_back("the link count is 0, but there is no orphan record");
  }
  pb::ScanShardResponse::Inode& record = *response.add_inodes();
  *record.mutable_attributes() = inode.attributes();
  record.set_resident_bytes(inode.resident_bytes());
  record.set_is_charged_orphan(inode.is_charged_orphan());
  record.mutable_errors()->Add(errors.begin(), errors.end());
  if (inode.attributes().has_partitions()) record.set_partition_hash(ComputePartitionHash(state, inode));
  if (!is_for_recovery) return;
  if (inode.attributes().has_partitions() && !inode.attributes().is_partition())
    record.set_partition_template(MakePartitionTemplate(inode, *state.GetDirectoryLayout(fid)).SerializeAsString());
  *record.mutable_parents() = inode.parents();
  if (inode.overflow_name_count() == 0) return;
  for (const Fid parent : ListParents(state, inode)) {
    if (std::ranges::count(inode.parents(), parent) == 0) record.add_parents(parent);
  }
}

}  // namespace

Task<Result<pb::ShardStatus>> InspectionService::GetShardStatus(const CallContext& /*context*/,
                                                                const pb::Empty& /*request*/) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::ShardStatus status;
  if (const Status history = core_.CheckHistory(); !history.ok()) {
    if (!IsHalted(core_.GetState())) co_return history;
    status.set_history_conflict(history.message());
  }
  *status.mutable_counters() = core_.GetState().header().counters();
  status.set_is_recording_parents(HasUnrecordedParents(core_.GetState()));
  const pb::ChangeLogState& log = core_.GetState().header().change_log();
  status.set_change_log_bytes(log.bytes());
  status.set_change_log_limit_bytes(log.settings().limit_bytes());
  status.set_has_change_log_gap(log.settings().is_enabled() &&
                                log.dropped_sequence() > log.settings().cleared_sequence());
  status.set_leader(core_.GetEnvironment().node);
  status.set_pending_transactions(core_.GetIntents().GetIntents().size());
  core_.GetSessions().ReportStatus(status);
  coordinator_.ReportStatus(status);
  tiering_.ReportStatus(status);
  co_return status;
}

// The cursor is the first key of the page.
Task<Result<pb::ClientList>> InspectionService::ListClients(const CallContext& /*context*/,
                                                            const pb::Empty& /*request*/) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::ClientList list;
  for (const auto& [id, session] : core_.GetStoredSessions().GetSessions()) {
    pb::ClientList::Client& client = *list.add_clients();
    client.set_id(session.record.client_id());
    client.set_name(session.record.client_name());
    const FeatureLevel successor_level = core_.GetSessions().GetSuccessorFeatureLevel(id);
    client.set_highest_feature_level(
        successor_level != 0 ? successor_level : std::max(session.record.highest_feature_level(), kFirstFeatureLevel));
  }
  std::ranges::sort(*list.mutable_clients(), {}, &pb::ClientList::Client::id);
  co_return list;
}

Task<Result<pb::ScanShardResponse>> InspectionService::ScanShard(const CallContext& /*context*/,
                                                                 const pb::ScanShardRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  if (!request.is_for_recovery()) FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());
  const ShardState& state = core_.GetState();
  const std::string begin = request.cursor().empty() ? MakeKey(Table::kInode) : request.cursor();
  const auto table = static_cast<Table>(begin.front());
  if (table != Table::kInode && table != Table::kEntry) co_return Status(pb::INVALID_ARGUMENT, "the cursor is invalid");

  pb::ScanShardResponse response;
  if (table == Table::kInode) response.set_cursor(MakeKey(Table::kEntry));
  size_t template_bytes = 0;
  state.Scan(begin, GetPrefixEnd(MakeKey(table)), [&](std::string_view key, std::string_view value) {
    if (response.inodes_size() + response.entries_size() == kRecordsPerPage ||
        template_bytes > kMaxTemplateBytesPerPage) {
      response.set_cursor(key.data(), key.size());
      return false;
    }
    if (table == Table::kInode) {
      AddInode(state, GetKeyInteger(key, 0), DecodeInode(value), request.is_for_recovery(), response);
      template_bytes += response.inodes().rbegin()->partition_template().size();
    } else {
      pb::ScanShardResponse::Entry& entry = *response.add_entries();
      entry.set_parent(GetKeyInteger(key, 0));
      *entry.mutable_entry() = ShardState::DecodeEntry(key, value);
      entry.set_is_misplaced(!CheckNameOwner(state, entry.parent(), entry.entry().name()).ok());
    }
    return true;
  });
  if (response.cursor().empty()) response.set_leaked_temporary_files(hsm::CountLeakedTemporaryFiles(state));
  co_return response;
}

Task<Result<pb::GetInodeResponse>> InspectionService::GetLayout(const CallContext& /*context*/,
                                                                const pb::GetLayoutRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  const std::optional<pb::Inode> inode = core_.GetState().GetInode(request.fid());
  if (!inode) co_return pb::STALE;
  Result<pb::Layout> layout = ReadLayout(core_.GetState(), *inode, request.offset(), kMaxBatchSize);
  FIRN_CO_RETURN_IF_ERROR(layout);
  pb::GetInodeResponse response;
  *response.mutable_attributes() = inode->attributes();
  *response.mutable_layout() = *std::move(layout);
  response.set_write_epoch(core_.GetAppliedIndex());
  co_return response;
}

}  // namespace firn::meta
