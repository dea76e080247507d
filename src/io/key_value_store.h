#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/function.h"
#include "common/result.h"
#include "io/task.h"

namespace firn {

// Changes that a KeyValueStore applies in order and atomically.
struct WriteBatch {
  enum class Kind { kPut, kDelete, kDeleteRange };
  struct Operation {
    Kind kind;
    std::string key;
    std::string value;  // For kDeleteRange, the exclusive end of the range.
  };

  void Put(std::string key, std::string value) { operations.push_back({Kind::kPut, std::move(key), std::move(value)}); }
  void Delete(std::string key) { operations.push_back({Kind::kDelete, std::move(key), {}}); }
  void DeleteRange(std::string begin, std::string end) {
    operations.push_back({Kind::kDeleteRange, std::move(begin), std::move(end)});
  }

  std::vector<Operation> operations;
};

// Synchronous reads of an ordered map. A read error or a checksum mismatch aborts the process.
class KeyValueReader {
 public:
  // Returns false to stop the scan. The views are valid only during the call, which must not write to the store.
  using Visitor = FunctionRef<bool(std::string_view key, std::string_view value)>;

  virtual ~KeyValueReader() = default;

  virtual std::optional<std::string> Get(std::string_view key) const = 0;

  // Visits the keys in [begin, end) in order. An empty `end` is unbounded.
  virtual void Scan(std::string_view begin, std::string_view end, Visitor visitor) const = 0;

  // Visits the keys from `begin` on. A snapshot may do so on another thread, and go on after the task is cancelled, so
  // `visitor` must own all that it uses.
  virtual Task<> ScanInBackground(std::string begin, Function<bool(std::string_view, std::string_view)> visitor) const {
    co_return Scan(begin, "", [&visitor](std::string_view key, std::string_view value) { return visitor(key, value); });
  }

  // As ScanInBackground, but an error is returned. Also verifies the store's files that begin in the visited range.
  virtual Task<Status> ScrubInBackground(std::string begin,
                                         Function<bool(std::string_view, std::string_view)> visitor) const {
    co_await ScanInBackground(std::move(begin), std::move(visitor));
    co_return Status();
  }
};

// After a crash the store holds a prefix of the written batches that includes all those before the last Sync.
class KeyValueStore : public KeyValueReader {
 public:
  // Visible to reads at once. A write error aborts the process.
  virtual void Write(const WriteBatch& batch) = 0;

  // Makes all batches written before the call durable.
  virtual Task<Status> Sync() = 0;

  // An unchanging view, which must be destroyed before the store.
  virtual std::unique_ptr<KeyValueReader> CreateSnapshot() = 0;
};

}  // namespace firn
