#include "backup/reconcile.h"

#include "archive/archive_methods.h"
#include "common/retry_delays.h"
#include "meta/recovery/methods.h"

namespace firn::backup {
namespace {

constexpr int kPurgedFidsPerRequest = 1024;

Task<Status> VerifyRange(RecoveryRun& run, ShardId shard, pb::VerifyFilesRequest request) {
  Context& context = run.GetContext();
  request.set_run_id(run.GetId());
  request.set_map_version(run.GetMapVersion());
  while (true) {
    const Result<pb::VerifyFilesResponse> response = co_await context.CallShard(shard, methods::kVerifyFiles, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    context.AddProgress(response->scanned_count());
    run.GetTotals().set_deleted_file_count(run.GetTotals().deleted_file_count() + response->deleted_file_count());
    if (!response->has_cursor()) co_return Status();
    if (request.has_chunks_after()) {
      *request.mutable_chunks_after() = response->cursor();
    } else if (request.has_deleted_objects_after_fid()) {
      request.set_deleted_objects_after_fid(response->cursor().fid());
    } else {
      request.set_objects_after_fid(response->cursor().fid());
    }
  }
}

Task<Status> VerifyPurgedImports(RecoveryRun& run, ShardId shard, NodeId node) {
  CatalogCursor cursor(run.GetContext(), node, shard, /*lists_tombstones=*/true);
  for (pb::VerifyFilesRequest request;; cursor.Advance()) {
    const Result<const pb::ListCopiesResponse::Copy*> tombstone = co_await cursor.Peek();
    FIRN_CO_RETURN_IF_ERROR(tombstone);
    if (*tombstone == nullptr) co_return co_await VerifyRange(run, shard, request);
    if ((*tombstone)->id().action_id() == 0) request.add_purged_fids((*tombstone)->id().fid());
    if (request.purged_fids_size() == kPurgedFidsPerRequest)
      FIRN_CO_RETURN_IF_ERROR(co_await VerifyRange(run, shard, std::exchange(request, {})));
  }
}

// The objects come first: a file that has lost chunks falls back on its object.
Task<Status> VerifyShard(RecoveryRun& run, ShardId shard) {
  for (const NodeId node : GetArchiveSources(*run.GetContext().GetMap()))
    FIRN_CO_RETURN_IF_ERROR(co_await VerifyPurgedImports(run, shard, node));
  pb::VerifyFilesRequest request;
  request.set_objects_after_fid(0);
  FIRN_CO_RETURN_IF_ERROR(co_await VerifyRange(run, shard, request));
  request.set_deleted_objects_after_fid(0);
  FIRN_CO_RETURN_IF_ERROR(co_await VerifyRange(run, shard, request));
  request.mutable_chunks_after();
  co_return co_await VerifyRange(run, shard, request);
}

}  // namespace

Task<Status> VerifyFiles(RecoveryRun& run, uint64_t inode_count) {
  run.GetContext().BeginStep("verifying the files' content", inode_count);
  return Context::RunForShards(run.ListUnfinishedShards(), [&run](ShardId shard) { return VerifyShard(run, shard); });
}

CatalogCursor::CatalogCursor(Context& context, NodeId node, ShardId shard, bool lists_tombstones)
    : context_(context), node_(node), shard_(shard) {
  request_.mutable_after()->set_fid(MakeFid(shard, 0));
  request_.set_lists_tombstones(lists_tombstones);
}

Task<Result<const pb::ListCopiesResponse::Copy*>> CatalogCursor::Peek() {
  const TimePoint deadline = GetNow() + kRequestTimeout;
  while (index_ == page_.copies_size() && !page_.is_last_page()) {
    Result<pb::ListCopiesResponse> page =
        co_await CallNode(context_.GetNetwork(), {node_}, methods::kListCopies, request_, kRequestTimeout);
    if (!page.ok()) {
      if (GetNow() >= deadline) {
        co_return Status(pb::UNAVAILABLE,
                         fmt::format("{} does not answer: {}", FindNode(*context_.GetMap(), node_)->name(),
                                     page.status().ToString()));
      }
      co_await Sleep(kForegroundRetryDelay);
      continue;
    }
    page_ = *std::move(page);
    index_ = 0;
    if (!page_.copies().empty()) *request_.mutable_after() = page_.copies().rbegin()->id();
  }
  const bool is_at_end = index_ == page_.copies_size() || GetShard(page_.copies(index_).id().fid()) != shard_;
  co_return is_at_end ? nullptr : &page_.copies(index_);
}

}  // namespace firn::backup
