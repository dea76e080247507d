#include "backup/reconcile.h"

#include "archive/archive_methods.h"
#include "common/retry_delays.h"
#include "meta/recovery/methods.h"

namespace firn::backup {
namespace {

constexpr int kPurgedFidsPerRequest = 1024;

Task<Status> VerifyRange(Context& context, ShardId shard, pb::VerifyFilesRequest request, Report& report) {
  while (true) {
    const Result<pb::VerifyFilesResponse> response = co_await context.CallShard(shard, methods::kVerifyFiles, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    context.AddProgress(response->scanned_count());
    report.AddDeletedFiles(response->deleted_file_count());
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

Task<Status> VerifyPurgedImports(Context& context, ShardId shard, NodeId node, Report& report) {
  CatalogCursor cursor(context, node, shard, /*lists_tombstones=*/true);
  for (pb::VerifyFilesRequest request;; cursor.Advance()) {
    const Result<const pb::ListCopiesResponse::Copy*> tombstone = co_await cursor.Peek();
    FIRN_CO_RETURN_IF_ERROR(tombstone);
    if (*tombstone == nullptr) co_return co_await VerifyRange(context, shard, request, report);
    if ((*tombstone)->id().action_id() == 0) request.add_purged_fids((*tombstone)->id().fid());
    if (request.purged_fids_size() == kPurgedFidsPerRequest)
      FIRN_CO_RETURN_IF_ERROR(co_await VerifyRange(context, shard, std::exchange(request, {}), report));
  }
}

// The objects come first: a file that has lost chunks falls back on its object.
Task<Status> VerifyShard(Context& context, ShardId shard, Report& report) {
  for (const NodeId node : GetArchiveSources(*context.GetMap()))
    FIRN_CO_RETURN_IF_ERROR(co_await VerifyPurgedImports(context, shard, node, report));
  pb::VerifyFilesRequest request;
  request.set_objects_after_fid(0);
  FIRN_CO_RETURN_IF_ERROR(co_await VerifyRange(context, shard, request, report));
  request.set_deleted_objects_after_fid(0);
  FIRN_CO_RETURN_IF_ERROR(co_await VerifyRange(context, shard, request, report));
  request.mutable_chunks_after();
  co_return co_await VerifyRange(context, shard, request, report);
}

}  // namespace

Task<Status> VerifyFiles(Context& context, uint64_t inode_count, Report& report) {
  context.BeginStep("verifying the files' content", inode_count);
  return context.RunForEachShard([&context, &report](ShardId shard) { return VerifyShard(context, shard, report); });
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

Task<Result<pb::RecoveryResult>> ReconcileShard(Context& context, ShardId shard,
                                                pb::RecoveryCommand::Reconcile command) {
  pb::RecoveryCommand request;
  *request.mutable_reconcile() = std::move(command);
  Result<pb::RecoveryResult> result = co_await context.CallShard(shard, methods::kRecover, request);
  if (!result.ok() || result->state().phase() == pb::RecoveryState::RECONCILING) co_return result;
  co_return Status(pb::STALE, fmt::format("shard {} has no loaded backup to reconcile", shard));
}

}  // namespace firn::backup
