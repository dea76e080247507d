#include "common/checksum.h"

#include <isa-l/crc.h>
#include <xxhash.h>

namespace firn {

uint32_t ComputeCrc32c(std::string_view data, uint32_t previous) {
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~previous);
}

uint64_t ComputeHash(std::string_view data, uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

FileChecksum::FileChecksum() : state_(XXH3_createState()) { XXH3_64bits_reset(state_.get()); }

void FileChecksum::CopyFrom(const FileChecksum& other) { XXH3_copyState(state_.get(), other.state_.get()); }

void FileChecksum::Update(std::string_view data) { XXH3_64bits_update(state_.get(), data.data(), data.size()); }

uint64_t FileChecksum::GetDigest() const { return XXH3_64bits_digest(state_.get()); }

void FileChecksum::StateDeleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

}  // namespace firn
