#include "meta/state/deletion_queues.h"

#include <algorithm>
#include <numeric>

#include "proto/undelete.pb.h"

namespace firn::meta {
namespace {

// Keeps the apply time for one queue below a millisecond.
constexpr size_t kMaxTrimCount = 256;
constexpr size_t kQueuesPerPage = 512;

// A larger record takes several positions of its queue, so that the queue's limit also bounds its bytes.
constexpr size_t kBytesPerQueuePosition = 1024;

bool IsUserQueue(std::string_view id) { return id.size() > 1; }
int GetKindIndex(std::string_view id) { return id[IsUserQueue(id) ? 1 : 0]; }
uint64_t GetLength(const pb::DeletionQueue& queue) { return queue.end() - queue.begin(); }

std::string MakeItemKey(std::string_view queue_id, uint64_t position) {
  return MakeKey(Table::kDeletionQueue, queue_id, position);
}

pb::DeletionQueue ReadQueue(const ShardState& state, const std::string& id) {
  if (IsUserQueue(id)) return state.GetRecord<pb::DeletionQueue>(id).value_or(pb::DeletionQueue());
  const auto& queues = state.header().deletion_queues();
  return GetKindIndex(id) < queues.size() ? queues[GetKindIndex(id)] : pb::DeletionQueue();
}

void StoreQueue(ShardState& state, const std::string& id, uint64_t previous_length, const pb::DeletionQueue& queue) {
  pb::ShardHeader& header = state.mutable_uncounted_header();
  const int index = GetKindIndex(id);
  if (!IsUserQueue(id)) {
    while (header.deletion_queues_size() <= index) header.add_deletion_queues();
    *header.mutable_deletion_queues(index) = queue;
    return;
  }
  while (header.user_deletion_counts_size() <= index) header.add_user_deletion_counts(0);
  header.set_user_deletion_counts(index, header.user_deletion_counts(index) + GetLength(queue) - previous_length);
  GetLength(queue) != 0 ? state.Put(id, queue.SerializeAsString()) : state.Delete(id);
}

// For a `key` that has left its queue. A gap that has grown since it was queued is queued again.
void ExpireRecord(ShardState& state, const std::string& queue_id, std::string key) {
  const bool is_gap = queue_id == MakeQueueId(DeletionQueue::kGaps);
  const auto gap = is_gap ? state.GetRecord<pb::DeletionRecord>(key) : std::nullopt;
  if (!gap || HasExpired(state, gap->purge_clock_ns())) return state.Delete(std::move(key));
  PutExpiringRecord(state, queue_id, std::move(key), gap->SerializeAsString());
}

// Whether the first item of a queue with `length` positions is to be removed.
bool IsDue(const ShardState& state, uint64_t purge_clock_ns, uint64_t length, uint64_t limit) {
  return length > limit || HasExpired(state, purge_clock_ns);
}

uint64_t GetPurgeClock(std::string_view item) { return ConsumeBigEndian<uint64_t>(item); }

// The id and the limit of each queue of `command`.
std::vector<std::pair<std::string, uint64_t>> ListTrims(const ShardState& state,
                                                        const pb::TrimDeletionsCommand& command) {
  std::vector<std::pair<std::string, uint64_t>> trims;
  for (int index = 0; index < std::min(state.header().deletion_queues_size(), command.queue_limits_size()); ++index)
    trims.emplace_back(MakeQueueId(static_cast<DeletionQueue>(index)), command.queue_limits(index));
  for (const auto& queue : command.user_queues()) trims.emplace_back(queue.id(), queue.limit());
  return trims;
}

void TrimQueue(ShardState& state, const std::string& id, uint64_t limit) {
  pb::DeletionQueue queue = ReadQueue(state, id);
  const uint64_t length = GetLength(queue);
  if (length == 0) return;
  std::vector<std::pair<std::string, std::string>> keys;  // Of each item, and of its record.
  const uint64_t begin = queue.begin();
  queue.set_begin(queue.end());
  // One scan costs less than a read for each item.
  state.Scan(MakeItemKey(id, begin), MakeItemKey(id, queue.end()), [&](std::string_view key, std::string_view item) {
    std::string_view position_bytes = key.substr(key.size() - sizeof(uint64_t));
    const auto position = ConsumeBigEndian<uint64_t>(position_bytes);
    if (keys.size() == kMaxTrimCount || !IsDue(state, GetPurgeClock(item), queue.end() - position, limit)) {
      queue.set_begin(position);
      if (IsUserQueue(id)) queue.set_first_purge_clock_ns(GetPurgeClock(item));
      return false;
    }
    keys.emplace_back(key, item.substr(sizeof(uint64_t)));
    return true;
  });
  StoreQueue(state, id, length, queue);
  for (auto& [item_key, record_key] : keys) {
    state.Delete(std::move(item_key));
    ExpireRecord(state, id, std::move(record_key));
  }
}

// The highest common length at which queues with `lengths` fit into `total_count`.
uint64_t ComputeFairLength(std::vector<uint64_t> lengths, uint64_t total_count) {
  std::ranges::sort(lengths);
  for (size_t index = 0; index < lengths.size(); ++index) {
    const uint64_t share = total_count / (lengths.size() - index);
    if (lengths[index] > share) return share;
    total_count -= lengths[index];
  }
  return UINT64_MAX;
}

}  // namespace

std::string MakeQueueId(DeletionQueue kind) { return {static_cast<char>(kind)}; }

std::string MakeQueueId(DeletionQueue kind, uint32_t caller_uid, uint32_t owner_uid) {
  return MakeKey(Table::kUserQueue, static_cast<uint8_t>(kind), caller_uid, owner_uid);
}

void PutExpiringRecord(ShardState& state, const std::string& queue_id, std::string key, std::string value) {
  pb::DeletionQueue queue = ReadQueue(state, queue_id);
  const uint64_t length = GetLength(queue);
  if (length == 0 && IsUserQueue(queue_id)) queue.set_first_purge_clock_ns(state.header().purge_clock_ns());
  std::string item;
  item.reserve(sizeof(uint64_t) + key.size());
  AppendBigEndian(item, state.header().purge_clock_ns());
  state.Put(MakeItemKey(queue_id, queue.end()), std::move(item.append(key)));
  const bool counts_bytes = state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3;
  queue.set_end(queue.end() + 1 + (counts_bytes ? value.size() / kBytesPerQueuePosition : 0));
  StoreQueue(state, queue_id, length, queue);
  state.Put(std::move(key), std::move(value));
}

uint64_t CountPositions(const ShardState& state, const std::string& queue_id) {
  return GetLength(ReadQueue(state, queue_id));
}

uint64_t CountAllPositions(const ShardState& state) {
  const auto& user_counts = state.header().user_deletion_counts();
  uint64_t count = std::reduce(user_counts.begin(), user_counts.end());
  for (const pb::DeletionQueue& queue : state.header().deletion_queues()) count += GetLength(queue);
  return count;
}

bool ExceedsTotal(const ShardState& state, const UserQueueLimits& limits) {
  const auto& counts = state.header().user_deletion_counts();
  return std::ranges::any_of(limits, [&](const auto& limit) {
    const int index = static_cast<int>(limit.first);
    return index < counts.size() && counts[index] > limit.second.total_count;
  });
}

bool ReadUserQueues(const ShardState& state, UserQueues& queues) {
  const size_t max_count = queues.size() + kQueuesPerPage;
  const std::string prefix = MakeKey(Table::kUserQueue);
  state.Scan(queues.empty() ? prefix : queues.back().first + '\0', GetPrefixEnd(prefix),
             [&](std::string_view key, std::string_view value) {
               queues.emplace_back(key, ParseStored<pb::DeletionQueue>(value));
               return queues.size() < max_count;
             });
  return queues.size() == max_count;
}

std::vector<pb::TrimDeletionsCommand::UserQueue> PlanUserTrims(const ShardState& state, const UserQueues& queues,
                                                               const UserQueueLimits& limits) {
  std::map<int, std::vector<uint64_t>> lengths;
  for (const auto& [id, queue] : queues) lengths[GetKindIndex(id)].push_back(GetLength(queue));
  std::map<int, uint64_t> max_lengths;
  for (const auto& [kind, limit] : limits) {
    const int index = static_cast<int>(kind);
    max_lengths[index] = std::max(limit.guaranteed_count, ComputeFairLength(lengths[index], limit.total_count));
  }
  std::vector<pb::TrimDeletionsCommand::UserQueue> trims;
  for (const auto& [id, queue] : queues) {
    const uint64_t limit = max_lengths.try_emplace(GetKindIndex(id), UINT64_MAX).first->second;
    if (!IsDue(state, queue.first_purge_clock_ns(), GetLength(queue), limit)) continue;
    trims.emplace_back().set_id(id);
    trims.back().set_limit(limit);
  }
  return trims;
}

// Uses no scan, which would make the store's write buffer order the whole table.
bool CanTrimDeletions(const ShardState& state, const pb::TrimDeletionsCommand& command) {
  return std::ranges::any_of(ListTrims(state, command), [&](const auto& trim) {
    const pb::DeletionQueue queue = ReadQueue(state, trim.first);
    const std::optional<std::string> item = state.Get(MakeItemKey(trim.first, queue.begin()));
    return item && IsDue(state, GetPurgeClock(*item), GetLength(queue), trim.second);
  });
}

void TrimDeletions(ShardState& state, const pb::TrimDeletionsCommand& command) {
  if (command.has_skips_deletion_records())
    state.mutable_uncounted_header().set_skips_deletion_records(command.skips_deletion_records());
  for (const auto& [id, limit] : ListTrims(state, command)) TrimQueue(state, id, limit);
}

}  // namespace firn::meta
