#include "sim/cluster/shard_mirror.h"

#include "common/checksum.h"
#include "proto/undelete.pb.h"
#include "raft/applied_state.h"
#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

// The batch of a log entry starts with the replica's record of its position, which ends in the index. Batches that
// install a checkpoint do not.
std::optional<uint64_t> GetAppliedIndex(const WriteBatch& batch) {
  static const WriteBatch::Operation expected = [] {
    WriteBatch example;
    raft::PutAppliedPosition(example, {});
    return example.operations.front();
  }();
  if (batch.operations.empty()) return std::nullopt;
  const WriteBatch::Operation& first = batch.operations.front();
  if (first.key != expected.key || first.value.size() != expected.value.size()) return std::nullopt;
  std::string_view index = std::string_view(first.value).substr(first.value.size() - sizeof(uint64_t));
  return ConsumeBigEndian<uint64_t>(index);
}

}  // namespace

bool ShardMirror::CheckBatch(const WriteBatch& batch) {
  const std::optional<uint64_t> index = GetAppliedIndex(batch);
  if (!index) return false;
  uint64_t hash = 0;
  for (const WriteBatch::Operation& operation : batch.operations) {
    hash = ComputeHash(operation.value, ComputeHash(operation.key, hash + static_cast<int>(operation.kind)));
  }
  if (*index <= batch_hashes_.size()) {
    if (batch_hashes_[*index - 1] != hash) ReportViolation("replicas of shard {} differ at index {}", shard_, *index);
    return false;
  }
  batch_hashes_.push_back(hash);
  if (*index != batch_hashes_.size()) ReportViolation("shard {} skipped entries before index {}", shard_, *index);
  return true;
}

void ShardMirror::Apply(const WriteBatch& batch) {
  store_.Write(batch);
  store_.MarkSynced(store_.GetBatchCount());
}

bool ShardMirror::FollowGeneration() {
  if (GetHeader().recovery().generation() == state_.header().recovery().generation()) return false;
  state_.Reload();
  return true;
}

pb::ShardHeader ShardMirror::GetHeader() const {
  return ParseStored<pb::ShardHeader>(store_.Get(meta::MakeKey(meta::Table::kHeader)).value_or(""));
}

void ShardMirror::ScanTable(meta::Table table, FunctionRef<void(std::string_view, std::string_view)> visitor) const {
  state_.ScanPrefix(meta::MakeKey(table), [visitor](std::string_view key, std::string_view value) {
    visitor(key, value);
    return true;
  });
}

size_t ShardMirror::CountRecords(meta::Table table) const {
  const std::string prefix = meta::MakeKey(table);
  const MemoryStore::Entries& entries = store_.GetEntries();
  return std::distance(entries.lower_bound(prefix), entries.lower_bound(meta::GetPrefixEnd(prefix)));
}

bool ShardMirror::HasObjectExpired(const std::string& key) const {
  const auto object = state_.GetRecord<pb::DetachedObject>(key);
  const auto header = state_.GetRecord<pb::ShardHeader>(MakeKey(meta::Table::kHeader));
  return !object || (header && object->purge_clock_ns() < header->expiry_clock_ns());
}

}  // namespace firn::sim
