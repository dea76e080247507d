#pragma once

#include <list>
#include <memory>
#include <optional>

#include "client/file_context.h"

namespace firn {

// The uncommitted writes of one client to one file. Writes are packed into chunks in arrival order, whatever their
// offsets. Chunks are stored in parallel, and batches of them are committed in order. Data stays in memory until its
// commit, because a fenced chunk must be stored again. The batch of a small file needs no chunk: its commit carries the
// data.
class FileWriter {
 public:
  FileWriter(FileContext& context, Fid fid) : context_(context), fid_(fid), name_hint_(context.names.Find(fid)) {}
  ~FileWriter();

  // The name under which the file was opened.
  const pb::HsmFile& GetNameHint() const { return name_hint_; }

  // Records how fragmented the layout already is.
  void ObserveLayout(const pb::Layout& layout);

  // `response` is a pb::GetInodeResponse or a pb::MutateResponse about this file.
  void ObserveQuota(const auto& response) {
    GetHandles().SetQuotaSizeLimit(fid_, response.has_quota_size_limit() ? response.quota_size_limit() : UINT64_MAX);
  }
  // Whether a write would take the file beyond the size that its quotas allowed at the last open or commit.
  bool MayExceedQuota(std::optional<uint64_t> offset, uint64_t length) const {
    return offset.value_or(std::max(known_size_, GetUncommittedEnd())) + length > GetHandles().GetQuotaSizeLimit(fid_);
  }

  // Appends if `offset` is unset. Copies `data` before it first suspends, then waits for buffer space.
  Task<Status> Write(const pb::Credentials& writer, std::optional<uint64_t> offset, std::string_view data,
                     const WriteOptions& options);

  // Waits until all earlier writes are committed or have failed; GetErrorSince tells which. Fails only with TIMED_OUT,
  // and the commits then go on. It first lets an incomplete append finish.
  Task<Status> Flush(TimePoint deadline);

  // As Flush, and applies `change` in the same log entry as the last writes. Returns nothing if `change` was not
  // applied and has to be sent by itself: it sets more than times, those writes are on their way already, or it was
  // refused.
  Task<std::optional<Result<pb::Attributes>>> FlushAndSetTimes(const pb::Credentials& caller,
                                                               const pb::SetAttributes& change, TimePoint deadline);

  // A failure discards all uncommitted data. Each handle remembers the count up to which it has reported failures.
  uint64_t GetErrorCount() const { return error_count_; }
  Status GetErrorSince(uint64_t error_count) const { return error_count < error_count_ ? last_error_ : Status(); }

  // Commits fail with LOCK_LOST in any session but `session_id`, unless that is 0.
  void SetLockSession(uint64_t session_id) { lock_session_id_ = session_id; }

  bool IsClean() const { return batches_.empty(); }
  bool HasUncommittedData(uint64_t offset, uint64_t length) const;
  // The size that the file has at least, once all writes are committed; 0 if there are none.
  uint64_t GetUncommittedEnd() const { return IsClean() ? 0 : uncommitted_end_; }
  // The size after all writes, unless another client has changed it since the last response.
  uint64_t GetExpectedSize() const { return std::max(known_size_, GetUncommittedEnd()); }
  void ApplyUncommittedWrites(pb::Attributes& attributes);

 private:
  struct Range {
    uint64_t offset = 0;  // In an append batch, relative to the file's size at the commit.
    uint64_t length = 0;
  };
  struct Chunk {
    std::shared_ptr<std::string> data = std::make_shared<std::string>();  // Constant once the chunk is sealed.
    std::vector<Range> ranges;  // The destinations of consecutive parts of `data`.
    std::optional<Result<ChunkId>> id;
    bool is_sealed = false;
  };
  struct TimeChange {
    pb::SetAttributes change;
    pb::Credentials caller;
    std::optional<Result<pb::Attributes>> result;  // TIMED_OUT while it may be applied.
  };
  // The content of one CommitWrite.
  struct Batch {
    uint64_t sequence = 0;
    bool is_append = false;
    bool is_sealed = false;
    bool is_inline = false;
    std::weak_ptr<TimeChange> time_change;  // Expires when its caller stops waiting.
    uint64_t byte_count = 0;
    uint64_t end = 0;  // Of its ranges.
    size_t range_count = 0;
    WallTime write_time = 0;  // Of its last write.
    TimePoint seal_time;
    std::vector<Range> unwritten_ranges;  // As in CommitWrite.
    std::list<Chunk> chunks;
    TaskScope stores;
  };

  HandleTable& GetHandles() const { return context_.sessions.GetSession(fid_).GetHandles(); }
  Batch& GetOpenBatch(bool is_append);
  void AddData(Batch& batch, uint64_t offset, std::string_view data);
  void SealChunk(Batch& batch);
  bool CanStoreInline(const Batch& batch) const;
  void SealBatch();
  void PopBatch();

  Task<> CommitBatches();
  Task<Status> CommitBatch(Batch& batch);
  Task<Result<pb::MutateResponse>> SendCommit(const Batch& batch, pb::Mutation mutation);
  // Fails with TIMED_OUT unless the file still has `data_version`, which proves that no commit has been applied since.
  Task<Status> CheckUnchanged(uint64_t data_version);
  Task<> StoreChunk(Chunk& chunk);
  Result<pb::Mutation> BuildCommit(const Batch& batch) const;
  void RecordCommit(const Batch& batch, const pb::Attributes& attributes);
  void RecordCommittedState(const pb::Attributes& attributes);

  static constexpr uint64_t kMaxBufferedBytes = 64 * kMiB;

  FileContext& context_;
  const Fid fid_;
  const pb::HsmFile name_hint_;
  pb::Credentials writer_;  // Root only if no other user has uncommitted writes, whose commit removes privilege bits.
  uint64_t lock_session_id_ = 0;
  ByteBudget file_budget_{kMaxBufferedBytes};

  std::list<Batch> batches_;  // Only the last may be open.
  uint64_t last_sequence_ = 0;
  bool has_incomplete_append_ = false;
  bool is_flush_waiting_ = false;  // For the end of that append.
  uint64_t known_size_ = 0;        // At known_data_version_.
  uint64_t known_data_version_ = 0;
  uint64_t uncommitted_end_ = 0;
  WallTime min_write_time_ = 0;
  pb::Attributes last_commit_;
  size_t fragment_count_ = 0;

  Status last_error_;
  uint64_t error_count_ = 0;
  Notifier sealed_;
  Notifier committed_;
  TaskScope tasks_;
};

}  // namespace firn
