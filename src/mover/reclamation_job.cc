#include "mover/reclamation_job.h"

#include <spdlog/spdlog.h>

#include "cluster/reclamation_methods.h"
#include "data/chunk_reclaimer.h"

namespace firn::mover {
namespace {

constexpr Duration kPollInterval = 2s;

class MoverLayoutAccess final : public LayoutAccess {
 public:
  MoverLayoutAccess(ShardRouter& router, ChunkClient& chunks, Fid fid) : router_(router), chunks_(chunks), fid_(fid) {}

  Task<Result<pb::GetInodeResponse>> FetchPage(uint64_t offset) override {
    pb::GetLayoutRequest request;
    request.set_fid(fid_);
    request.set_offset(offset);
    co_return co_await router_.Call(GetShard(fid_), methods::kGetLayout, request, GetNow() + kRequestTimeout);
  }

  Task<Result<ChunkId>> StoreChunk(CopyChunk chunk) override {
    // The epoch of the page that is being copied may have been fenced by now.
    const Result<pb::GetInodeResponse> inode = co_await FetchPage(kMaxFileSize);
    FIRN_CO_RETURN_IF_ERROR(inode);
    const ChunkId id{.fid = fid_, .epoch = inode->write_epoch(), .nonce = chunk.nonce};
    placement_version_ = router_.GetMap().chunk_placement_version();
    FIRN_CO_RETURN_IF_ERROR(co_await chunks_.WriteChunk(id, std::move(chunk.bytes), GetNow() + kRequestTimeout));
    co_return id;
  }

  Task<Status> Commit(pb::CommitWrite commit) override {
    commit.set_fid(fid_);
    commit.set_placement_version(placement_version_);
    const TimePoint deadline = GetNow() + kRequestTimeout;
    co_return (co_await router_.Call(GetShard(fid_), methods::kRelocateExtents, commit, deadline)).status();
  }

 private:
  ShardRouter& router_;
  ChunkClient& chunks_;
  const Fid fid_;
  uint64_t placement_version_ = 0;  // At the latest chunk. Each commit has at most one.
};

// Returns whether the shard had a file. It offers a file again after a failure.
Task<bool> ReclaimFiles(ShardRouter& router, ChunkClient& chunks, ShardId shard) {
  const auto claim = co_await router.Call(shard, methods::kClaimReclamations, {}, GetNow() + kPollInterval);
  if (!claim.ok()) co_return false;
  for (const Fid fid : claim->fids()) {
    MoverLayoutAccess file(router, chunks, fid);
    ChunkReclaimer reclaimer(chunks, file);
    const Status status = co_await reclaimer.ReclaimChunks();
    if (status.ok() || status.code() == pb::STALE) continue;
    spdlog::warn("cannot free the overwritten chunks of FID {:#x}: {}", fid, status.ToString());
  }
  co_return !claim->fids().empty();
}

}  // namespace

Task<> RunReclamations(ShardRouter& router, ChunkClient& chunks) {
  for (bool is_idle = true;;) {
    if (std::exchange(is_idle, true)) co_await Sleep(kPollInterval);
    for (ShardId shard = kFirstShard; router.HasShard(shard); ++shard) {
      if (co_await ReclaimFiles(router, chunks, shard)) is_idle = false;
    }
  }
}

}  // namespace firn::mover
