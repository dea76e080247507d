#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/runtime/random.h"

namespace firn::sim {

// A sparse byte array whose copies share their pages.
class PagedBytes {
 public:
  uint64_t GetSize() const { return size_; }
  std::string Read(uint64_t offset, uint64_t length) const;
  void Write(uint64_t offset, std::string_view data);
  void Resize(uint64_t size);

 private:
  static constexpr uint64_t kPageSize = 4096;
  using Page = std::array<char, kPageSize>;

  std::vector<std::shared_ptr<Page>> pages_;  // Null for zeros.
  uint64_t size_ = 0;
};

// What a power loss does to changes that were not synced.
enum class UnsyncedFate {
  kDropped,
  kKept,
  kRandom,  // Each is kept or dropped by itself, and a write may be torn at sector boundaries.
};

// A file as reads see it, and as the medium holds it.
class FileContent {
 public:
  const PagedBytes& GetVisible() const { return visible_; }
  const PagedBytes& GetDurable() const { return durable_; }

  void Write(uint64_t offset, std::string data);
  void Truncate(uint64_t size);

  // Ends a sync that began when GetChangeCount was `change_count`. After a failed sync, those changes stay visible
  // but never reach the medium, as on Linux.
  uint64_t GetChangeCount() const { return finished_change_count_ + unsynced_.size(); }
  void FinishSync(uint64_t change_count, bool is_successful);

  void LosePower(UnsyncedFate fate, Random& random);
  void FlipBit(uint64_t offset, int bit);

 private:
  struct Change {
    uint64_t offset;
    std::optional<std::string> data;  // None for a truncation to `offset`.
  };

  void Persist(const Change& change);
  void PersistSomeSectors(const Change& change, Random& random);

  PagedBytes visible_;
  PagedBytes durable_;
  std::deque<Change> unsynced_;
  uint64_t finished_change_count_ = 0;
};

}  // namespace firn::sim
