#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include <spdlog/spdlog.h>

#include "common/generation.h"
#include "common/limits.h"
#include "io/task_scope.h"
#include "proto/history.pb.h"
#include "storage/record_store.h"

namespace firn {

// The chunks or copies that no shard names, although no committed record has removed them. They stay readable for
// `delay` of the node's running time, so a wall clock that is ahead cannot shorten it. `Id` is ChunkId or ObjectId.
//
// For `delay` after a restore or a rollback it also retains the earlier items that a record has removed, because the
// operator may have chosen the wrong history. `firn backup confirm` ends that early.
template <typename Id>
class Quarantine {
 public:
  // Gets expired items of one shard. It releases them, and deletes those that are still garbage.
  using ExpiryHandler = Function<Task<>(ShardId, std::vector<Id>)>;

  Quarantine(KeyValueStore& store, Duration delay, ExpiryHandler handle_expiry)
      : store_(store),
        delay_(delay),
        handle_expiry_(std::move(handle_expiry)),
        summary_(FindRecord<pb::QuarantineRecord>(store, kClockKey).value_or(pb::QuarantineRecord())),
        clock_origin_(GetNow() - Duration(summary_.clock_ns())) {
    tasks_.Spawn(RunExpiry());
  }

  uint64_t GetItemCount() const { return summary_.item_count(); }
  bool Contains(const Id& id) const { return GetItemCount() > 0 && store_.Get(MakeKey(id)).has_value(); }

  // Up to `limit` items of the shard of `after`, from the next one on.
  std::vector<Id> ListItems(const Id& after, size_t limit) const {
    std::vector<Id> ids;
    ScanAfter(store_, MakeKey(after), limit, [&](std::string_view key, std::string_view /*value*/) {
      if (const Id id = ParseKey(key); GetShard(id.fid) == GetShard(after.fid)) ids.push_back(id);
    });
    return ids;
  }

  // Starts the retention, also anew, or ends it.
  void SetRetention(bool is_retaining) {
    if (is_retaining) {
      summary_.set_retention_start_ns(GetClock().count());
    } else {
      if (!summary_.has_retention_start_ns()) return;
      summary_.clear_retention_start_ns();
      may_have_retained_items_ = true;
      retention_ended_.NotifyAll();
    }
    Commit({});
  }
  bool IsRetaining() const {
    return summary_.has_retention_start_ns() && GetClock() - Duration(summary_.retention_start_ns()) < delay_;
  }

  // Every deletion that a shard causes goes through this. `ids` are garbage of one shard, which is in `generation`.
  // Returns those that may be deleted now, and keeps the others that are stored until the retention ends.
  std::vector<Id> SelectDeletable(std::vector<Id> ids, uint32_t generation, FunctionRef<bool(const Id&)> is_stored) {
    std::set<Id> retained_ids;
    if (IsRetaining()) {
      std::erase_if(ids, [&](const Id& id) {
        if (GetGeneration(id) >= generation) return false;
        if (is_stored(id) && !Contains(id)) retained_ids.insert(id);
        return true;
      });
    }
    Insert({retained_ids.begin(), retained_ids.end()}, Duration(summary_.retention_start_ns()), kRetainedSuffix);
    Release(ids);
    return ids;
  }

  // Both take distinct ids, and skip those that need no change.
  void Add(std::vector<Id> ids) {
    std::erase_if(ids, [this](const Id& id) { return Contains(id); });
    if (ids.empty()) return;
    Insert(ids, GetClock());
    std::vector<std::string> names;
    names.reserve(ids.size());
    for (const auto& [fid, index, number] : ids) names.push_back(fmt::format("{:#x}:{}:{:#x}", fid, index, number));
    spdlog::warn("shard {} does not name {} stored items, which stay in quarantine for purge_delay: {}",
                 GetShard(ids.front().fid), ids.size(), fmt::join(names, " "));
  }

  void Release(const std::vector<Id>& ids) {
    WriteBatch batch;
    for (const Id& id : ids) {
      if (Contains(id)) batch.Delete(MakeKey(id));
    }
    if (batch.operations.empty()) return;
    summary_.set_item_count(GetItemCount() - batch.operations.size());
    Commit(std::move(batch));
  }

 private:
  static constexpr char kItemPrefix = 'q';
  static constexpr std::string_view kClockKey = "Q";
  static constexpr std::string_view kRetainedSuffix = "r";  // Follows the start time of an item that is retained.
  static constexpr Duration kMinTickInterval = 1s;
  static constexpr Duration kMaxTickInterval = 1min;

  static std::string MakeKey(const Id& id) {
    const auto& [fid, index, number] = id;
    return MakeRecordKey(kItemPrefix, fid, index, number);
  }

  static Id ParseKey(std::string_view key) {
    Id id;
    auto& [fid, index, number] = id;
    fid = ConsumeBigEndian<Fid>(key);
    index = ConsumeBigEndian<uint64_t>(key);
    number = ConsumeBigEndian<std::remove_reference_t<decltype(number)>>(key);
    return id;
  }

  Duration GetClock() const { return GetNow() - clock_origin_; }

  void Insert(const std::vector<Id>& ids, Duration start_time, std::string_view suffix = {}) {
    if (ids.empty()) return;
    std::string value;
    AppendBigEndian(value, static_cast<uint64_t>(start_time.count()));
    value += suffix;
    WriteBatch batch;
    for (const Id& id : ids) batch.Put(MakeKey(id), value);
    summary_.set_item_count(GetItemCount() + ids.size());
    Commit(std::move(batch));
  }

  void Commit(WriteBatch batch) {
    summary_.set_clock_ns(GetClock().count());
    batch.Put(std::string(kClockKey), summary_.SerializeAsString());
    store_.Write(batch);
  }

  Task<> RunExpiry() {
    for (Duration earliest_start = 0s;;) {
      co_await retention_ended_.Wait(GetNow() + std::clamp(delay_ / 8, kMinTickInterval, kMaxTickInterval));
      if (GetItemCount() == 0 && !summary_.has_retention_start_ns()) continue;
      if (!IsRetaining()) summary_.clear_retention_start_ns();
      Commit({});
      if (!IsRetaining() && (std::exchange(may_have_retained_items_, false) || GetClock() - earliest_start >= delay_))
        earliest_start = co_await ExpireItems();
    }
  }

  // Returns a lower bound of the start times of the remaining items.
  Task<Duration> ExpireItems() {
    Duration earliest_start = GetClock();
    for (std::string cursor(1, kItemPrefix);;) {
      std::map<ShardId, std::vector<Id>> expired_ids;
      size_t item_count = 0;
      ScanAfter(store_, std::string(cursor), kMaxBatchSize, [&](std::string_view key, std::string_view value) {
        const Id id = ParseKey(key);
        const Duration start_time(ConsumeBigEndian<uint64_t>(value));
        earliest_start = std::min(earliest_start, start_time);
        may_have_retained_items_ |= value == kRetainedSuffix;
        if (value == kRetainedSuffix || GetClock() - start_time >= delay_) expired_ids[GetShard(id.fid)].push_back(id);
        cursor = MakeKey(id);
        ++item_count;
      });
      if (item_count == 0 || IsRetaining()) co_return earliest_start;
      for (auto& [shard, ids] : expired_ids) co_await handle_expiry_(shard, std::move(ids));
      co_await Sleep(10ms);
    }
  }

  KeyValueStore& store_;
  const Duration delay_;
  ExpiryHandler handle_expiry_;
  pb::QuarantineRecord summary_;
  const TimePoint clock_origin_;
  bool may_have_retained_items_ = true;
  Notifier retention_ended_;
  TaskScope tasks_;
};

}  // namespace firn
