#include "client/compactor.h"

#include <spdlog/spdlog.h>

#include "common/extents.h"
#include "common/lease_terms.h"
#include "common/reclamation.h"
#include "data/chunk_reclaimer.h"

namespace firn {
namespace {

constexpr size_t kMaxQueueLength = 4096;
constexpr Duration kStartDelay = 1s;
constexpr int kMaxFailureCount = 30;
// The client that has the claim may have finished before this one's writes, so one refusal does not end a job.
constexpr int kMaxRefusalCount = 3;

// The longest prefix of `extents` that spans at most one chunk's size, and at least one extent.
std::span<const pb::Extent> GetGroup(std::span<const pb::Extent> extents) {
  size_t count = 1;
  while (count < extents.size() && GetEnd(extents[count]) - extents.front().offset() <= kMaxCopySize) ++count;
  return extents.first(count);
}

// Gaps stay gaps, because they may stand for released data. So only adjacent extents merge.
bool IsWorthRewriting(std::span<const pb::Extent> group) {
  size_t merged_count = 1;
  for (size_t index = 1; index < group.size(); ++index)
    merged_count += group[index].offset() != GetEnd(group[index - 1]);
  return group.size() >= Compactor::kMinExtentCount && merged_count <= group.size() / 2;
}

}  // namespace

class Compactor::FileAccess final : public LayoutAccess {
 public:
  FileAccess(Compactor& compactor, Fid fid, const pb::Credentials& writer)
      : compactor_(compactor), fid_(fid), caller_(writer) {}

  Task<Result<pb::GetInodeResponse>> FetchPage(uint64_t offset) override {
    pb::GetInodeRequest request;
    request.set_fid(fid_);
    request.set_layout_offset(offset);
    request.set_is_compaction(true);
    co_return co_await compactor_.sessions_.GetSession(fid_).Read(methods::kGetInode, request,
                                                                  GetNow() + kRequestTimeout);
  }

  Task<Result<ChunkId>> StoreChunk(CopyChunk chunk) override {
    if (!placement_version_) placement_version_ = compactor_.uploader_.GetPlacementVersion();
    return compactor_.uploader_.Store(fid_, std::make_shared<std::string>(std::move(chunk.bytes)), chunk.nonce);
  }

  Task<Status> Commit(pb::CommitWrite commit) override {
    const bool is_reclamation = commit.has_relocation();
    commit.set_fid(fid_);
    commit.set_placement_version(std::exchange(placement_version_, std::nullopt).value_or(0));
    pb::Mutation mutation;
    *mutation.mutable_commit_write() = std::move(commit);
    const auto response =
        co_await compactor_.sessions_.Mutate(caller_, std::move(mutation), GetNow() + kRequestTimeout);
    if (response.ok() && !is_reclamation) compactor_.ObserveChange(response->attributes(), caller_.GetCredentials());
    co_return response.status();
  }

 private:
  Compactor& compactor_;
  const Fid fid_;
  const Caller caller_;
  std::optional<uint64_t> placement_version_;  // At the first chunk of the next commit.
};

void Compactor::Schedule(const pb::Attributes& attributes, const pb::Credentials& writer) {
  if (queue_.size() >= kMaxQueueLength) return;
  Job& job = QueueJob(attributes.fid(), writer);
  job.is_fragmented = true;
  job.data_version = attributes.data_version();
}

// The queue has no limit for these, since nothing else would free the space.
void Compactor::ObserveChange(const pb::Attributes& attributes, const pb::Credentials& writer) {
  if (NeedsReclamation(attributes)) QueueJob(attributes.fid(), writer).has_replaced_bytes = true;
  if (const auto job = queue_.find(attributes.fid()); job != queue_.end()) {
    job->second.data_version = attributes.data_version();
    job->second.refusal_count = 0;
  }
}

Compactor::Job& Compactor::QueueJob(Fid fid, const pb::Credentials& writer) {
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(Run());
  Job& job = queue_[fid];
  job.writer = writer;
  return job;
}

void Compactor::RequeueJob(Fid fid, Job job) {
  Job& queued = QueueJob(fid, job.writer);
  job.data_version = std::max(job.data_version, queued.data_version);
  job.is_fragmented |= queued.is_fragmented;
  job.has_replaced_bytes |= queued.has_replaced_bytes;
  queued = std::move(job);
}

// A file that is queued again waits for all the others.
Task<> Compactor::Run() {
  do {
    co_await Sleep(kStartDelay);
    for (auto& [fid, job] : std::exchange(queue_, {})) co_await RunJob(fid, std::move(job));
  } while (!queue_.empty());
}

Task<> Compactor::RunJob(Fid fid, Job job) {
  if (GetNow() < job.start_time) co_return RequeueJob(fid, std::move(job));
  FileAccess file(*this, fid, job.writer);
  Status status;
  if (job.is_fragmented) {
    status = co_await CompactFile(file, job);
    if (!status.ok()) spdlog::debug("compaction of FID {:#x} stopped: {}", fid, status.ToString());
    job.is_fragmented = status.code() == pb::BUSY || status.code() == pb::LAYOUT_CHANGED;
  }
  if (job.has_replaced_bytes && status.code() != pb::BUSY) {
    ChunkReclaimer reclaimer(chunks_, file);
    status = co_await reclaimer.ReclaimChunks();
    job.has_replaced_bytes = !status.ok() && status.code() != pb::STALE;
    if (job.has_replaced_bytes && ++job.failure_count == kMaxFailureCount) {
      spdlog::warn("overwritten chunks of FID {:#x} are left to a mover: {}", fid, status.ToString());
      job.has_replaced_bytes = false;
    }
  }
  if (status.code() == pb::BUSY || job.is_fragmented) {
    if (++job.refusal_count == kMaxRefusalCount) co_return;
    if (status.code() == pb::BUSY || job.refusal_count > 1) job.start_time = GetNow() + kCompactionClaimDuration;
  }
  if (job.is_fragmented || job.has_replaced_bytes) RequeueJob(fid, std::move(job));
}

Task<Status> Compactor::CompactFile(FileAccess& file, Job& job) {
  for (uint64_t offset = 0; offset < kMaxFileSize;) {
    const auto inode = co_await file.FetchPage(offset);
    FIRN_CO_RETURN_IF_ERROR(inode);
    if (inode->attributes().action() != pb::ACTION_NONE || inode->attributes().link_count() == 0) break;
    const uint64_t data_version = inode->attributes().data_version();
    if (std::exchange(job.data_version, data_version) < data_version) co_return pb::LAYOUT_CHANGED;
    std::vector extents(inode->layout().extents().begin(), inode->layout().extents().end());
    if (extents.empty()) break;
    offset = inode->layout().end();
    // A hole in released data stays as it is, like a gap.
    std::erase_if(extents, IsHoleExtent);

    pb::CommitWrite commit;
    commit.set_compacted_layout_generation(inode->attributes().layout_generation());
    for (std::span remaining(extents); !remaining.empty();) {
      const std::span<const pb::Extent> group = GetGroup(remaining);
      if (IsWorthRewriting(group)) FIRN_CO_RETURN_IF_ERROR(co_await Rewrite(file, inode->attributes(), group, commit));
      remaining = remaining.subspan(group.size());
    }
    if (!commit.extents().empty()) FIRN_CO_RETURN_IF_ERROR(co_await file.Commit(std::move(commit)));
  }
  co_return Status();
}

Task<Status> Compactor::Rewrite(FileAccess& file, const pb::Attributes& attributes, std::span<const pb::Extent> extents,
                                pb::CommitWrite& commit) {
  const uint64_t start = extents.front().offset();
  const Result<std::string> range = co_await chunks_.ReadExtents(
      {extents.begin(), extents.end()}, start, GetEnd(extents.back()) - start, GetNow() + kRequestTimeout);
  FIRN_CO_RETURN_IF_ERROR(range);

  CopyChunkBuilder builder;
  std::vector<pb::Extent> merged;
  for (const pb::Extent& extent : extents) {
    if (merged.empty() || GetEnd(merged.back()) != extent.offset()) {
      merged.emplace_back().set_offset(extent.offset());
      merged.back().set_chunk_offset(builder.GetSize());
    }
    merged.back().set_length(merged.back().length() + extent.length());
    builder.AddRange(extent.offset(), std::string_view(*range).substr(extent.offset() - start, extent.length()));
  }
  const Result<ChunkId> chunk = co_await file.StoreChunk(builder.TakeChunk(attributes));
  FIRN_CO_RETURN_IF_ERROR(chunk);
  for (pb::Extent& extent : merged) {
    *extent.mutable_chunk() = chunk->ToProto();
    *commit.add_extents() = std::move(extent);
  }
  co_return Status();
}

}  // namespace firn
