#include "meta/coordinator/file_status.h"

#include "meta/batch_size.h"
#include "meta/state/partitions.h"
#include "meta/state/pins.h"
#include "meta/state/policy_index.h"

namespace firn::meta::hsm {
namespace {

constexpr size_t kActionsPerPage = 256;
constexpr size_t kSearchedActionsPerPage = 4096;

ErrorCode GetLastFailure(const pb::Inode& inode) {
  const pb::ActionFailure& none = pb::ActionFailure::default_instance();
  const pb::ActionFailure& restore = inode.attributes().is_released() ? inode.hsm().restore_failure() : none;
  const pb::ActionFailure& archive = inode.hsm().archive_failure();
  return restore.action_id() > archive.action_id() ? restore.error() : archive.error();
}

void DescribeAction(const pb::Action& action, uint64_t now_ms, pb::HsmFileStatus& status) {
  status.set_action(GetCurrentKind(action));
  status.set_error(action.last_error());
  status.set_uid(action.restore_id() != 0 ? action.restore_uid() : action.archive_uid());
  status.set_age_ms(now_ms - std::min(now_ms, action.request_time_ms()));
  status.set_size(action.size());
  status.set_attempt(action.attempt());
  status.set_mover(action.mover());
  *status.mutable_locations() = action.locations();
  status.set_has_blocked_reader(action.has_blocked_reader());
  status.set_is_by_policy(action.is_by_policy() && action.restore_id() == 0);
}

pb::HsmFileStatus DescribeFile(const ShardState& state, const ActionIndex& index, Fid fid,
                               bool includes_object = false) {
  const std::optional<pb::Inode> inode = state.GetInode(fid);
  pb::HsmFileStatus status = inode ? DescribeInode(state, index, *inode) : pb::HsmFileStatus();
  status.set_fid(fid);
  if (includes_object && inode && inode->released_length() != 0) *status.mutable_object() = inode->hsm().object();
  return status;
}

}  // namespace

pb::HsmFileStatus DescribeInode(const ShardState& state, const ActionIndex& index, const pb::Inode& inode) {
  const Fid fid = inode.attributes().fid();
  pb::HsmFileStatus status;
  const uint64_t now_ms = ToEpochMilliseconds(GetWallTime());
  status.set_flags(inode.hsm_flags());
  status.set_pinned_size(GetPinnedSize(inode));
  status.set_last_use_time_s(GetLastUseSeconds(inode));
  if (GetPinEnd(inode) > now_ms) status.set_pin_end_ms(GetPinEnd(inode));
  for (const pb::Pin& pin : inode.tiering().pins()) {
    if (pin.end_ms() <= now_ms) continue;
    uint64_t& end_ms = (*status.mutable_pin_end_ms_by_uid())[pin.uid()];
    end_ms = std::max(end_ms, pin.end_ms());
  }
  status.set_error(GetLastFailure(inode));
  if (inode.attributes().action() == pb::ACTION_NONE) return status;
  DescribeAction(GetAction(state, fid).value_or(pb::Action()), now_ms, status);
  status.set_is_waiting_for_space(index.IsWaitingForSpace(fid));
  *status.mutable_name_hint() = inode.tiering().name_hint();
  return status;
}

void ReportOldestWait(const ShardState& state, const ActionIndex& index, pb::ShardStatus& status) {
  for (const bool has_blocked_reader : {false, true}) {
    const std::optional<Fid> fid = index.FindOldestAction(has_blocked_reader);
    if (!fid) continue;
    const pb::HsmFileStatus file = DescribeFile(state, index, *fid);
    if (has_blocked_reader) status.set_oldest_reader_wait_ms(file.age_ms());
    if (file.age_ms() < status.oldest_wait_ms()) continue;
    status.set_oldest_wait_ms(file.age_ms());
    *status.mutable_oldest_request() = file;
  }
}

Task<Result<pb::GetHsmStatusResponse>> GetHsmStatus(LeaderContext& context, const ActionIndex& index,
                                                    const pb::GetHsmStatusRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("fids", request.fids_size()));
  FIRN_CO_RETURN_IF_ERROR(co_await context.ConfirmLeadership());
  pb::GetHsmStatusResponse response;
  for (const Fid fid : request.fids())
    *response.add_files() = DescribeFile(context.GetState(), index, fid, request.include_objects());
  co_return response;
}

Task<Result<pb::ListActionsResponse>> ListActions(LeaderContext& context, const ActionIndex& index,
                                                  const pb::ListActionsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await context.ConfirmLeadership());
  const ShardState& state = context.GetState();
  pb::ListActionsResponse response;
  std::optional<pb::QueueCursor> cursor = request.after();
  for (const Fid fid : index.ListActions(request.section(), cursor, kActionsPerPage, kSearchedActionsPerPage)) {
    pb::HsmFile& hint = *(*response.add_files() = DescribeFile(state, index, fid)).mutable_name_hint();
    const Fid owner = hint.parent() == 0 ? 0 : FindLocalOwner(state, hint.parent(), hint.name());
    const bool is_current =
        owner != 0 && state.GetEntry(owner, hint.name()).value_or(pb::DirectoryEntry()).fid() == fid;
    hint.set_fid(is_current ? fid : 0);
  }
  if (cursor) *response.mutable_cursor() = *cursor;
  co_return response;
}

}  // namespace firn::meta::hsm
