#include "runtime/caching_store.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "common/coding.h"
#include "common/limits.h"
#include "runtime/worker_pool.h"
#include "runtime/write_buffer.h"

namespace firn {
namespace {

using Value = WriteBuffer::Value;

constexpr uint64_t kWriteBackBytes = 512 * kKiB;

// With this much buffered, the loop waits for the previous write-back.
constexpr uint64_t kMaxBufferBytes = 16 * kMiB;

// Freeing thousands of strings would stall the loop.
template <typename Object>
void DestroyOnWorker(Object object) {
  GetSharedWorkerPool().Submit([object = std::move(object)] {});
}

// Recently used keys, present or absent, in two generations. When the newer is full, the older is dropped.
class RecentKeys {
 public:
  explicit RecentKeys(uint64_t capacity_bytes) : generation_capacity_bytes_(capacity_bytes / 2) {}

  const Value* Find(std::string_view key) {
    if (const auto entry = newer_.find(ToOverlayKey(key)); entry != newer_.end()) return &entry->second;
    const auto entry = older_.find(ToOverlayKey(key));
    return entry == older_.end() ? nullptr : &Insert(key, entry->second);
  }

  // Shadows the older generation's entry, which is dropped before this one.
  const Value& Insert(std::string_view key, Value value) {
    if (newer_bytes_ >= generation_capacity_bytes_) {
      DestroyOnWorker(std::exchange(older_, std::exchange(newer_, Generation(newer_.size()))));
      newer_bytes_ = 0;
    }
    const auto [entry, is_new] = newer_.try_emplace(ToOverlayKey(key));
    newer_bytes_ +=
        WriteBuffer::GetEntryBytes(key, value) - (is_new ? 0 : WriteBuffer::GetEntryBytes(key, entry->second));
    return entry->second = std::move(value);
  }

  // For a key that may never be read: it takes no space unless it is cached already.
  void Update(std::string_view key, const Value& value) {
    const auto entry = newer_.find(ToOverlayKey(key));
    if (entry == newer_.end()) {
      older_.erase(ToOverlayKey(key));
    } else if (newer_bytes_ >= generation_capacity_bytes_) {
      Insert(key, value);
    } else {
      newer_bytes_ += WriteBuffer::GetEntryBytes(key, value) - WriteBuffer::GetEntryBytes(key, entry->second);
      entry->second = value;
    }
  }

  void Clear() { *this = RecentKeys(2 * generation_capacity_bytes_); }

 private:
  using Generation = absl::flat_hash_map<std::string, Value>;

  uint64_t generation_capacity_bytes_;
  uint64_t newer_bytes_ = 0;
  Generation newer_;
  Generation older_;
};

// Detects misses of consecutive keys that consist of a table byte and a big-endian number. Files that were created
// together have such keys, and batches, listings and creates read them in order.
class MissRuns {
 public:
  static constexpr uint64_t kReadAheadCount = 32;

  static std::string MakeKey(char table, uint64_t number) {
    std::string key(1, table);
    AppendBigEndian(key, number);
    return key;
  }

  // Returns the number of `key` if it and the following keys should be read with one scan.
  std::optional<uint64_t> RecordMiss(std::string_view key) {
    if (key.size() != 1 + sizeof(uint64_t)) return std::nullopt;
    Run& run = runs_[ConsumeBigEndian<uint8_t>(key)];
    const auto number = ConsumeBigEndian<uint64_t>(key);
    run.length = number == run.next_number ? run.length + 1 : 1;
    const bool should_scan = run.length >= kMinRunLength && number < UINT64_MAX - kReadAheadCount;
    run.next_number = number + (should_scan ? kReadAheadCount : 1);
    return should_scan ? std::optional(number) : std::nullopt;
  }

 private:
  static constexpr uint64_t kMinRunLength = 3;

  struct Run {
    uint64_t next_number = 0;
    uint64_t length = 0;
  };

  std::array<Run, 256> runs_;
};

// A full buffer on its way to the base store.
struct WriteBack {
  // Any thread may call. Returns once the changes are in `base`, whichever thread has written them.
  void Complete() {
    std::call_once(once, [this] {
      base->Write(changes.MakeBatch());
      is_complete = true;
    });
  }

  KeyValueStore* base;
  const WriteBuffer changes;
  std::once_flag once;
  std::atomic<bool> is_complete = false;
};

// The newest changes are in buffer_, over those in write_back_, over base_.
class CachingStore final : public KeyValueStore {
 public:
  CachingStore(std::unique_ptr<KeyValueStore> base, uint64_t cache_bytes)
      : base_(std::move(base)), recent_(cache_bytes) {}
  ~CachingStore() override { FinishWriteBack(); }

  Value Get(std::string_view key) const override {
    if (const Value* cached = recent_.Find(key)) return *cached;
    if (const std::optional<uint64_t> number = miss_runs_.RecordMiss(key)) return ReadAhead(key.front(), *number);
    const Value* change = FindChange(key);
    return recent_.Insert(key, change != nullptr ? *change : base_->Get(key));
  }

  void Scan(std::string_view begin, std::string_view end, Visitor visitor) const override {
    // The visitor may read, so the layers stay as they are until the next write.
    buffer_.Scan(begin, end, visitor, [&](Visitor below_buffer) {
      const auto scan_base = [&](Visitor below) { base_->Scan(begin, end, below); };
      write_back_ ? write_back_->changes.Scan(begin, end, below_buffer, scan_base) : scan_base(below_buffer);
    });
  }

  void Write(const WriteBatch& batch) override {
    if (std::ranges::count(batch.operations, WriteBatch::Kind::kDeleteRange, &WriteBatch::Operation::kind) != 0) {
      WriteBackNow();
      recent_.Clear();
      return base_->Write(batch);
    }
    for (const WriteBatch::Operation& operation : batch.operations)
      recent_.Update(operation.key, buffer_.Apply(operation));
    if (write_back_ && (write_back_->is_complete || buffer_.byte_count() >= kMaxBufferBytes)) FinishWriteBack();
    if (!write_back_ && buffer_.byte_count() >= kWriteBackBytes) StartWriteBack();
  }

  Task<Status> Sync() override {
    // The write-back in progress may precede some of the batches to sync, but the one after it includes them all.
    co_await WaitForWriteBack();
    if (!write_back_ || write_back_->is_complete) StartWriteBack();
    co_await WaitForWriteBack();
    co_return co_await base_->Sync();
  }

  std::unique_ptr<KeyValueReader> CreateSnapshot() override {
    WriteBackNow();
    return base_->CreateSnapshot();
  }

 private:
  const Value* FindChange(std::string_view key) const {
    const Value* change = buffer_.Find(key);
    return change == nullptr && write_back_ ? write_back_->changes.Find(key) : change;
  }

  // Caches the keys from `first_number` on, present or absent, and returns the value of the first.
  Value ReadAhead(char table, uint64_t first_number) const {
    std::array<Value, MissRuns::kReadAheadCount> values;
    base_->Scan(MissRuns::MakeKey(table, first_number), MissRuns::MakeKey(table, first_number + values.size()),
                [&](std::string_view key, std::string_view value) {
                  key.remove_prefix(1);
                  if (key.size() == sizeof(uint64_t))
                    values.at(ConsumeBigEndian<uint64_t>(key) - first_number).emplace(value);
                  return true;
                });
    const auto insert = [&](size_t index) -> const Value& {
      const std::string key = MissRuns::MakeKey(table, first_number + index);
      if (const Value* change = FindChange(key)) values[index] = *change;
      return recent_.Insert(key, std::move(values[index]));
    };
    for (size_t index = 1; index < values.size(); ++index) insert(index);
    return insert(0);
  }

  void StartWriteBack() {
    FinishWriteBack();
    write_back_.reset(new WriteBack{base_.get(), std::exchange(buffer_, WriteBuffer(buffer_.key_count()))});
    GetSharedWorkerPool().Submit([write_back = write_back_] { write_back->Complete(); });
  }

  void FinishWriteBack() {
    if (!write_back_) return;
    write_back_->Complete();
    DestroyOnWorker(std::exchange(write_back_, nullptr));
  }

  void WriteBackNow() {
    StartWriteBack();
    FinishWriteBack();
  }

  Task<> WaitForWriteBack() {
    if (!write_back_) co_return;
    co_await RunBlocking([write_back = write_back_] {
      write_back->Complete();
      return true;
    });
  }

  const std::unique_ptr<KeyValueStore> base_;
  WriteBuffer buffer_;
  std::shared_ptr<WriteBack> write_back_;
  mutable RecentKeys recent_;
  mutable MissRuns miss_runs_;
};

}  // namespace

std::unique_ptr<KeyValueStore> AddStoreCache(std::unique_ptr<KeyValueStore> base, uint64_t cache_bytes) {
  return std::make_unique<CachingStore>(std::move(base), cache_bytes);
}

}  // namespace firn
