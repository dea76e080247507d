#pragma once

#include <array>
#include <bitset>
#include <map>
#include <string>
#include <vector>

#include "sim/runtime/sim_lock.h"

namespace firn::sim {

class KernelModel;

// What the file kPath may contain. It begins with blocks, whose changes do not overlap in time, but which share their
// pages. Appended records follow them.
class SharedContent {
 public:
  static constexpr const char* kPath = "a/m";
  static constexpr uint64_t kBlockSize = 512;
  static constexpr uint64_t kBlockCount = 11;
  static constexpr uint64_t kRecordSize = 64;
  static constexpr uint64_t kRecordsOffset = kBlockCount * kBlockSize;
  // Few values, so that a store often repeats a former one.
  static constexpr uint8_t kValueCount = 3;
  static constexpr std::string_view kRecordPrefix = "record";

  // The even and the odd bytes of a block. A store that changes only one of them has 256 ranges.
  using Value = std::array<uint8_t, 2>;
  using AllowedValues = std::array<std::bitset<kValueCount>, 2>;
  struct Store {
    uint64_t block = 0;
    Value value = {};
    uint64_t sequence = 0;
  };

  static std::string MakeBlock(Value value);
  static std::string MakeRecord(uint32_t stamp);

  // The caller holds this lock during each of the next calls, and from BeginWrite until EndWrite.
  SimLock& GetLock(uint64_t block) { return blocks_.at(block).lock; }
  void BeginWrite(uint64_t block, Value value);
  // The write is synced, and no earlier store may replace it.
  void EndWrite(uint64_t block, Value value);
  Store BeginStore(uint64_t block, Value value, const KernelModel* mount);
  // For the start of a read. Another caller's fsync can narrow them during the read.
  AllowedValues GetAllowedValues(uint64_t block) const { return blocks_.at(block).allowed_values; }
  static void CheckBlock(std::string_view call, uint64_t block, std::string_view data, AllowedValues allowed_values);
  // For the first fsync or close of the store's descriptor.
  void EndStore(const Store& store, int error_number);

  void BeginAppend(uint32_t stamp) { is_synced_by_stamp_[stamp] = false; }
  void EndAppend(uint32_t stamp);
  uint64_t GetSyncedRecordCount() const { return synced_record_count_; }
  // Once all calls have ended.
  void CheckContent(std::string_view content) const;

 private:
  struct Block {
    SimLock lock;
    AllowedValues allowed_values = {1, 1};
    uint64_t sequence = 0;  // Of its last change.
    // By sequence. Until it is synced, a store has no order with those of other mounts.
    std::map<uint64_t, const KernelModel*> unsynced_stores;
    bool has_unordered_store = false;  // The last change is one.
  };

  std::array<Block, kBlockCount> blocks_;
  std::map<uint32_t, bool> is_synced_by_stamp_;
  uint64_t synced_record_count_ = 0;
};

}  // namespace firn::sim
