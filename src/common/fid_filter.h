#pragma once

#include <algorithm>
#include <array>
#include <string>

#include "common/ids.h"
#include "common/lease_terms.h"
#include "common/time.h"

namespace firn {

// A Bloom filter of FIDs; see pb::InodeFilter. It has 1.3% false positives with 1,000 FIDs, and 15% with 4,000.
class FidFilter {
 public:
  static constexpr size_t kByteCount = 2048;

  FidFilter() = default;
  // Any size but 0 and kByteCount gives a filter that contains every FID.
  explicit FidFilter(std::string bytes) : bytes_(std::move(bytes)) {
    if (!bytes_.empty() && bytes_.size() != kByteCount) AddAll();
  }

  void Add(Fid fid) {
    bytes_.resize(kByteCount);
    for (const size_t bit : GetBits(fid)) bytes_[bit / 8] |= 1 << (bit % 8);
  }
  void AddAll() { bytes_.assign(kByteCount, '\xff'); }
  void Merge(const FidFilter& other) {
    bytes_.resize(std::max(bytes_.size(), other.bytes_.size()));
    for (size_t index = 0; index < other.bytes_.size(); ++index) bytes_[index] |= other.bytes_[index];
  }

  bool MayContain(Fid fid) const {
    const auto is_set = [this](size_t bit) { return (bytes_[bit / 8] >> (bit % 8) & 1) != 0; };
    return !bytes_.empty() && std::ranges::all_of(GetBits(fid), is_set);
  }
  const std::string& GetBytes() const { return bytes_; }

 private:
  // This is part of the wire protocol.
  static std::array<size_t, 2> GetBits(Fid fid) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    const uint64_t product = fid * kMultiplier;
    const uint64_t hash = (product ^ (product >> 32)) * kMultiplier;
    return {(hash >> 48) % (8 * kByteCount), (hash >> 32) % (8 * kByteCount)};
  }

  std::string bytes_;  // Empty without a FID.
};

// Within this time of a response, a client has given its attributes to the kernel or will not do so any more.
inline Duration GetMaxAttributeAge(Duration lease_duration) {
  return kMinSessionTimeout + kExtendedLeaseFactor * lease_duration;
}

}  // namespace firn
