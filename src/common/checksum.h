#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

struct XXH3_state_s;

namespace firn {

// CRC32C (Castagnoli) of `data`. Pass the previous result as `previous` to continue over several buffers.
uint32_t ComputeCrc32c(std::string_view data, uint32_t previous = 0);

// XXH3-64 of `data`. Stable across versions and machines.
uint64_t ComputeHash(std::string_view data, uint64_t seed = 0);

// Stands for the checksum of an object that was imported without one. Part of the stored formats.
inline constexpr uint64_t kUnknownChecksum = 0x4e4f43484b53554d;

// Whether two checksums can belong to the same content.
constexpr bool AreChecksumsCompatible(uint64_t first, uint64_t second) {
  return first == second || first == kUnknownChecksum || second == kUnknownChecksum;
}

// A bijection whose output looks random.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 32)) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 29)) * 0xbf58476d1ce4e5b9;
  return value ^ (value >> 32);
}

// Streaming XXH3-64: the checksum of a whole file in an archive copy. Equals ComputeHash of all the bytes.
class FileChecksum {
 public:
  FileChecksum();

  // Continues from the bytes that `other` has seen.
  void CopyFrom(const FileChecksum& other);
  void Update(std::string_view data);
  uint64_t GetDigest() const;

 private:
  struct StateDeleter {
    void operator()(XXH3_state_s* state) const;
  };
  std::unique_ptr<XXH3_state_s, StateDeleter> state_;
};

}  // namespace firn
