#include "client/file_registration.h"

#include "client/client_file.h"
#include "common/handle_uses.h"

namespace firn {
namespace {

constexpr Duration kRecallPreparationTimeout = kRequestTimeout / 2;

}  // namespace

std::optional<pb::Attributes> FileRegistration::FindCachedOpen(const Caller& caller, uint32_t access_bits) {
  Session& session = file_.session;
  if (!session.GetHandles().IsRegistered(file_.fid)) return std::nullopt;
  if (!session.GetHandles().IsUseRegistered(file_.fid, GetHandleUse(access_bits))) return std::nullopt;
  if ((access_bits & kWriteAccess) != 0 && session.GetHandles().GetWriteMode(file_.fid) != pb::WRITE_EXCLUSIVE)
    return std::nullopt;
  // The shard announces sizes only to the sessions that it knows as readers, and to those whose mode it has recalled.
  if (access_bits != kWriteAccess && session.GetHandles().GetWriteMode(file_.fid) == pb::WRITE_SHARED)
    return std::nullopt;
  std::optional<InodeInfo> inode = session.GetCache().FindInode(file_.fid);
  // Other files may have used the quota since its limit was received.
  if ((access_bits & kWriteAccess) != 0 && session.GetHandles().GetQuotaSizeLimit(file_.fid) != UINT64_MAX)
    return std::nullopt;
  if (!inode || !caller.HasAccess(inode->attributes, access_bits)) return std::nullopt;
  return std::move(inode->attributes);
}

Task<Result<pb::Attributes>> FileRegistration::Register(const Caller& caller, uint32_t access_bits,
                                                        pb::WriteMode write_mode, TimePoint deadline,
                                                        bool records_access) {
  Session& session = file_.session;
  pb::GetInodeRequest request;
  // A writer's first commit would revoke these.
  const bool is_writer = write_mode != pb::WRITE_NONE;
  request.mutable_session()->set_requested_lease_bits(is_writer ? 0 : kAttributeLeases | pb::LEASE_LAYOUT);
  request.set_fid(file_.fid);
  if (access_bits != 0 || !is_writer) request.set_layout_offset(0);
  request.set_write_mode(write_mode);
  request.set_access_bits(access_bits);
  request.set_records_access(records_access);
  context_.sessions.PrepareCredentials(caller, file_.fid, access_bits);
  while (true) {
    request.set_handle_sequence(session.GetHandles().BeginRegistration(file_.fid));
    if (is_writer) write_mode_sequence_ = request.handle_sequence();
    request.set_has_late_writes(session.GetHandles().HasLateWrites(file_.fid));
    const TimePoint request_time = GetNow();
    auto response = co_await context_.sessions.Read(caller, file_.fid, methods::kGetInode, request, deadline);
    FIRN_CO_RETURN_IF_ERROR(response);
    if (!session.IsCurrentTerm(response->term())) continue;
    session.GetHandles().ConfirmRegistration(file_.fid);
    if (write_mode_sequence_ == request.handle_sequence()) AcceptWriteMode(response->write_mode(), request_time);
    if (is_writer) {
      session.GetHandles().RecordGrant(file_.fid, {session.GetId(), response->term()});
      has_uncommitted_writer_ = response->has_uncommitted_writer();
      file_.writer.ObserveLayout(response->layout());
    }
    file_.writer.ObserveQuota(*response);
    has_buffered_attributes_ = response->has_buffered_attributes();
    co_return std::move(*response->mutable_attributes());
  }
}

Task<> FileRegistration::AdoptCreate(const Caller& caller, const pb::MutateResponse& response, uint64_t sequence,
                                     TimePoint request_time, TimePoint deadline) {
  SessionHandles& handles = file_.session.GetHandles();
  file_.writer.ObserveQuota(response);
  handles.Adopt(file_.fid, sequence);
  handles.RecordGrant(file_.fid, {file_.session.GetId(), response.term()});
  if (file_.session.IsCurrentTerm(response.term())) {
    handles.ConfirmRegistration(file_.fid);
    if (write_mode_sequence_ != 0) co_return;
    // In a contended directory. The mode counts as outdated, so the first write waits for a grant of WRITE_EXCLUSIVE.
    if (response.write_mode() == pb::WRITE_SOLE) renewal_time_ = request_time = {};
    AcceptWriteMode(std::max(response.write_mode(), pb::WRITE_SHARED), request_time);
  } else {
    // The file exists whatever this gives. If it fails, the next attach registers the handle.
    std::ignore = co_await Register(caller, /*access_bits=*/0, pb::WRITE_EXCLUSIVE, deadline);
  }
}

pb::WriteMode FileRegistration::GetWriteMode() {
  if (is_recalled_) return pb::WRITE_SHARED;
  // The other clients may have closed the file, or a recall may have timed out without reaching this client.
  if (GetNow() >= renewal_time_) tasks_.Spawn(RequestWriteMode(file_.shared_from_this(), pb::WRITE_EXCLUSIVE));
  return unknown_change_time_ ? pb::WRITE_SHARED : file_.session.GetHandles().GetWriteMode(file_.fid);
}

// The shard would take the change for another client's, and refuse the writes that were buffered without knowing it.
void FileRegistration::RecordFailedChange(const Status& error) {
  if (error.code() == pb::TIMED_OUT) unknown_change_time_ = GetNow();
}

bool FileRegistration::MayHaveOtherWriter() const {
  return is_recalled_ || file_.session.GetHandles().GetWriteMode(file_.fid) < pb::WRITE_SOLE;
}

bool FileRegistration::MayHaveRemoteBuffer() const {
  if (file_.session.GetHandles().GetWriteMode(file_.fid) != pb::WRITE_NONE) return has_uncommitted_writer_;
  return !file_.session.GetCache().FindInode(file_.fid);
}

// An outage must not slow down every write.
bool FileRegistration::IsWriteModeOutdated() {
  return GetWriteMode() >= pb::WRITE_SOLE && GetNow() < renewal_deadline_ &&
         (file_.session.GetHandles().HasWriteModeExpired(file_.fid) || file_.session.IsPollOverdue());
}

Task<> FileRegistration::WaitForWriteMode() {
  const std::shared_ptr<ClientFile> file = file_.shared_from_this();
  if (IsWriteModeOutdated()) co_await renewed_.Wait(renewal_deadline_);
}

// An attach must reassert the higher mode until the buffer is committed.
void FileRegistration::AcceptWriteMode(pb::WriteMode write_mode, TimePoint request_time) {
  SessionHandles& handles = file_.session.GetHandles();
  if (write_mode < handles.GetWriteMode(file_.fid)) return StartRecall();
  handles.SetWriteMode(file_.fid, write_mode, request_time);
}

void FileRegistration::DelayRecall(const Caller& caller) {
  if (!is_recall_delayed_) min_recall_time_ = std::max(min_recall_time_, GetNow() + caller.recall_delay);
}

// The shard repeats its query for as long as it waits.
void FileRegistration::HandleQuery() {
  if (is_recalled_) return ReportBuffer();
  // The response that has granted a mode may be lost.
  if (file_.session.GetHandles().GetWriteMode(file_.fid) == pb::WRITE_NONE && write_mode_sequence_ == 0) return;
  is_recall_delayed_ = GetNow() < min_recall_time_;
  if (is_recall_delayed_) return;
  StartRecall();
  ReportBuffer();
}

void FileRegistration::ReportBuffer() const {
  std::optional<pb::BufferReport> report = file_.writer.BuildReport();
  if (!report || !is_recalled_) return;
  report->set_sequence(file_.session.GetHandles().GetSequence(file_.fid));
  file_.session.ReportBuffer(std::move(*report));
}

void FileRegistration::StartRecall() {
  if (!std::exchange(is_recalled_, true)) tasks_.Spawn(ShareWrites(file_.shared_from_this()));
}

// The shard grants WRITE_SOLE if it has recalled the mode only for a reader.
Task<> FileRegistration::ShareWrites(std::shared_ptr<ClientFile> file) {
  const bool is_prepared =
      !context_.prepare_recall || co_await context_.prepare_recall(file_.fid, GetNow() + kRecallPreparationTimeout);
  file_.session.GetHandles().SetHasLateWrites(file_.fid, !is_prepared);
  std::ignore = co_await file_.writer.FlushReturnedWrites(kNoDeadline);
  file_.session.GetHandles().SetWriteMode(file_.fid, pb::WRITE_SHARED);
  co_await RequestWriteMode(file, pb::WRITE_SOLE);
  is_recalled_ = false;
  if (is_prepared) co_return;
  if (context_.prepare_recall) co_await context_.prepare_recall(file_.fid, kNoDeadline);
  std::ignore = co_await file_.writer.FlushReturnedWrites(kNoDeadline);
  file_.session.GetHandles().SetHasLateWrites(file_.fid, false);
  if (!is_recalled_) co_await RequestWriteMode(file, pb::WRITE_EXCLUSIVE);
}

Task<> FileRegistration::RequestWriteMode(std::shared_ptr<ClientFile> /*file*/, pb::WriteMode write_mode) {
  if (IsUpgradePending()) file_.session.RecordWritableFile(file_.fid);
  renewal_time_ = kNoDeadline;
  const TimePoint request_time = GetNow();
  renewal_deadline_ = request_time + kRenewalInterval;
  Result<pb::Attributes> attributes =
      co_await Register(Caller(), /*access_bits=*/0, write_mode, request_time + kRequestTimeout);
  if (attributes.ok()) file_.writer.ApplyUncommittedWrites(*attributes);
  if (attributes.ok() && unknown_change_time_ < request_time) unknown_change_time_.reset();
  renewal_time_ = GetNow() + kRenewalInterval;
  renewal_deadline_ = {};
  renewed_.NotifyAll();
}

}  // namespace firn
