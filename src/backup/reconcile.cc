#include "backup/reconcile.h"

#include "archive/archive_methods.h"
#include "archive/undelete_marks.h"
#include "meta/recovery/methods.h"
#include "meta/state/versions.h"

namespace firn::backup {
namespace {

constexpr int kPurgedFidsPerRequest = 1024;

// Returns the number of deleted files that it has found to have a copy.
Task<Result<uint64_t>> VerifyRange(RecoveryRun& run, ShardId shard, pb::VerifyFilesRequest request) {
  Context& context = run.GetContext();
  request.set_run_id(run.GetId());
  request.set_map_version(run.GetMapVersion());
  for (uint64_t deleted_file_count = 0;;) {
    const Result<pb::VerifyFilesResponse> response = co_await context.CallShard(shard, methods::kVerifyFiles, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    context.AddProgress(response->scanned_count());
    deleted_file_count += response->deleted_file_count();
    if (!response->has_cursor()) co_return deleted_file_count;
    if (request.has_deleted_objects_after_fid()) {
      request.set_deleted_objects_after_fid(response->cursor().fid());
    } else {
      request.set_objects_after_fid(response->cursor().fid());
    }
  }
}

// Returns whether an archive node knows of an undelete that is newer than the backup.
Task<Result<bool>> RepeatUndeletes(RecoveryRun& run, ShardId shard) {
  const pb::RecoveryState state = run.GetStates().at(shard);
  bool has_marks = false;
  for (const NodeId node :
       state.is_rollback() ? std::vector<NodeId>() : GetArchiveSources(*run.GetContext().GetMap())) {
    pb::ListUndeleteMarksRequest request;
    request.set_after_fid(state.undecided_fids().empty() ? MakeFid(shard, state.backup_fid_sequence())
                                                         : state.undecided_fids(0) - 1);
    for (;; has_marks = true) {
      Result<pb::UndeleteMarks> page =
          co_await run.GetContext().CallStorageNode(node, methods::kListUndeleteMarks, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      if (page->marks().empty()) break;
      request.set_after_fid(page->marks().rbegin()->fid());
      pb::RecoveryCommand::Reconcile command;
      for (pb::UndeleteMark& mark : *page->mutable_marks()) {
        if (meta::IsNewerThanBackup(state, mark.fid())) *command.add_undeletes() = std::move(mark);
      }
      FIRN_CO_RETURN_IF_ERROR(co_await run.Reconcile(shard, std::move(command)));
    }
  }
  co_return has_marks;
}

// An undelete is repeated only once its object is known to exist.
Task<Status> VerifyDeletedFiles(RecoveryRun& run, ShardId shard) {
  pb::VerifyFilesRequest request;
  request.set_deleted_objects_after_fid(0);
  Result<uint64_t> file_count = co_await VerifyRange(run, shard, request);
  FIRN_CO_RETURN_IF_ERROR(file_count);
  const Result<bool> has_marks = co_await RepeatUndeletes(run, shard);
  FIRN_CO_RETURN_IF_ERROR(has_marks);
  if (*has_marks) file_count = co_await VerifyRange(run, shard, request);
  FIRN_CO_RETURN_IF_ERROR(file_count);
  run.GetTotals().set_deleted_file_count(run.GetTotals().deleted_file_count() + *file_count);
  co_return Status();
}

Task<Status> VerifyPurgedImports(RecoveryRun& run, ShardId shard, NodeId node) {
  CatalogCursor cursor(run.GetContext(), node, shard, /*lists_tombstones=*/true);
  for (pb::VerifyFilesRequest request;; cursor.Advance()) {
    const Result<const pb::ListCopiesResponse::Copy*> tombstone = co_await cursor.Peek();
    FIRN_CO_RETURN_IF_ERROR(tombstone);
    if (*tombstone == nullptr) co_return (co_await VerifyRange(run, shard, request)).status();
    if ((*tombstone)->id().action_id() == 0) request.add_purged_fids((*tombstone)->id().fid());
    if (request.purged_fids_size() == kPurgedFidsPerRequest)
      FIRN_CO_RETURN_IF_ERROR(co_await VerifyRange(run, shard, std::exchange(request, {})));
  }
}

// The objects come first: a file that has lost chunks falls back on its object.
Task<Status> VerifyShard(RecoveryRun& run, ShardId shard) {
  for (const NodeId node : GetArchiveSources(*run.GetContext().GetMap()))
    FIRN_CO_RETURN_IF_ERROR(co_await VerifyPurgedImports(run, shard, node));
  FIRN_CO_RETURN_IF_ERROR(co_await VerifyObjects(run, shard));
  FIRN_CO_RETURN_IF_ERROR(co_await VerifyDeletedFiles(run, shard));
  co_return co_await VerifyChunks(run, shard);
}

Task<Status> ScanShard(Context& context, ShardId shard,
                       const std::function<void(const pb::ScanShardResponse&)>& visit) {
  pb::ScanShardRequest request;
  request.set_is_for_recovery(true);
  do {
    const Result<pb::ScanShardResponse> page = co_await context.CallShard(shard, methods::kScanShard, request);
    FIRN_CO_RETURN_IF_ERROR(page);
    visit(*page);
    request.set_cursor(page->cursor());
  } while (!request.cursor().empty());
  co_return Status();
}

}  // namespace

Task<Status> ScanAllShards(Context& context, std::function<void(const pb::ScanShardResponse&)> visit) {
  co_return co_await context.RunForEachShard([&](ShardId shard) { return ScanShard(context, shard, visit); });
}

Task<Status> VerifyObjects(RecoveryRun& run, ShardId shard) {
  pb::VerifyFilesRequest request;
  request.set_objects_after_fid(0);
  co_return (co_await VerifyRange(run, shard, request)).status();
}

Task<Status> VerifyFiles(RecoveryRun& run, uint64_t inode_count) {
  run.GetContext().BeginStep("verifying the files' content", inode_count);
  return Context::RunForShards(run.ListUnfinishedShards(), [&run](ShardId shard) { return VerifyShard(run, shard); });
}

Task<Result<bool>> MayLackUndeleteMarks(Context& context, WallTime backup_time) {
  pb::ListUndeleteMarksRequest request;
  request.set_after_fid(MakeFid(context.GetShardCount() + 1, 0));
  for (const NodeId node : GetArchiveSources(*context.GetMap())) {
    const Result<pb::UndeleteMarks> page = co_await context.CallStorageNode(node, methods::kListUndeleteMarks, request);
    FIRN_CO_RETURN_IF_ERROR(page);
    if (page->recording_start_time() == 0 || page->recording_start_time() > backup_time) co_return true;
  }
  co_return false;
}

CatalogCursor::CatalogCursor(Context& context, NodeId node, ShardId shard, bool lists_tombstones)
    : context_(context), node_(node), shard_(shard) {
  request_.mutable_after()->set_fid(MakeFid(shard, 0));
  request_.set_lists_tombstones(lists_tombstones);
}

Task<Result<const pb::ListCopiesResponse::Copy*>> CatalogCursor::Peek() {
  while (index_ == page_.copies_size() && !page_.is_last_page()) {
    Result<pb::ListCopiesResponse> page = co_await context_.CallStorageNode(node_, methods::kListCopies, request_);
    FIRN_CO_RETURN_IF_ERROR(page);
    page_ = *std::move(page);
    index_ = 0;
    if (!page_.copies().empty()) *request_.mutable_after() = page_.copies().rbegin()->id();
  }
  const bool is_at_end = index_ == page_.copies_size() || GetShard(page_.copies(index_).id().fid()) != shard_;
  co_return is_at_end ? nullptr : &page_.copies(index_);
}

}  // namespace firn::backup
