#include "runtime/caching_store.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "common/coding.h"
#include "common/limits.h"
#include "io/overlay.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

using Value = std::optional<std::string>;

constexpr uint64_t kEntryOverheadBytes = 96;
constexpr uint64_t kWriteBackBytes = 512 * kKiB;

// With this much buffered, the loop waits for the previous write-back.
constexpr uint64_t kMaxBufferBytes = 16 * kMiB;

uint64_t GetEntryBytes(std::string_view key, const Value& value) {
  return kEntryOverheadBytes + key.size() + (value ? value->size() : 0);
}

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
    newer_bytes_ += GetEntryBytes(key, value) - (is_new ? 0 : GetEntryBytes(key, entry->second));
    return entry->second = std::move(value);
  }

  // For a key that may never be read: it takes no space unless it is cached already.
  void Update(std::string_view key, const Value& value) {
    if (newer_.contains(ToOverlayKey(key))) {
      Insert(key, value);
    } else {
      older_.erase(ToOverlayKey(key));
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
      WriteBatch batch;
      batch.operations.reserve(changes.size());
      for (const auto& [key, value] : changes) value ? batch.Put(key, *value) : batch.Delete(key);
      base->Write(batch);
      is_complete = true;
    });
  }

  KeyValueStore* base;
  const Overlay changes;
  std::once_flag once;
  std::atomic<bool> is_complete = false;
};

// The newest changes, over the ones being written back, over the base.
class LayeredReader : public KeyValueReader {
 public:
  LayeredReader(const Overlay& buffer, const WriteBack* write_back, const KeyValueReader& base)
      : buffer_(buffer), written_(write_back != nullptr ? write_back->changes : no_changes_), base_(base) {}

  Value Get(std::string_view key) const override {
    for (const Overlay* overlay : {&buffer_, &written_}) {
      if (const auto change = overlay->find(ToOverlayKey(key)); change != overlay->end()) return change->second;
    }
    return base_.Get(key);
  }

  void Scan(std::string_view begin, std::string_view end, Visitor visitor) const override {
    ScanWithOverlay(buffer_, begin, end, visitor, [&](Visitor below_buffer) {
      ScanWithOverlay(written_, begin, end, below_buffer, [&](Visitor below) { base_.Scan(begin, end, below); });
    });
  }

 private:
  const Overlay no_changes_;
  const Overlay& buffer_;
  const Overlay& written_;
  const KeyValueReader& base_;
};

class CachingStore final : public KeyValueStore {
 public:
  CachingStore(std::unique_ptr<KeyValueStore> base, uint64_t cache_bytes)
      : base_(std::move(base)), recent_(cache_bytes) {}
  ~CachingStore() override { FinishWriteBack(); }

  Value Get(std::string_view key) const override {
    if (const Value* cached = recent_.Find(key)) return *cached;
    if (const std::optional<uint64_t> number = miss_runs_.RecordMiss(key)) return ReadAhead(key.front(), *number);
    return recent_.Insert(key, GetReader().Get(key));
  }

  void Scan(std::string_view begin, std::string_view end, Visitor visitor) const override {
    // The visitor may read, so the layers stay as they are until the next write.
    GetReader().Scan(begin, end, visitor);
  }

  void Write(const WriteBatch& batch) override {
    if (std::ranges::count(batch.operations, WriteBatch::Kind::kDeleteRange, &WriteBatch::Operation::kind) != 0) {
      WriteBackNow();
      recent_.Clear();
      return base_->Write(batch);
    }
    for (const auto& [kind, key, value] : batch.operations) {
      const auto [change, is_new] = buffer_.try_emplace(key);
      if (!is_new) buffer_bytes_ -= GetEntryBytes(key, change->second);
      if (kind == WriteBatch::Kind::kPut) {
        change->second = value;
      } else {
        change->second.reset();
      }
      buffer_bytes_ += GetEntryBytes(key, change->second);
      recent_.Update(key, change->second);
    }
    if (write_back_ && (write_back_->is_complete || buffer_bytes_ >= kMaxBufferBytes)) FinishWriteBack();
    if (!write_back_ && buffer_bytes_ >= kWriteBackBytes) StartWriteBack();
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
  LayeredReader GetReader() const { return {buffer_, write_back_.get(), *base_}; }

  // Caches the keys from `first_number` on, present or absent, and returns the value of the first.
  Value ReadAhead(char table, uint64_t first_number) const {
    std::array<Value, MissRuns::kReadAheadCount> values;
    Scan(MissRuns::MakeKey(table, first_number), MissRuns::MakeKey(table, first_number + values.size()),
         [&](std::string_view key, std::string_view value) {
           key.remove_prefix(1);
           if (key.size() == sizeof(uint64_t)) values.at(ConsumeBigEndian<uint64_t>(key) - first_number).emplace(value);
           return true;
         });
    for (size_t index = 1; index < values.size(); ++index) {
      recent_.Insert(MissRuns::MakeKey(table, first_number + index), std::move(values[index]));
    }
    return recent_.Insert(MissRuns::MakeKey(table, first_number), std::move(values[0]));
  }

  void StartWriteBack() {
    FinishWriteBack();
    write_back_.reset(new WriteBack{base_.get(), std::exchange(buffer_, {})});
    buffer_bytes_ = 0;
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
  Overlay buffer_;
  uint64_t buffer_bytes_ = 0;
  std::shared_ptr<WriteBack> write_back_;
  mutable RecentKeys recent_;
  mutable MissRuns miss_runs_;
};

}  // namespace

std::unique_ptr<KeyValueStore> AddStoreCache(std::unique_ptr<KeyValueStore> base, uint64_t cache_bytes) {
  return std::make_unique<CachingStore>(std::move(base), cache_bytes);
}

}  // namespace firn
