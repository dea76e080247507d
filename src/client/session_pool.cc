#include "client/session_pool.h"

#include <sys/stat.h>

#include <absl/cleanup/cleanup.h>

#include "client/partition_writer.h"
#include "common/mutation_routing.h"
#include "common/transient_errors.h"

namespace firn {
namespace {

// The inode other than a directory that `mutation` removes or moves, or 0.
Fid FindRemovedFile(const pb::Mutation& mutation) {
  const pb::DirectoryEntry& entry = mutation.has_rename() ? mutation.rename().source() : mutation.remove().entry();
  return S_ISDIR(entry.type()) ? 0 : entry.fid();
}

}  // namespace

SessionPool::SessionPool(ShardRouter& router, const ClusterConfig& config, const ClientOptions& options)
    : context_{.router = router, .config = config, .options = options} {
  router.SetPositionCallback(
      [this](ShardId shard, const pb::HistoryPosition& position) { GetShardSession(shard).AddPosition(position); });
  if (options.observer != nullptr) tasks_.Spawn(ReportKnownInodes());
}

Task<> SessionPool::ReportKnownInodes() {
  while (true) {
    // A filter waits for the next poll.
    co_await Sleep(GetMaxAttributeAge(context_.config.lease_duration) + 2 * kMaxSessionPollDuration);
    absl::flat_hash_map<ShardId, FidFilter> filters;
    context_.options.observer->VisitInodes([&filters](Fid fid) { filters[GetShard(fid)].Add(fid); });
    for (auto& [shard, session] : sessions_) session.ReportKnownInodes(filters[shard]);
  }
}

void SessionPool::PrepareCredentials(const Caller& caller, Fid fid, uint32_t access_bits) {
  if (caller.HasLoadedGroups()) return;
  const pb::Attributes* permissions = GetCache(fid).FindPermissions(fid);
  if (permissions == nullptr || !caller.HasAccess(*permissions, access_bits)) caller.LoadGroups();
}

void SessionPool::RecordAddedNames(const pb::Mutation& mutation) {
  const auto record = [this](Fid parent, std::string_view name) {
    GetCache(parent).GetSubscriptions().RecordName(parent, name);
  };
  if (mutation.has_create()) record(mutation.create().parent(), mutation.create().name());
  if (mutation.has_link()) record(mutation.link().parent(), mutation.link().name());
  if (mutation.has_rename()) record(mutation.rename().target_parent(), mutation.rename().target().name());
  if (mutation.has_undelete()) record(mutation.undelete().parent(), mutation.undelete().id().name());
  for (const pb::Undelete& item : mutation.undelete_batch().items()) record(item.parent(), item.id().name());
  for (const pb::Import::File& file : mutation.import_files().files())
    record(mutation.import_files().parent(), file.name());
}

Task<Result<pb::MutateResponse>> SessionPool::Mutate(const Caller& caller, pb::Mutation mutation, TimePoint deadline) {
  Session& session = GetShardSession(GetHomeShard(mutation));
  if (const auto locked = context_.lock_session_ids.find(GetUpdatedInode(mutation));
      locked != context_.lock_session_ids.end()) {
    mutation.set_lock_session_id(locked->second);
  }
  const Fid removed_fid = FindRemovedFile(mutation);
  if (removed_fid != 0) GetCache(removed_fid).BeginRemoval(removed_fid);
  if (removed_fid != 0 && GetOptions().observer != nullptr) GetOptions().observer->RecordOwnRemoval(removed_fid);
  bool is_outcome_known = false;
  const absl::Cleanup end_removal = [&] {
    if (removed_fid == 0) return;
    GetCache(removed_fid).EndRemoval(removed_fid, is_outcome_known ? GetNow() : std::max(GetNow(), deadline));
  };
  pb::MutateRequest request;
  *request.mutable_mutation() = std::move(mutation);
  while (true) {
    *request.mutable_caller() = caller.GetLoadedCredentials();
    RecordAddedNames(request.mutation());  // No subscription can start between this and the choice of the request id.
    Result<pb::MutateResponse> response = co_await session.Mutate(request, caller.kernel_call_id, deadline);
    if (caller.LoadGroupsIfDenied(response.code())) continue;
    if (response.code() == pb::WRONG_PARTITION && !request.mutation().has_partitions())
      response = co_await MutateAllPartitions(*this, caller, request.mutation(), deadline);
    is_outcome_known = !IsTransient(response.code());
    co_return response;
  }
}

void SessionPool::SetLockSession(Fid fid, uint64_t session_id) {
  if (session_id == 0) {
    context_.lock_session_ids.erase(fid);
  } else {
    context_.lock_session_ids[fid] = session_id;
  }
}

Status SessionPool::CheckLocksAreHeld(Fid fid) {
  if (!GetSession(fid).HasLostLocks(fid)) return {};
  return {pb::LOCK_LOST,
          fmt::format("the locks on FID {:#x} ended with session {}", fid, context_.lock_session_ids.at(fid))};
}

void SessionPool::StartSessions() {
  for (ShardId shard = kFirstShard; context_.router.HasShard(shard); ++shard) StartSession(shard);
}

Task<> SessionPool::CloseSessions() {
  TaskScope closes;
  for (auto& [shard, session] : sessions_) closes.Spawn(session.Shutdown());
  co_await closes.WaitUntilAtMost(0);
}

}  // namespace firn
